package io.causalkv.bench.verify;

/**
 * When the replicas agreed, in seconds after the last heal.
 *
 * @param differedSeconds the start of the last comparison that proved a difference, and so a lower bound; 0 if none did
 * @param agreedSeconds when the nodes were asked for the first digests or snapshot in which all keys agreed
 * @param confirmedSeconds when those digests had been compared, or the last node had taken that snapshot, and so an upper bound
 */
public record Convergence(double differedSeconds, double agreedSeconds, double confirmedSeconds) {
    /** The limit of promise P6 in docs/guarantees.md. */
    public static final int LIMIT_SECONDS = 30;

    /** What the bounds prove about {@link #LIMIT_SECONDS}. */
    public enum LimitResult {
        MET,
        MISSED,
        /** The limit lies between the bounds, because a comparison was slow or a node did not answer. */
        UNPROVED
    }

    public LimitResult evaluateLimit() {
        if (differedSeconds > LIMIT_SECONDS) {
            return LimitResult.MISSED;
        }
        return confirmedSeconds <= LIMIT_SECONDS ? LimitResult.MET : LimitResult.UNPROVED;
    }
}
