package io.causalkv.audit.history;

import java.time.Instant;
import java.util.concurrent.atomic.AtomicLong;

/** Microseconds since the Unix epoch, strictly increasing across all threads. */
public final class HistoryClock {
    private static final long OFFSET_MICROS = System.currentTimeMillis() * 1000 - System.nanoTime() / 1000;
    private static final AtomicLong LAST_MICROS = new AtomicLong();

    private HistoryClock() {}

    public static long readMicros() {
        return LAST_MICROS.accumulateAndGet(
                OFFSET_MICROS + System.nanoTime() / 1000, (last, now) -> Math.max(last + 1, now));
    }

    public static String formatTime(long micros) {
        return Instant.ofEpochMilli(micros / 1000).toString();
    }
}
