package io.causalkv.control;

import static io.causalkv.core.Invariants.checkInvariant;

import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.ClusterProperties;
import io.causalkv.topology.change.Target;

/**
 * Everything that the Raft group stores. Each log entry and each snapshot is one whole state.
 *
 * @param revision 1 for the first state; an entry takes effect only if its revision is the next one
 */
record ControlState(long revision, ClusterMap map, Target target) {
    /** Copies the target's counters of ids into the map, where a reset of the control plane finds them. */
    ControlState withMap(ClusterMap nextMap) {
        checkInvariant(
                nextMap.getClusterId() == map.getClusterId(),
                "the next map has clusterId=%d; expected %d",
                nextMap.getClusterId(),
                map.getClusterId());
        checkInvariant(
                nextMap.getEpoch() == map.getEpoch() + 1,
                "the next map has epoch=%d after %d",
                nextMap.getEpoch(),
                map.getEpoch());
        ClusterProperties properties = nextMap.getProperties().withNextIds(target.nextNodeId(), target.nextIndexes());
        return new ControlState(revision + 1, nextMap.withProperties(properties), target);
    }

    ControlState withTarget(Target nextTarget) {
        return new ControlState(revision + 1, map, nextTarget);
    }
}
