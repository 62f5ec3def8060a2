package io.causalkv.bench.plan;

import java.time.Duration;
import java.time.Instant;

/** Monotonic microseconds since time 0 of a run; negative during the warm-up. Thread-safe. */
public final class RunClock {
    public static final long MICROS_PER_SECOND = 1_000_000;

    private final long originNanos;

    /** Creates a clock that reads 0 when this machine's wall clock reaches {@code startTime}. */
    public RunClock(Instant startTime) {
        originNanos =
                System.nanoTime() + Duration.between(Instant.now(), startTime).toNanos();
    }

    public long getMicros() {
        return Math.floorDiv(System.nanoTime() - originNanos, 1000);
    }

    public void sleepUntil(long timeMicros) throws InterruptedException {
        Thread.sleep(Duration.ofNanos(1000 * (timeMicros - getMicros())));
    }

    /** Returns the number of the second that contains {@code timeMicros}. */
    public static int toSecond(long timeMicros) {
        return (int) Math.floorDiv(timeMicros, MICROS_PER_SECOND);
    }
}
