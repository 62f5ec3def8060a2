package io.causalkv.server.net;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * The work of a {@link NodeLoop} that no client request waits for: the pages of catch-ups, copies, backups, feeds and
 * comparisons. It runs in the time that requests leave, and gets a minimum share however many requests wait. See
 * journal/loop-scheduling.md.
 */
final class BackgroundTasks {
    /** The minimum share, which bounds the time until the replicas agree. */
    static final int MIN_SHARE_DIVISOR = 16;

    /** No task starts after this part of an iteration, so that a request that arrives meanwhile waits little. */
    static final long SLICE_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

    /** The most unused share that is kept. It suffices for the longest iterations of a saturated loop. */
    static final long MAX_CREDIT_NANOS = TimeUnit.MILLISECONDS.toNanos(8);

    private final LongSupplier clock;
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();

    /** The unused minimum share. It is negative after a task that was longer than the rest of it. */
    private long creditNanos;

    private long creditedAtNanos;

    BackgroundTasks(LongSupplier clock) {
        this.clock = clock;
    }

    void addTask(Runnable task) {
        tasks.add(task);
    }

    boolean isEmpty() {
        return tasks.isEmpty();
    }

    /** Runs the tasks of one iteration, oldest first. */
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
        if (!areRequestsWaiting) {
            // Time that no request needed is no debt.
            creditNanos = Math.max(creditNanos, 0);
        }
    }

    private void addCredit(long nowNanos) {
        creditNanos = Math.min(MAX_CREDIT_NANOS, creditNanos + (nowNanos - creditedAtNanos) / MIN_SHARE_DIVISOR);
        creditedAtNanos = nowNanos;
    }
}
