package io.causalkv.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.context.Context;
import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.LeaseGrantorTerm;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Node;
import io.causalkv.monitoring.ClusterStatus.GroupStatus;
import io.causalkv.monitoring.ClusterStatus.Health;
import io.causalkv.monitoring.NodeSummary.CatchUp;
import io.causalkv.monitoring.NodeSummary.Control;
import io.causalkv.monitoring.NodeSummary.Load;
import io.causalkv.protocol.NodeDiagnostics;
import io.causalkv.protocol.ShardCondition;
import io.causalkv.server.admin.Json;
import io.causalkv.topology.AddressAllocator;
import io.causalkv.topology.TopologyReader;
import io.causalkv.topology.placement.Placement;
import io.causalkv.topology.placement.PlacementReport;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StatusBuilderTest {
    private static final ClusterMap MAP = createMap(1);

    @Test
    void reportsAnOutageOfTwoGroupsOfAThousandNodesInAFewKilobytes() {
        ClusterMap map = createMap(84);
        List<Node> survivors = map.getNodes().stream()
                .filter(node -> map.getSiteOf(node.id()).failureGroups().isEmpty())
                .toList();

        ClusterStatus status =
                new StatusBuilder(map, createObserver(true, survivors), summarizeNodes(map, survivors)).createStatus();

        assertThat(status.health()).isEqualTo(Health.DEGRADED);
        assertThat(status.failureGroups()).extracting(GroupStatus::health).containsExactly(Health.DOWN, Health.DOWN);
        assertThat(status.explanation()).contains("588 of 1008", "fiber-eu, power-na");
        assertThat(status.availability().readable()).isEqualTo(1);
        assertThat(status.availability().writable()).isStrictlyBetween(0.0, 1.0);
        assertThat(status.load().requestsPerSecond()).isEqualTo(58_800);
        assertThat(status.problemNodeCount()).isEqualTo(420);
        assertThat(Json.encode(status)).hasSizeLessThan(6000);
    }

    @Test
    void trustsTheFrontierForLateSummariesOnlyWhileConnected() {
        assertThat(new StatusBuilder(MAP, createObserver(true, MAP.getNodes()), List.of())
                        .createStatus()
                        .health())
                .isEqualTo(Health.UP);
        assertThat(new StatusBuilder(MAP, createObserver(false, MAP.getNodes()), List.of())
                        .createStatus()
                        .health())
                .isEqualTo(Health.DOWN);
    }

    @Test
    void keepsTheLagOfARecoveringNodeOutOfTheClusterFigure() {
        List<Node> others = MAP.getNodes().subList(1, 12);
        var catchUp = new CatchUp(3, 9, 500);
        var recovering = new NodeSummary(0, NodeState.CATCHING_UP, new Load(0, 0, 60_000), catchUp, List.of(), null);
        List<NodeSummary> summaries = Stream.concat(Stream.of(recovering), summarizeNodes(MAP, others).stream())
                .toList();

        ClusterStatus status = new StatusBuilder(MAP, createObserver(true, others), summaries).createStatus();

        assertThat(status.load().frontierLagMillis()).isEqualTo(300);
        assertThat(status.problemNodes())
                .containsExactly(new ClusterStatus.ProblemNode("ap1/0", NodeState.CATCHING_UP, catchUp));
        assertThat(Json.decode(Json.encode(status), ClusterStatus.class)).isEqualTo(status);
    }

    @Test
    void reportsAShardThatItsServingNodesWouldRefuseToRead() {
        ClusterStatus status = createStatusWith(new ShardCondition(0, false, true, false));

        assertThat(status.health()).isEqualTo(Health.DOWN);
        assertThat(status.availability().readable()).isStrictlyBetween(0.0, 1.0);
        assertThat(status.availability().writable()).isEqualTo(1);
        assertThat(status.problemShards())
                .extracting(ClusterStatus.ProblemShard::id)
                .containsExactly(0);
    }

    @Test
    void reportsAShardThatItsServingNodesWouldRefuseToWrite() {
        ClusterStatus status = createStatusWith(new ShardCondition(0, true, false, false));

        assertThat(status.health()).isEqualTo(Health.DEGRADED);
        assertThat(status.availability().readable()).isEqualTo(1);
        assertThat(status.availability().writable()).isStrictlyBetween(0.0, 1.0);
    }

    @Test
    void namesTheNodeForWhichTheTransactionsOfAWritableShardWait() {
        List<Member> members = MAP.getShards().getFirst().members();
        int downId = members.get(0).nodeId();
        int rebootedId = members.get(1).nodeId();
        List<Node> others =
                MAP.getNodes().stream().filter(node -> node.id() != downId).toList();
        List<NodeSummary> summaries = new ArrayList<>(summarizeNodes(MAP, others));
        assertThat(new StatusBuilder(MAP, createObserver(true, others), summaries)
                        .createStatus()
                        .shardsWithoutQuorum())
                .isEmpty();
        summaries.replaceAll(summary -> new NodeSummary(
                summary.nodeId(),
                summary.state(),
                summary.load(),
                null,
                summary.shards().stream()
                        .map(shard -> shard.shardId() == 0
                                ? new ShardCondition(0, true, true, false, summary.nodeId() != rebootedId)
                                : shard)
                        .toList(),
                null));

        ClusterStatus status = new StatusBuilder(MAP, createObserver(true, others), summaries).createStatus();

        String downName = PlacementReport.formatNode(MAP, downId);
        assertThat(status.shardsWithoutQuorum())
                .containsExactly(new ClusterStatus.ShardWithoutQuorum(0, List.of(downName)));
        assertThat(status.headline()).contains("some refuse transactions");
        assertThat(status.explanation()).contains("0 (waits for " + downName + ")");
    }

    @Test
    void readsTheShardConditionsOfRelease040() {
        byte[] json =
                "{\"shard_id\":3,\"readable\":true,\"writable\":true,\"lost\":false}".getBytes(StandardCharsets.UTF_8);

        assertThat(Json.decode(json, ShardCondition.class)).isEqualTo(new ShardCondition(3, true, true, false, null));
    }

    @Test
    void reportsMissingVotersAndAMissingLeaderAfterTheFirstChange() {
        ClusterMap changedMap = MAP.createSuccessor(MAP.getShards());

        assertThat(computeHealth(MAP, new Control(false, 0, List.of()))).isEqualTo(Health.UP);
        assertThat(computeHealth(changedMap, new Control(true, 0, List.of()))).isEqualTo(Health.UP);
        assertThat(computeHealth(changedMap, new Control(true, 1, List.of()))).isEqualTo(Health.DEGRADED);
        assertThat(computeHealth(changedMap, new Control(false, 0, List.of()))).isEqualTo(Health.DEGRADED);
    }

    @Test
    void reportsARemovedNodeWhoseStopIsUnconfirmed() {
        int removedId = 99;
        ClusterMap map = MAP.withProperties(MAP.getProperties()
                .withLeaseGrantorTerms(List.of(
                        new LeaseGrantorTerm(0, 0, List.of(removedId), NodeSet.of(removedId)),
                        new LeaseGrantorTerm(0, 1, List.of(0)))));

        ClusterStatus status = new StatusBuilder(
                        map, createObserver(true, map.getNodes()), summarizeNodes(map, map.getNodes()))
                .createStatus();

        assertThat(status.health()).isEqualTo(Health.DEGRADED);
        assertThat(status.explanation()).contains("'topology confirm-stopped' names the removed nodes [99]");
        assertThat(computeHealth(
                        LeaseGrantorTerm.recordStops(map, NodeSet.of(removedId)), new Control(true, 0, List.of())))
                .isEqualTo(Health.UP);
    }

    private static Health computeHealth(ClusterMap map, Control controlOfNode0) {
        List<NodeSummary> summaries = summarizeNodes(map, map.getNodes()).stream()
                .map(summary -> new NodeSummary(
                        summary.nodeId(),
                        summary.state(),
                        summary.load(),
                        null,
                        summary.shards(),
                        summary.nodeId() == 0 ? controlOfNode0 : new Control(false, 0, List.of())))
                .toList();
        return new StatusBuilder(map, createObserver(true, map.getNodes()), summaries)
                .createStatus()
                .health();
    }

    private static ClusterMap createMap(int nodesPerSite) {
        return Placement.createMap(TopologyReader.readDefault(), nodesPerSite, 1, AddressAllocator.NONE);
    }

    private static List<NodeSummary> summarizeNodes(ClusterMap map, List<Node> nodes) {
        NodeSet liveIds = NodeSet.of(nodes.stream().mapToInt(Node::id).toArray());
        return nodes.stream()
                .map(node -> new NodeSummary(
                        node.id(),
                        NodeState.SERVING,
                        new Load(100, 0, 300),
                        null,
                        listConditions(map, node, liveIds),
                        null))
                .toList();
    }

    private static List<ShardCondition> listConditions(ClusterMap map, Node node, NodeSet liveIds) {
        return map.getShards().stream()
                .filter(shard -> shard.findMember(node.id()) != null)
                .map(shard -> new ShardCondition(
                        shard.id(),
                        true,
                        shard.members().stream()
                                        .filter(member -> liveIds.contains(member.nodeId()))
                                        .count()
                                >= 2,
                        false))
                .toList();
    }

    /** Returns the status of a cluster of serving nodes, whose replicas of shard 0 all have {@code condition}. */
    private static ClusterStatus createStatusWith(ShardCondition condition) {
        List<NodeSummary> summaries = summarizeNodes(MAP, MAP.getNodes()).stream()
                .map(summary -> new NodeSummary(
                        summary.nodeId(),
                        summary.state(),
                        summary.load(),
                        null,
                        summary.shards().stream()
                                .map(shard -> shard.shardId() == 0 ? condition : shard)
                                .toList(),
                        null))
                .toList();
        return new StatusBuilder(MAP, createObserver(true, MAP.getNodes()), summaries).createStatus();
    }

    private static NodeDiagnostics createObserver(boolean connected, List<Node> liveNodes) {
        NodeSet live = NodeSet.of(liveNodes.stream().mapToInt(Node::id).toArray());
        return new NodeDiagnostics(
                liveNodes.getFirst().id(),
                0,
                1,
                true,
                connected,
                connected,
                false,
                Context.EMPTY,
                live,
                Map.of(),
                0,
                0,
                0,
                List.of(),
                Map.of());
    }
}
