package io.causalkv.client.engine;

/** Decides whether an operation whose reply is overdue sends another attempt. */
final class HedgePolicy {
    /** A busy node is silent for as long as one large request takes, which is less than this. */
    private static final long MIN_SILENCE_MICROS = 100_000;

    /** After this delay, the request is stuck at its node, as on a stalled disk, although the node may answer others. */
    private static final long STUCK_MICROS = 500_000;

    private final AttemptBudget hedgeBudget = new AttemptBudget(0.05, 0, 5);

    /** Lets a client with few operations leave a node at which they are stuck. */
    private final AttemptBudget failoverBudget = new AttemptBudget(0, 100, 2000);

    void recordOperation() {
        hedgeBudget.recordOperation();
    }

    void recordElapsed(long elapsedMicros) {
        failoverBudget.recordElapsed(elapsedMicros);
    }

    boolean tryStartHedge(Attempt overdue, long nowMicros) {
        // A node that has stopped answering does no work, so replacing its attempt adds no load.
        return overdue.link.getSilenceMicros() >= MIN_SILENCE_MICROS
                || hedgeBudget.tryAcquire()
                || (nowMicros - overdue.sentMicros - overdue.expectedMicros >= STUCK_MICROS
                        && failoverBudget.tryAcquire());
    }
}
