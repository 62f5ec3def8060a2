package io.causalkv.bench.workload;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Replacements for values of a workload file. A null field keeps the file's value.
 *
 * @param keyScale multiplies the number of keys of every keyspace
 */
public record WorkloadOverrides(
        @Nullable Double rate,
        @Nullable Integer durationSeconds,
        @Nullable Long seed,
        @Nullable Integer userCount,
        double keyScale) {
    public static final WorkloadOverrides NONE = new WorkloadOverrides(null, null, null, null, 1);

    public WorkloadOverrides {
        checkRange("rate", rate, 0, Workload.MAX_RATE);
        checkRange("duration", durationSeconds, 1, Workload.MAX_DURATION_SECONDS);
        checkRange("user count", userCount, 1, Workload.MAX_USERS);
        if (!(keyScale > 0)) {
            throw new IllegalArgumentException("key scale is %s, but must be positive".formatted(keyScale));
        }
    }

    private static void checkRange(String name, @Nullable Number value, int minimum, double maximum) {
        if (value != null && !(value.doubleValue() >= minimum && value.doubleValue() <= maximum)) {
            throw new IllegalArgumentException(
                    String.format(Locale.ROOT, "%s is %s, but must be from %d to %.0f", name, value, minimum, maximum));
        }
    }
}
