package io.causalkv.server.net;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * The work of a {@link NodeLoop} that no client request waits for: the pages of catch-ups, copies, backups and comparisons. It runs
 * in the time that requests leave, and gets a minimum share however many requests wait. That share rises with the age of the
 * backlog. See journal/loop-scheduling.md.
 */
final class BackgroundTasks {
    /** The share of a backlog up to {@link #RAMP_START_NANOS} of age, when the requests that a heal disturbs need the loop. */
    static final double INITIAL_SHARE = 1.0 / 16;

    /** The share from {@link #RAMP_END_NANOS} of age, which bounds the time until the replicas agree. */
    static final double MAX_SHARE = 1.0 / 2;

    static final long RAMP_START_NANOS = TimeUnit.SECONDS.toNanos(3);
    static final long RAMP_END_NANOS = TimeUnit.SECONDS.toNanos(7);

    /** A backlog lasts this long after a task, since its next step may wait for the disk, a peer or the loop's other tasks. */
    static final long MAX_STEP_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** No task starts after this part of an iteration, so that a request that arrives meanwhile waits little. */
    static final long SLICE_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

    /** The most unused share that is kept, which bounds what the tasks add to an iteration. */
    static final long MAX_CREDIT_NANOS = TimeUnit.MILLISECONDS.toNanos(8);

    /** A task that seems longer has included a pause of the process, whose debt would stop all tasks for many times as long. */
    static final long MAX_DEBT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private final LongSupplier clock;
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();

    /** The unused minimum share. It is negative after a task that was longer than the rest of it. */
    private long creditNanos;

    private long creditedAtNanos;

    /** It falls as fast without a backlog as it rises with one, so a transfer that waits for its window does not start anew. */
    private long backlogAgeNanos;

    BackgroundTasks(LongSupplier clock) {
        this.clock = clock;
    }

    void addTask(Runnable task) {
        tasks.add(task);
    }

    boolean isEmpty() {
        return tasks.isEmpty();
    }

    /** Runs the tasks of one iteration, oldest first. Call it only if there is one. */
    void runTasks(boolean areRequestsWaiting) {
        long nowNanos = clock.getAsLong();
        addCredit(nowNanos);
        long startNanos = nowNanos;
        long deadlineNanos = nowNanos + Math.max(creditNanos, areRequestsWaiting ? 0 : SLICE_NANOS);
        while (!tasks.isEmpty() && nowNanos < deadlineNanos) {
            tasks.remove().run();
            nowNanos = clock.getAsLong();
        }
        creditNanos -= nowNanos - startNanos;
        addCredit(nowNanos);
        // Time that no request needed is no debt.
        creditNanos = Math.max(creditNanos, areRequestsWaiting ? -MAX_DEBT_NANOS : 0);
    }

    private void addCredit(long nowNanos) {
        long elapsedNanos = nowNanos - creditedAtNanos;
        creditedAtNanos = nowNanos;
        long backlogNanos = Math.min(elapsedNanos, MAX_STEP_GAP_NANOS);
        backlogAgeNanos = Math.clamp(backlogAgeNanos + backlogNanos - (elapsedNanos - backlogNanos), 0, RAMP_END_NANOS);
        creditNanos = Math.min(MAX_CREDIT_NANOS, creditNanos + (long) (elapsedNanos * computeShare()));
    }

    private double computeShare() {
        long rampNanos = Math.max(0, backlogAgeNanos - RAMP_START_NANOS);
        return INITIAL_SHARE + (MAX_SHARE - INITIAL_SHARE) * rampNanos / (RAMP_END_NANOS - RAMP_START_NANOS);
    }
}
