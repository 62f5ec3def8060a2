package io.causalkv.topology.change;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.ClusterProperties;
import io.causalkv.core.map.LeaseGrantorTerm;
import io.causalkv.core.map.Node;
import io.causalkv.core.map.ReplacementPolicy;
import io.causalkv.core.map.Shard;
import io.causalkv.core.map.Site;
import io.causalkv.core.wire.ClusterMapCodec;
import io.causalkv.topology.NodeAddress;
import io.causalkv.topology.TopologyReader;
import io.causalkv.topology.change.NodeProgress.ReplicaProgress;
import io.causalkv.topology.change.ReplacementPlanner.Decision;
import io.causalkv.topology.change.SilentNode.Reason;
import io.causalkv.topology.placement.Placement;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Sites a, b and c have three nodes each. Nodes whose ids are equal modulo 3 share their shards. */
class ReplacementPlannerTest {
    private final Map<Integer, Long> gapStarts = new HashMap<>();
    private final Map<Integer, Long> silenceStarts = new HashMap<>();
    private static final Duration TIMEOUT = Duration.ofMinutes(30);

    private ClusterMap map = createMap(3);
    private Target target = Target.createInitial(map);
    private final Map<Integer, Duration> silence = new HashMap<>();
    private final Set<Integer> wipedIds = new HashSet<>();
    private final Set<Integer> unreachableIds = new HashSet<>();
    private final Map<Integer, DiskUsage> usageOverrides = new HashMap<>();

    @Test
    void movesTheReplicasWithinTheSiteOnlyAfterTheTimeout() {
        silence.put(0, TIMEOUT.minusSeconds(1));
        assertWaits(Reason.TIMEOUT);

        silence.put(0, TIMEOUT);
        Target next = computeDecision().nextTarget();

        assertThat(next.deadNodes()).isEqualTo(NodeSet.of(0));
        assertThat(next.forced()).isFalse();
        assertThat(next.placement().getShards())
                .allMatch(shard -> shard.findMember(1) != null || shard.findMember(2) != null);
        target = next;
        assertWaits(Reason.IN_PROGRESS);
    }

    @Test
    void waitsWhileMostOfAnotherSiteIsSilent() {
        silence.putAll(Map.of(0, TIMEOUT, 4, TIMEOUT, 5, TIMEOUT));

        assertWaits(Reason.OUTAGE, Reason.OUTAGE, Reason.OUTAGE);
    }

    @Test
    void takesTheOnlyNodeOfASiteForAnOutage() {
        useMap(createMap(1));
        silence.put(0, TIMEOUT);

        assertWaits(Reason.OUTAGE);
    }

    @Test
    void waitsWhileASecondMemberIsSilentOrWiped() {
        silence.putAll(Map.of(0, TIMEOUT, 3, Duration.ZERO));
        assertWaits(Reason.POSSIBLE_LOSS, Reason.TIMEOUT);

        silence.put(3, TIMEOUT);
        assertWaits(Reason.POSSIBLE_LOSS, Reason.POSSIBLE_LOSS);

        silence.remove(3);
        wipedIds.add(3);
        assertWaits(Reason.POSSIBLE_LOSS);
    }

    @Test
    void waitsForAMajorityOfTheLeaseGrantors() {
        silence.put(0, TIMEOUT);
        unreachableIds.addAll(List.of(1, 2));

        assertWaits(Reason.LEASE_GRANTORS);
    }

    @Test
    void keepsASoleLeaseGrantorThatHasNotReportedTheEndOfItsTerm() {
        useMap(createMap(1));
        applyChange(planner -> planner.addSpare("a", ReplacementPlannerTest::allocateAddress));
        map = map.withProperties(map.getProperties()
                .withLeaseGrantorTerms(List.of(
                        new LeaseGrantorTerm(0, 0, List.of(0), NodeSet.of(0)),
                        new LeaseGrantorTerm(0, 1, List.of(0, 1, 3)))));
        silence.put(0, TIMEOUT);

        assertWaits(Reason.LEASE_GRANTORS);
    }

