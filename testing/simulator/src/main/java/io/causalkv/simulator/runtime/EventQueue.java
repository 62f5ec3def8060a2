package io.causalkv.simulator.runtime;

import java.util.ArrayDeque;
import java.util.Locale;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.BooleanSupplier;

/** Simulated time. Actions with equal times run in the order in which they were scheduled. */
public final class EventQueue implements Scheduler {
    public static final long MILLISECOND = 1_000;
    public static final long SECOND = 1_000_000;

    /** Exceeds what any legitimate instant needs, so reaching it means that actions reschedule each other forever. */
    private static final int MAX_EVENTS_PER_INSTANT = 5_000_000;

    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private final Queue<Runnable> deferredChecks = new ArrayDeque<>();
    private long nowMicros;
    private long scheduledCount;
    private int instantEventCount;
    private long digest;

    public long getNowMicros() {
        return nowMicros;
    }

    public long getScheduledCount() {
        return scheduledCount;
    }

    /** Returns a hash of the time and order of all events so far, which is equal in two runs of one seed. */
    public long getDigest() {
        return digest;
    }

    @Override
    public void scheduleAfter(long delayMicros, Runnable action) {
        scheduleAt(nowMicros + delayMicros, action);
    }

    public void scheduleAt(long timeMicros, Runnable action) {
        if (timeMicros < nowMicros) {
            throw new IllegalArgumentException(
                    String.format(Locale.ROOT, "timeMicros=%d is before nowMicros=%d", timeMicros, nowMicros));
        }
        events.add(new Event(timeMicros, scheduledCount++, action));
    }

    /** Runs {@code check} once, when the current event ends and before any other begins. */
    public void runAfterEvent(Runnable check) {
        deferredChecks.add(check);
    }

    public void runFor(long durationMicros) {
        long endMicros = nowMicros + durationMicros;
        while (!events.isEmpty() && events.peek().timeMicros <= endMicros) {
            Event event = events.remove();
            instantEventCount = event.timeMicros == nowMicros ? instantEventCount + 1 : 0;
            if (instantEventCount > MAX_EVENTS_PER_INSTANT) {
                throw new IllegalStateException("livelock: time does not advance past nowMicros=" + nowMicros);
            }
            nowMicros = event.timeMicros;
            digest = (digest * 31 + nowMicros) * 31 + event.sequence;
            event.action.run();
            while (!deferredChecks.isEmpty()) {
                deferredChecks.remove().run();
            }
        }
        nowMicros = endMicros;
    }

    /**
     * Runs until {@code condition}, which is tested every {@code intervalMicros}, holds. Returns false on a timeout.
     */
    public boolean runUntil(BooleanSupplier condition, long intervalMicros, long timeoutMicros) {
        long deadlineMicros = nowMicros + timeoutMicros;
        while (!condition.getAsBoolean()) {
            if (nowMicros >= deadlineMicros) {
                return false;
            }
            runFor(Math.min(intervalMicros, deadlineMicros - nowMicros));
        }
        return true;
    }

    private record Event(long timeMicros, long sequence, Runnable action) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return timeMicros != other.timeMicros
                    ? Long.compare(timeMicros, other.timeMicros)
                    : Long.compare(sequence, other.sequence);
        }
    }
}
