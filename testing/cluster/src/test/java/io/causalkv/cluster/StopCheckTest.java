package io.causalkv.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Node;
import io.causalkv.protocol.site.LeaseGrantors;
import io.causalkv.server.admin.Json;
import io.causalkv.server.admin.NodeStatus;
import io.causalkv.topology.NodeAddress;
import io.causalkv.topology.TopologyReader;
import io.causalkv.topology.placement.Placement;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StopCheckTest {
    @Test
    void allowsStoppingARelayOnlyIfAnotherNodeReachesBothEnds() {
        ClusterMap map = createMap("a: , b: , c: , d: ", "replicas: 4");

        assertThat(createCheck(map, 4, Map.of(1, Map.of(2, 0))).findProblem(NodeSet.of(0)))
                .isNull();
        StopCheck check = createCheck(map, 4, Map.of(1, Map.of(2, 0), 3, Map.of(2, 1)));
        assertThat(check.findProblem(NodeSet.of(0))).contains("the link from b/0 to c/0 has failed");
        assertThat(check.findProblem(NodeSet.of(2))).isNull();
    }

    @Test
    void keepsAQuorumOfFailureGroupsAlthoughTwoReplicasWouldRemain() {
        ClusterMap map = createMap(
                "a: {region: eu}, b: {region: eu}, c: {region: eu}, d: {region: na}, e: {region: na}", "regions: [eu]");

        assertThat(createCheck(map, 4, Map.of()).findProblem(NodeSet.of(0))).isNull();
        assertThat(createCheck(map, 3, Map.of()).findProblem(NodeSet.of(0))).contains("failure groups");
    }

    @Test
    void allowsStoppingARelayIfAnotherNodeOfItsSiteRemains() {
        ClusterMap map = createMap("a: , b: , c: ", "replicas: 3", 2);
        List<Integer> ids = map.getNodes().stream()
                .sorted(Comparator.comparingInt(Node::siteId).thenComparingInt(Node::index))
                .map(Node::id)
                .toList();
        StopCheck check = createCheck(map, 6, Map.of(ids.get(2), Map.of(ids.get(4), ids.get(0))));

        assertThat(check.findProblem(NodeSet.of(ids.get(0)))).isNull();
        assertThat(check.findProblem(NodeSet.of(ids.get(0), ids.get(1)))).contains("has failed");
    }

    @Test
    void keepsTheMajorityOfTheLeaseGrantorsOfASiteThatGoesOnServing() {
        ClusterMap map = createMap("a: , b: , c: , d: ", "replicas: 4", 2);
        NodeSet leaseGrantorIds = LeaseGrantors.selectFor(map, 0).nodeIds();
        int[] ownIds = leaseGrantorIds.stream()
                .filter(id -> map.getNode(id).siteId() == 0)
                .toArray();
        var statuses = new HashMap<>(createCheck(map, 8, Map.of()).statuses());
        assertThat(new StopCheck(map, statuses).findProblem(NodeSet.of(ownIds[0])))
                .isNull();

        leaseGrantorIds.subtract(NodeSet.of(ownIds)).stream().forEach(statuses::remove);

        assertThat(new StopCheck(map, statuses).findProblem(NodeSet.of(ownIds[0])))
                .contains("the Redis session of site a");
        assertThat(new StopCheck(map, statuses).findProblem(NodeSet.of(ownIds)))
                .contains("the Redis session of site b");
    }

    @Test
    void keepsThreeOfFourReplicasForTransactions() {
        ClusterMap map = createMap("a: , b: , c: , d: ", "replicas: 4");

        assertThat(createCheck(map, 4, Map.of()).findProblem(NodeSet.of(0))).isNull();
        assertThat(createCheck(map, 3, Map.of()).findProblem(NodeSet.of(0))).contains("need 3 of its 4 replicas");
        ClusterMap level4Map = map.withProperties(map.getProperties().withFeatureLevel(4));
        assertThat(createCheck(level4Map, 3, Map.of()).findProblem(NodeSet.of(0)))
                .isNull();
    }

    @Test
    void waitsUntilARebootedReplicaVotesAgain() {
        ClusterMap map = createMap("a: , b: , c: ", "replicas: 3");
        var statuses = new HashMap<>(createCheck(map, 3, Map.of()).statuses());
        Object diagnostics =
                Map.of("replicas", List.of(Map.of("status", Map.of("shard_id", 0), "awaits_checkpoint", true)));
        statuses.put(0, new NodeStatus(0, "", 0, 0, 0, true, 0, 0, Map.of(), Json.toTree(diagnostics)));

        assertThat(new StopCheck(map, statuses).findProblem(NodeSet.of(1))).contains("the transactions of shard 0");
    }

    private static ClusterMap createMap(String sites, String policy) {
        return createMap(sites, policy, 1);
    }

    private static ClusterMap createMap(String sites, String policy, int nodesPerSite) {
        return Placement.createMap(
                TopologyReader.parseText("test", "sites: {%s}\ndefault_keyspace: {%s}".formatted(sites, policy)),
                nodesPerSite,
                1,
                (nodeId, _, _) -> new NodeAddress("127.0.0.1", 7400 + nodeId, 0, 0, 0));
    }

    /** The nodes with ids below {@code servingCount} are serving. */
    private static StopCheck createCheck(
            ClusterMap map, int servingCount, Map<Integer, Map<Integer, Integer>> routesByNodeId) {
        var statuses = new HashMap<Integer, NodeStatus>();
        for (int nodeId = 0; nodeId < servingCount; nodeId++) {
            Object diagnostics = Map.of("relay_ids_by_peer_id", routesByNodeId.getOrDefault(nodeId, Map.of()));
            statuses.put(nodeId, new NodeStatus(nodeId, "", 0, 0, 0, true, 0, 0, Map.of(), Json.toTree(diagnostics)));
        }
        return new StopCheck(map, statuses);
    }
}
