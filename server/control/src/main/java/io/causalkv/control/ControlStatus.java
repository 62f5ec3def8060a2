package io.causalkv.control;

import io.causalkv.core.map.ClusterMap;
import io.causalkv.topology.change.Step;
import io.causalkv.topology.change.Target;
import java.util.List;

/**
 * The leader's view of the cluster.
 *
 * @param voterIds the nodes of the Raft group, the leader first; empty if the control plane has never started
 * @param complete whether the map has reached the target, and the voters are among its nodes
 * @param waitReasons why the last step changed nothing
 */
public record ControlStatus(
        ClusterMap map, Target target, List<Integer> voterIds, boolean complete, List<Step.Reason> waitReasons) {}
