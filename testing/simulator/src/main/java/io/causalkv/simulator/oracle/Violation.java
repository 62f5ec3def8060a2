package io.causalkv.simulator.oracle;

/** A broken guarantee. It ends the simulation of its seed. */
public final class Violation extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** The guarantee that was broken. */
    public enum Kind {
        /** A read returned less than the session's causal past, or its results were not one snapshot. */
        STALE_READ,
        /** Transactions fit no order that agrees with real time and with the acknowledged plain writes. */
        NOT_LINEARIZABLE,
        /** A backup lacks a dependency of one of its values, or a write that was acknowledged before it began. */
        INCONSISTENT_BACKUP,
        /** A change feed has passed a write without delivering it or a newer version, or its mirror differs. */
        FEED_GAP,
        /** A value was absent before its expiry. */
        EARLY_EXPIRY,
        /** A healthy replica showed a value long after its expiry. */
        LATE_EXPIRY,
        /** A read or a log holds a version or value that no client wrote, or a scan is out of order. */
        CORRUPT_DATA,
        /** A write's version is not above every version in its causal past. */
        VERSION_ORDER,
        /** A write was acknowledged before it was durable at two independent sites. */
        NOT_DURABLE,
        /** A deletion left an acknowledged write in fewer than two failure groups. */
        COPY_DESTROYED,
        REJECTED_WRITE_STORED,
        /** The replicas converged on less than a write that was acknowledged or read. */
        LOST_WRITE,
        /** The replicas differ, or the cluster has not recovered, 30 s after the heal. */
        NO_CONVERGENCE,
        /** A request failed, or never ended, although a reachable replica could have served it. */
        UNAVAILABLE,
        /** An acknowledged write stayed hidden for too long at a replica that holds it. */
        NOT_VISIBLE,
        /** A token, table or set of tombstones exceeds its bound, or a dropped copy is never freed. */
        UNBOUNDED_STATE,
        /** The code under test threw an exception. */
        EXCEPTION
    }

    private final Kind kind;

    public Violation(Kind kind, String message) {
        super(message);
        this.kind = kind;
    }

    public Kind getKind() {
        return kind;
    }
}