    @Test
    void waitsForEachReceiverToHaveRoomForHalfOfTheDeadNodeAndAReserve() {
        silence.put(0, TIMEOUT);
        usageOverrides.put(1, new DiskUsage(1000, 700));
        assertWaits(Reason.NO_ROOM);

        usageOverrides.put(1, new DiskUsage(1000, 850));
        assertThat(computeDecision().nextTarget()).isNotNull();

        unreachableIds.add(1);
        assertWaits(Reason.RECEIVER_DOWN);
    }

    @Test
    void prefersASpareThatRunsAndHasRoom() {
        applyChange(planner -> planner.addSpare("a", ReplacementPlannerTest::allocateAddress));
        assertThat(map.findParticipantIds().contains(9)).isFalse();
        silence.put(0, TIMEOUT);

        ClusterMap placement = computeDecision().nextTarget().placement();
        assertThat(listShardIds(placement, 9)).isEqualTo(listShardIds(map, 0));
        assertThat(placement.getProperties().replacementPolicy()).isEqualTo(ReplacementPolicy.DEFAULT);

        usageOverrides.put(9, new DiskUsage(0, 1000));
        assertThat(listShardIds(computeDecision().nextTarget().placement(), 9)).isEmpty();
    }

    @Test
    void removesADeadSpareWithoutMovingData() {
        applyChange(planner -> planner.addSpare("a", ReplacementPlannerTest::allocateAddress));
        silence.put(9, TIMEOUT);

        ChangeSummary summary =
                ChangeSummary.summarizeChange(map, computeDecision().nextTarget());

        assertThat(summary.removedNodes()).containsExactly("a/3");
        assertThat(summary.copyCount()).isZero();
    }

    @Test
    void removesTheDeadNodesOfASiteTogetherAndThoseOfAnotherInTheNextChange() {
        useMap(createMap(6));
        silence.putAll(Map.of(0, TIMEOUT, 1, TIMEOUT, 8, TIMEOUT));

        target = computeDecision().nextTarget();

        assertThat(target.deadNodes()).isEqualTo(NodeSet.of(0, 1));
        assertThat(computeDecision().nextTarget().deadNodes()).isEqualTo(NodeSet.of(0, 1, 8));
    }

    @Test
    void keepsANewNodeThatHasNotStarted() {
        applyChange(planner -> planner.addNode("a", ReplacementPlannerTest::allocateAddress));
        silence.put(9, TIMEOUT);

        assertWaits(Reason.NOT_JOINED);
    }

    @Test
    void marksANodeAsDeadThatDiesDuringItsRemoval() {
        applyChange(planner -> planner.removeNode(0));
        silence.put(0, TIMEOUT);

        assertThat(computeDecision().nextTarget().deadNodes()).isEqualTo(NodeSet.of(0));
    }

    @Test
    void doesNotOverrideAForcedChange() {
        applyChange(planner -> planner.removeNode(4).markDead(4).setForced(true));
        silence.put(0, TIMEOUT);

        assertWaits(Reason.FORCED_CHANGE);
    }

    @Test
    void replacesNothingIfItIsOffOrANodeMayRunAnOlderRelease() {
        applyChange(planner -> planner.setReplacementTimeout(ReplacementPolicy.DISABLED));
        silence.put(0, TIMEOUT);
        assertWaits(Reason.DISABLED);

        useMap(createMap(3).withProperties(ClusterProperties.INITIAL.withFeatureLevel(4)));
        assertWaits(Reason.FEATURE_LEVEL);
        assertThatThrownBy(() -> applyChange(planner -> planner.setReplacementTimeout(60)))
                .hasMessageContaining("topology upgrade");
    }

    @Test
    void countsNoSilenceDuringASuspensionOrBeforeAReturn() {
        var tracker = new SilenceTracker();
        NodeSet node = NodeSet.of(0);
        long second = Duration.ofSeconds(1).toNanos();
        tracker.recordPoll(node, NodeSet.EMPTY, 100 * second);
        tracker.recordPoll(node, NodeSet.EMPTY, 110 * second);
        tracker.recordPoll(node, node, 120 * second);
        tracker.recordPoll(node, NodeSet.EMPTY, 130 * second);
        assertThat(tracker.getSilenceByNodeId()).containsEntry(0, Duration.ofSeconds(10));

        tracker.recordPoll(node, NodeSet.EMPTY, 9000 * second);
        assertThat(tracker.getSilenceByNodeId()).containsEntry(0, Duration.ofSeconds(40));

        tracker.recordPoll(NodeSet.EMPTY, NodeSet.EMPTY, 9010 * second);
        tracker.recordPoll(node, NodeSet.EMPTY, 9020 * second);
        assertThat(tracker.getSilenceByNodeId()).containsEntry(0, Duration.ZERO);
    }

