package io.causalkv.server.admission;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Finds the periods in which the loop did not run. The input that it reads after one may be as old as its start. */
public final class PauseDetector {
    private static final long MIN_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** The running time within which the loop accepts and reads the sockets that became ready during a pause. */
    private static final long DRAIN_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A period in which no socket was read. */
    public record Pause(long startNanos, long durationNanos) {}

    private long lastNanos = Long.MAX_VALUE;
    private long drainedAtNanos;
    private @Nullable Pause pause;

    /** Records that the loop runs at {@code nowNanos}, and returns the longest pause whose input may still be unread. */
    public @Nullable Pause recordTime(long nowNanos) {
        long gapNanos = nowNanos - lastNanos;
        lastNanos = nowNanos;
        if (gapNanos < MIN_PAUSE_NANOS) {
            pause = nowNanos < drainedAtNanos ? pause : null;
        } else if (pause != null && gapNanos < pause.durationNanos) {
            drainedAtNanos += gapNanos;
        } else {
            pause = new Pause(nowNanos - gapNanos, gapNanos);
            drainedAtNanos = nowNanos + DRAIN_NANOS;
        }
        return pause;
    }
}
