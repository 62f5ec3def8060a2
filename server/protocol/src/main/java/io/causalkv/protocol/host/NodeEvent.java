package io.causalkv.protocol.host;

/**
 * A change in a node's condition, for logs, metrics and the simulator's coverage.
 *
 * @param detail the parameters of the event as {@code name=value} pairs
 */
public record NodeEvent(Type type, String detail) {
    /** What happened. */
    public enum Type {
        STARTED,
        MAP_INSTALLED,
        JOINED_FRONTIER,
        LEFT_FRONTIER,
        ISOLATED,
        RECONNECTED,
        BECAME_AGGREGATOR,
        /** The node has won the election for the transactions of a shard. */
        BECAME_LEADER,
        /** The messages for a peer now take another relay, or the direct link again. */
        ROUTE_CHANGED,
        CLOCK_CORRECTED,
        ROLLBACK_DETECTED,
        /** The store has dropped damaged blocks, whose ranges the node refuses until a peer has supplied them. */
        RANGES_DAMAGED,
        /** A replica has all of its rows, after damage, a rebuild or {@link #ROWS_DEFERRED}. */
        RANGES_RESTORED,
        /** Every replica of a shard lacks the same ranges. */
        RANGES_LOST,
        CATCH_UP_STARTED,
        CATCH_UP_FINISHED,
        /** A catch-up has brought the watermarks before some of the rows. */
        ROWS_DEFERRED,
        STREAM_RESUMED,
        /** A stream has resumed after a restart although a member of its shard has not answered. */
        GAP_OPENED,
        GAP_CLOSED,
        STREAM_FENCED,
        /** The node has stopped replicating with a silent peer, or replicates with one again. */
        EXCLUSION_CHANGED,
        /** After a start, the node has proof that it has not replicated with its excluded peers. */
        EXCLUSION_CONFIRMED,
        CHANGE_LIST_RECEIVED,
        /** Two or more replicas of a shard lack their data, so its reads are refused. */
        COPIES_MISSING,
        /** Enough of their disks have returned, and no write is lost. */
        COPIES_RETURNED,
        /** A shard goes on without two of its copies, so a write that only they held is lost. */
        POSSIBLE_DATA_LOSS,
        LOSS_ACCEPTED,
        /** After a fork, the replicas copy the writes that only one of them has. */
        LOST_WRITES_RETURNED,
        DIVERGENCE_REPAIRED
    }
}
