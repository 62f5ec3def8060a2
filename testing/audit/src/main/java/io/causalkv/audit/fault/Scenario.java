package io.causalkv.audit.fault;

/** One episode of the schedule, from its first fault to its heal. None exceeds the limits in docs/guarantees.md. */
public enum Scenario {
    ALL_SITES_POWER_LOSS,
    TWO_GROUPS_KILLED,
    TWO_GROUPS_PAUSED,
    TWO_GROUPS_POWER_LOSS,
    TWO_GROUPS_CUT_OFF,
    /** Every replica of some keys is down, while writes that depend on those keys survive. */
    THREE_GROUPS_DOWN,
    WIPE,
    /** A group is wiped, and another fails while it rebuilds. */
    WIPE_THEN_OUTAGE,
    DISK_ROLLBACK,
    DISK_STALL,
    DISK_FULL,
    DISK_FAILURE,
    ONE_WAY_PARTITION,
    PARTIAL_PARTITION,
    TWO_HALVES,
    CLOCK_SKEW,
    FLAPPING,
    /** Faults of all kinds that keep the disk, begun and ended at random, two at a time. */
    OVERLAPPING,
    GRACEFUL_RESTART,
    /** No fault, but a backup under load. */
    BACKUP,
    ADD_NODE,
    /** A site gets a node, and a larger share by a rebalance, and then loses a node. */
    REBALANCE_AND_REMOVE_NODE,
    REPLACE_NODE,
    REPLACE_DEAD_NODE,
    /** A site is drained, and then gets a new node. */
    DRAIN_SITE,
    CHANGE_REPLICA_COUNT,
    /** A failure group is created, and then deleted. */
    CHANGE_GROUP
}
