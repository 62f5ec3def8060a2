package io.causalkv.core.map;

/**
 * A node's membership of a shard.
 *
 * @param joinEpoch the epoch of the map that added the node to this shard or to the ancestor that it was split from
 * @param startPosition the node's stream has no entry at or below this position; set when the role becomes ACTIVE
 */
public record Member(int nodeId, Role role, int joinEpoch, long startPosition) {
    /** A member goes from JOINING to ACTIVE, and then to LEAVING or DEAD, after which it is dropped from the map. */
    public enum Role {
        /** Copies the shard and follows its streams. It has no stream, and its acknowledgments do not count. */
        JOINING,
        /** Serves reads, coordinates writes and acknowledges the writes of others. */
        ACTIVE,
        /** Serves reads, and has sealed its stream or is about to. Its acknowledgments no longer count. */
        LEAVING,
        /** Is ignored by all. The first ACTIVE member collects and seals its stream. */
        DEAD
    }

    /**
     * The first release wrote 0 here, and its nodes did not record their first start. A map of that release therefore
     * has no founder, and never lets empty nodes create a shard.
     */
    private static final long FOUNDER_START_POSITION = 1;

    public static Member createFounder(int nodeId) {
        return new Member(nodeId, Role.ACTIVE, 0, FOUNDER_START_POSITION);
    }

    /** Returns whether the member may create the shard at its node's first start. */
    public boolean isFounder() {
        return equals(createFounder(nodeId));
    }

    /** Returns whether the member exchanges messages with the others. */
    public boolean isParticipant() {
        return role != Role.DEAD;
    }

    public boolean hasStream() {
        return role != Role.JOINING;
    }

    public boolean isActive() {
        return role == Role.ACTIVE;
    }

    /**
     * Returns whether this member's acknowledgment commits a write of {@code originId}. That of a LEAVING member does
     * not, because a map that drops its copy may already be agreed.
     */
    public boolean isSecondCopyFor(int originId, ClusterMap map) {
        return isActive() && map.getSiteOf(nodeId).isIndependentOf(map.getSiteOf(originId));
    }

    /** Returns whether the member answers reads. */
    public boolean isServing() {
        return role == Role.ACTIVE || role == Role.LEAVING;
    }
}
