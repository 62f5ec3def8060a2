package io.causalkv.simulator.scenario;

/** The families of scenarios. */
public enum ScenarioKind {
    /** Faults of every type on random targets, with small limits and timeouts. */
    RANDOM_FAULTS(29),
    /** Random faults while two or more members of a shard lack their disks, for a while or for good. */
    DISK_LOSSES(6),
    /** Many short link cuts, restarts and disk losses among the replicas of one shard. */
    REPLICA_FLAPPING(22),
    /** Random faults while frontiers are raised arbitrarily, which must never cause a wrong answer. */
    ADVERSARIAL_FRONTIER(18),
    /** Random faults while nodes are added, replaced and removed. */
    TOPOLOGY_CHANGE(10),
    /** Repeated damage to blocks, logs and checkpoints during imports, rollbacks, catch-ups and topology changes. */
    REPEATED_DAMAGE(0),
    /** Most users have no token, while their site's lease grantors restart, lose their records, are cut off and are replaced. */
    SITE_SESSION(0),
    /** Nodes die, pause or are cut off while groups reboot. They are replaced automatically, and return during or after that. */
    DEAD_NODES(0),
    /** Transactions during repeated elections, reboots and disk losses among one shard's members, and during splits and moves. */
    TRANSACTIONS(0),
    /** A keyspace is restored from a repository during faults and topology changes. Two replicas are then wiped, and merged with old backups and volumes. */
    RESTORES(0),
    /** A node returns with an old disk while all nodes that could prove that are down, with caps and restarts. */
    HIDDEN_ROLLBACK(0),
    /** One member is down until the others exclude it. They restart or get old disks, also after it has returned to one of them alone. It has transactions. */
    LONG_OUTAGE(0),
    /** Two failure groups go down together. */
    SIMULTANEOUS_OUTAGE(4),
    /** The second group goes down up to 5 s after the first. */
    STAGGERED_OUTAGE(4),
    /** Groups go down and return in turn, at most two at a time. */
    ROLLING_OUTAGE(3),
    /** Every replica of one shard goes down, so surviving writes depend on keys that no live node holds. */
    SHARD_OUTAGE(4),
    /** One group returns just before two others fail. */
    OVERLAPPING_OUTAGE(5),
    /** One node or two groups stay down while the other nodes pause or restart. */
    INTERRUPTED_SURVIVORS(5),
    /** Links between nodes fail, in one direction or both. */
    PARTIAL_PARTITION(5),
    /** One or two nodes have a slow disk or little bandwidth, while another may be dead and groups reboot. */
    SLOW_NODES(0),
    /** Missing volumes, remounts, wipes, forced removals, and restarts of all nodes with wrong clocks, in sequence. */
    VOLUME_FAULTS(0),
    /** The reference deployment with many nodes per site: some are down throughout, and both large groups fail. */
    LARGE_CLUSTER(0),
    /** The same deployment after many replacements, with dead nodes, restarts and pauses; then an outage of both large groups, and a restart of all nodes. */
    AGED_CLUSTER(0),
    /** The same deployment with dead and slow nodes throughout; both large groups reboot, and return a minute apart. It has all kinds of users. */
    ROUTINE_FAILURES(0);

    private final int weight;

    ScenarioKind(int weight) {
        this.weight = weight;
    }

    /** Returns the relative frequency among seeds. */
    int getWeight() {
        return weight;
    }

    public boolean changesTopology() {
        return this == TOPOLOGY_CHANGE
                || this == REPEATED_DAMAGE
                || this == SITE_SESSION
                || this == DEAD_NODES
                || this == TRANSACTIONS
                || this == RESTORES;
    }

    /** Returns whether a shard can lose more disks than the guarantees cover. */
    public boolean hasDiskLosses() {
        return this == DISK_LOSSES || this == VOLUME_FAULTS;
    }

    public boolean isLarge() {
        return this == LARGE_CLUSTER || this == AGED_CLUSTER || this == ROUTINE_FAILURES;
    }

    /** Returns whether availability and visibility are checked during the faults. */
    public boolean isOutage() {
        return switch (this) {
            case RANDOM_FAULTS,
                    SITE_SESSION,
                    DEAD_NODES,
                    TRANSACTIONS,
                    RESTORES,
                    HIDDEN_ROLLBACK,
                    LONG_OUTAGE,
                    DISK_LOSSES,
                    VOLUME_FAULTS,
                    REPLICA_FLAPPING,
                    ADVERSARIAL_FRONTIER,
                    TOPOLOGY_CHANGE,
                    REPEATED_DAMAGE -> false;
            case SIMULTANEOUS_OUTAGE,
                    STAGGERED_OUTAGE,
                    ROLLING_OUTAGE,
                    SHARD_OUTAGE,
                    OVERLAPPING_OUTAGE,
                    INTERRUPTED_SURVIVORS,
                    PARTIAL_PARTITION,
                    SLOW_NODES,
                    LARGE_CLUSTER,
                    AGED_CLUSTER,
                    ROUTINE_FAILURES -> true;
        };
    }
}