    @Test
    void waitsUnlessTheSilenceWasObservedBeforeTheDiskOfARestartedPeerEnded() {
        silence.put(0, Duration.ofHours(1));
        gapStarts.put(0, 60_000_000L);
        silenceStarts.put(0, 61_000_000L);
        assertWaits(Reason.UNVERIFIED_RESTART);

        silenceStarts.put(0, 59_000_000L);
        assertThat(computeDecision().nextTarget()).isNotNull();
    }

    /** The reports have the silent node's stream up to position 0. */
    @Test
    void waitsIfTheStreamOfTheSilentNodeEndsWithTheDiskOfARestartedPeer() {
        silence.put(0, Duration.ofHours(1));
        gapStarts.put(0, 1_000_000L);
        silenceStarts.put(0, 0L);

        assertWaits(Reason.UNVERIFIED_RESTART);
    }

    @Test
    void restartsTheObservationAfterAnInterruptionButNotAfterAnOutage() {
        var tracker = new SilenceTracker();
        NodeSet node = NodeSet.of(0);
        tracker.recordPoll(node, NodeSet.EMPTY, 100_000_000_000L);
        tracker.recordPoll(node, node, 110_000_000_000L);
        assertThat(tracker.computeSilenceStarts(110_000_000)).containsEntry(0, 100_000_000L);

        tracker.recordPoll(node, NodeSet.EMPTY, 150_000_000_000L);
        assertThat(tracker.computeSilenceStarts(150_000_000)).containsEntry(0, 150_000_000L);
    }

    private void assertWaits(Reason... expectedReasons) {
        Decision decision = computeDecision();
        assertThat(decision.nextTarget()).isNull();
        assertThat(decision.silentNodes()).extracting(SilentNode::reason).containsExactly(expectedReasons);
    }

    private Decision computeDecision() {
        Map<Integer, NodeProgress> reports = new HashMap<>();
        Map<Integer, DiskUsage> usage = new HashMap<>();
        for (Node node : map.getNodes()) {
            if (!silence.containsKey(node.id()) && !unreachableIds.contains(node.id())) {
                boolean isWiped = wipedIds.contains(node.id());
                var replica =
                        new ReplicaProgress(!isWiped, isWiped, 0, false, false, Map.of(), NodeSet.EMPTY, gapStarts);
                reports.put(
                        node.id(),
                        new NodeProgress(
                                map.getEpoch(),
                                listShardIds(map, node.id()).stream()
                                        .collect(Collectors.toMap(id -> id, _ -> replica))));
                usage.put(node.id(), usageOverrides.getOrDefault(node.id(), new DiskUsage(1000, 5000)));
            }
        }
        return new ReplacementPlanner(map, target, silence, silenceStarts, reports, usage).computeDecision();
    }

    private void useMap(ClusterMap initialMap) {
        map = initialMap;
        target = Target.createInitial(map);
    }

    /** Adopts the first map of a change, through the map's encoding. */
    private void applyChange(UnaryOperator<ChangePlanner> edits) {
        target = edits.apply(new ChangePlanner(map, target)).createTarget();
        map = ClusterMapCodec.fromBytes(ClusterMapCodec.toBytes(Layout.applyLayout(map, target.placement())));
    }

    private static List<Integer> listShardIds(ClusterMap map, int nodeId) {
        return map.getShards().stream()
                .filter(shard -> shard.findMember(nodeId) != null)
                .map(Shard::id)
                .toList();
    }

    private static ClusterMap createMap(int nodesPerSite) {
        return Placement.createMap(
                TopologyReader.parseText("t", "sites: {a: , b: , c: }"),
                nodesPerSite,
                1,
                ReplacementPlannerTest::allocateAddress);
    }

    private static NodeAddress allocateAddress(int nodeId, Site site, int index) {
        return new NodeAddress("host" + nodeId, 7400, 0, 0, 0);
    }
}
