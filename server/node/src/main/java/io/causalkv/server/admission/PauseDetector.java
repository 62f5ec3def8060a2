package io.causalkv.server.admission;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Finds the periods in which the loop did not run. The input that it reads after one may be as old as its start. */
public final class PauseDetector {
    private static final long MIN_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** The running time within which the loop accepts and reads the sockets that became ready during a pause. */
    private static final long DRAIN_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Exceeds the default tick, for which an idle loop sleeps. */
    private static final long MIN_BRIEF_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private static final long BRIEF_DRAIN_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /**
     * The pauses whose input may still be unread.
     *
     * @param startNanos the start of the earliest
     * @param maxDurationNanos the duration of the longest
     * @param longestEndNanos the end of the longest
     * @param lastEndNanos the end of the latest
     */
    public record Pause(long startNanos, long maxDurationNanos, long longestEndNanos, long lastEndNanos) {}

    /** @param drainedAtNanos the value of {@link #computeRunningNanos} by which its input has been read */
    private record Gap(long startNanos, long durationNanos, long drainedAtNanos) {}

    private final long minPauseNanos;
    private final long drainNanos;
    private final ArrayDeque<Gap> undrainedGaps = new ArrayDeque<>();
    private long lastNanos = Long.MAX_VALUE;

    /** The total duration of the recorded pauses. */
    private long pausedNanos;

    private @Nullable Pause pause;

    public PauseDetector() {
        this(MIN_PAUSE_NANOS, DRAIN_NANOS);
    }

    private PauseDetector(long minPauseNanos, long drainNanos) {
        this.minPauseNanos = minPauseNanos;
        this.drainNanos = drainNanos;
    }

    /** Returns a detector that also finds the brief pauses that a healthy node has under load. */
    public static PauseDetector createBriefPauseDetector() {
        return new PauseDetector(MIN_BRIEF_PAUSE_NANOS, BRIEF_DRAIN_NANOS);
    }

    /** Records that the loop runs at {@code nowNanos}, and returns null if the input of every pause has been read. */
    public @Nullable Pause recordTime(long nowNanos) {
        long gapNanos = Math.max(0, nowNanos - lastNanos);
        long runningNanos = computeRunningNanos(nowNanos);
        lastNanos = nowNanos;
        if (gapNanos >= minPauseNanos) {
            pausedNanos += gapNanos;
            undrainedGaps.add(new Gap(nowNanos - gapNanos, gapNanos, runningNanos + drainNanos));
            pause = mergeGaps();
        } else {
            while (!undrainedGaps.isEmpty() && undrainedGaps.getFirst().drainedAtNanos <= runningNanos) {
                undrainedGaps.removeFirst();
                pause = mergeGaps();
            }
        }
        return pause;
    }

    /** Returns the time for which the loop has run by {@code nowNanos}, without its pauses. */
    long computeRunningNanos(long nowNanos) {
        return (nowNanos - lastNanos >= minPauseNanos ? lastNanos : nowNanos) - pausedNanos;
    }

    private @Nullable Pause mergeGaps() {
        return undrainedGaps.stream()
                .max(Comparator.comparingLong(Gap::durationNanos))
                .map(longest -> new Pause(
                        undrainedGaps.getFirst().startNanos,
                        longest.durationNanos,
                        longest.startNanos + longest.durationNanos,
                        undrainedGaps.getLast().startNanos + undrainedGaps.getLast().durationNanos))
                .orElse(null);
    }
}
