package io.causalkv.audit.fault;

/** One episode of the schedule, from its first fault to its heal. None exceeds the limits in docs/guarantees.md. */
public enum Scenario {
    ALL_SITES_POWER_LOSS,
    TWO_GROUPS_KILLED,
    TWO_GROUPS_PAUSED,
    TWO_GROUPS_POWER_LOSS,
    TWO_GROUPS_CUT_OFF,
    /** Two groups fail in different ways, up to 3 s apart. */
    TWO_GROUPS_STAGGERED,
    /** Every replica of some keys is down, while writes that depend on those keys survive. */
    THREE_GROUPS_DOWN,
    WIPE,
    /** A group is wiped, and another fails while it rebuilds. */
    WIPE_THEN_OUTAGE,
    /** Origins lose power just after acknowledgments, and the replica with the second copies is wiped. */
    ORIGIN_POWER_LOSS,
    /** All replicas of a shard start without their volumes, which return one at a time. */
    MISSING_VOLUMES,
    /** A replica is wiped, and two others each have a damaged block. */
    DAMAGED_TABLES,
    DISK_ROLLBACK,
    /** A group returns with old disks while another is down. */
    DISK_ROLLBACK_IN_OUTAGE,
    DISK_STALL,
    DISK_FULL,
    DISK_FAILURE,
    ONE_WAY_PARTITION,
    PARTIAL_PARTITION,
    /** Ten random sets of failed links, half of them one-way, with no recovery in between. All sites stay connected. */
    FAILED_LINKS,
    TWO_HALVES,
    CLOCK_SKEW,
    /** Most sites have the same wrong time. */
    MAJORITY_CLOCK_SKEW,
    FLAPPING,
    /** Faults of all kinds that keep the disk, begun and ended at random, two at a time. */
    OVERLAPPING,
    /** Three groups fail in turn, two at a time, so that replicas return while their peers are down. */
    ROLLING_OUTAGE,
    /** A group is down while a disk, a clock or some links fail elsewhere. They are healed in either order. */
    OUTAGE_WITH_SECOND_FAULT,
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
    CHANGE_GROUP,
    /** Short faults of single nodes, in quick succession, so that the leaders of transactions keep changing. */
    NODE_CHURN,
    /** A node has a slow disk or slow links, and then a node fails. */
    LAGGARD,
    /** A wiped node copies its shards slowly, while it and its sources fail. */
    INTERRUPTED_WIPE,
    INTERRUPTED_ROLLBACK,
    INTERRUPTED_LOG_REPAIR,
    INTERRUPTED_MOVE,
    /** Incremental backups, each while a node is down. The last is restored into a second cluster. */
    BACKUP_CHAIN
}
