package io.causalkv.core.transaction;

import io.causalkv.core.Version;
import org.jspecify.annotations.Nullable;

/**
 * The versions of a sweep's results. A sweep only records what an earlier expiry or DEL has done, so an import must not take its result
 * for a later write.
 */
public final class SweepVersions {
    private static final long SWEEP_ID = Long.MIN_VALUE + 1;

    /** A result that replaces a more recent write stays unmarked, since that write may follow the start of an import. */
    private static final long MIN_REPLACED_AGE_MICROS = 10_000_000;

    private SweepVersions() {}

    public static boolean isSweepResult(Version version) {
        return version.isResult() && version.id() == SWEEP_ID;
    }

    /** Returns the marked version that follows {@code result}, which replaces the unmasked version {@code replaced} of its key. */
    static Version markResult(Version result, @Nullable Version replaced) {
        return replaced != null
                        && !isSweepResult(replaced)
                        && result.revision() - replaced.getWriteTime() < MIN_REPLACED_AGE_MICROS
                ? result
                : new Version(result.timestamp() + 1, SWEEP_ID, result.revision());
    }

    /** A result has the id of its base, and must not inherit the mark. */
    static Version removeMark(Version result) {
        return isSweepResult(result) ? new Version(result.timestamp(), SWEEP_ID + 1, result.revision()) : result;
    }
}
