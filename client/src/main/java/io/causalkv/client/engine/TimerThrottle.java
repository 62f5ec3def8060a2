package io.causalkv.client.engine;

/**
 * Limits the share of time that the timers of operations take while the client's own thread is saturated.
 *
 * <p>Every reply is then overdue, because it waits to be read, so every operation's timer expires again and again. That
 * work grows with the backlog, and would keep the thread saturated. See journal/client-overload.md.
 */
final class TimerThrottle {
    /** The time between ticks above which the thread counts as saturated. */
    private static final long SATURATED_INTERVAL_MICROS = 2 * ClientEngine.TICK_MICROS;

    /** The ratio of the pause after a run of the timers to the duration of that run. */
    private static final int PAUSE_RATIO = 16;

    private final long maxPauseMicros;
    private long lastTickEndMicros = Long.MIN_VALUE;
    private long pauseEndMicros = Long.MIN_VALUE;

    /** No timer is postponed by more than a tenth of {@code timeoutMicros}. */
    TimerThrottle(long timeoutMicros) {
        maxPauseMicros = timeoutMicros / 10;
    }

    /** Returns whether the tick at {@code nowMicros} runs the timers. If so, call {@link #recordRun} after them. */
    boolean tryStartRun(long nowMicros) {
        boolean paused = nowMicros < pauseEndMicros && nowMicros - lastTickEndMicros > SATURATED_INTERVAL_MICROS;
        lastTickEndMicros = nowMicros;
        return !paused;
    }

    void recordRun(long startMicros, long endMicros) {
        lastTickEndMicros = endMicros;
        pauseEndMicros = endMicros + Math.min(PAUSE_RATIO * (endMicros - startMicros), maxPauseMicros);
    }
}
