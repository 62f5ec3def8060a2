package io.causalkv.cli;

import io.causalkv.control.ControlClient;
import io.causalkv.control.ControlStatus;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Node;
import io.causalkv.topology.Topology;
import io.causalkv.topology.change.NodeProgress;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;

/**
 * How far the map with a change's new failure groups has spread.
 *
 * @param epoch that of a map with the new groups
 * @param unconfirmedNodes the nodes that did not report that map, and so may acknowledge writes under the old groups
 */
record GroupRollout(int epoch, List<String> unconfirmedNodes) {
    private static final Duration SPREAD_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    static boolean changesGroups(ClusterMap map, ClusterMap placement) {
        return !Topology.fromMap(map)
                .getNamedGroups()
                .equals(Topology.fromMap(placement).getNamedGroups());
    }

    /** Waits until a map has the groups of the latest change, and then up to 3 s until every node has that map. */
    static GroupRollout waitForRollout(ControlClient client, ClusterMap previousMap) throws IOException {
        ControlStatus status = client.fetchStatus();
        while (changesGroups(status.map(), status.target().placement())) {
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
            status = client.fetchStatus();
        }
        ClusterMap map = status.map();
        long startNanos = System.nanoTime();
        // A node that the change adds starts with the new groups.
        List<Integer> unconfirmedIds = previousMap.getNodes().stream()
                .map(Node::id)
                .filter(nodeId -> map.findNode(nodeId) != null)
                .toList();
        while (!unconfirmedIds.isEmpty() && System.nanoTime() - startNanos < SPREAD_TIMEOUT.toNanos()) {
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
            Map<Integer, NodeProgress> reports = client.fetchProgress();
            unconfirmedIds = unconfirmedIds.stream()
                    .filter(nodeId ->
                            !reports.containsKey(nodeId) || reports.get(nodeId).epoch() < map.getEpoch())
                    .toList();
        }
        return new GroupRollout(map.getEpoch(), TopologySession.listNodeNames(map, unconfirmedIds));
    }

    String describeRollout() {
        return "The new failure groups are in effect from epoch " + epoch
                + (unconfirmedNodes.isEmpty()
                        ? ", at every node."
                        : ". These nodes have not confirmed that map, and use the old groups until they have it: "
                                + String.join(" ", unconfirmedNodes));
    }
}
