package io.causalkv.control;

import io.causalkv.core.map.ClusterMap;
import io.causalkv.topology.change.Target;

/**
 * Everything that the Raft group stores. Each log entry and each snapshot is one whole state.
 *
 * @param revision 1 for the first state; an entry takes effect only if its revision is the next one
 */
record ControlState(long revision, ClusterMap map, Target target) {
    ControlState withMap(ClusterMap nextMap) {
        return new ControlState(revision + 1, nextMap, target);
    }

    ControlState withTarget(Target nextTarget) {
        return new ControlState(revision + 1, map, nextTarget);
    }
}
