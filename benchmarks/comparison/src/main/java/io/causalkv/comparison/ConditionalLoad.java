package io.causalkv.comparison;

import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/** One closed loop of conditional writes on new keys. Only applied writes count, and a second winner of one value is a violation. */
final class ConditionalLoad {
    enum Kind {
        /** Writes of one key under a condition that holds. */
        HOT_KEY(1),
        /** Compare-and-set on one key, where all sessions but one lose. */
        HOT_KEY_CAS(1),
        SPREAD_KEYS_CAS(100_000);

        final int keyCount;

        Kind(int keyCount) {
            this.keyCount = keyCount;
        }
    }

    private record Win(int keyIndex, long replacedValue) {}

    private static final int SIGNIFICANT_DIGITS = 3;

    private final ConditionalStore store;
    private final Kind kind;
    private final String keyPrefix = UUID.randomUUID() + "-";
    /** The highest value of each key that any session knows. */
    private final AtomicLongArray knownValues;

    private final Set<Win> wins = ConcurrentHashMap.newKeySet();
    private final Histogram appliedMicros = new ConcurrentHistogram(SIGNIFICANT_DIGITS);
    private final LongAdder failures = new LongAdder();
    private final LongAdder violations = new LongAdder();

    ConditionalLoad(ConditionalStore store, Kind kind) {
        this.store = store;
        this.kind = kind;
        knownValues = new AtomicLongArray(kind.keyCount);
    }

    Measurement measureLoad(int sessionCount, Duration duration) throws IOException {
        Duration startCpuTime = store.readCpuTime();
        long endNanos = System.nanoTime() + duration.toNanos();
        try (ExecutorService sessions = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int index = 0; index < sessionCount; index++) {
                sessions.execute(() -> runSession(endNanos));
            }
        }
        double countTimesNanos = appliedMicros.getTotalCount() * 1e9;
        return new Measurement(
                countTimesNanos / duration.toNanos(),
                countTimesNanos
                        / Math.max(1, store.readCpuTime().minus(startCpuTime).toNanos()),
                0,
                appliedMicros.getValueAtPercentile(99) / 1e3,
                failures.sum(),
                violations.sum());
    }

    private void runSession(long endNanos) {
        for (long startNanos = System.nanoTime(); startNanos < endNanos; startNanos = System.nanoTime()) {
            try {
                if (tryWrite(ThreadLocalRandom.current().nextInt(kind.keyCount)) && System.nanoTime() <= endNanos) {
                    appliedMicros.recordValue(TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - startNanos));
                }
            } catch (RuntimeException driverError) {
                failures.increment();
            }
        }
    }

    private boolean tryWrite(int keyIndex) {
        String key = keyPrefix + keyIndex;
        if (kind == Kind.HOT_KEY) {
            boolean isApplied = store.writeUnlessClosed(key, System.nanoTime());
            violations.add(isApplied ? 0 : 1);
            return isApplied;
        }
        long expected = knownValues.get(keyIndex);
        long current = store.incrementIfEqual(key, expected);
        boolean isApplied = current == ConditionalStore.APPLIED;
        knownValues.accumulateAndGet(keyIndex, isApplied ? expected + 1 : current, Math::max);
        violations.add(isApplied && !wins.add(new Win(keyIndex, expected)) ? 1 : 0);
        return isApplied;
    }
}
