package io.causalkv.topology.change;

import static io.causalkv.topology.AddressAllocator.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.LeaseGrantorTerm;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Member.Role;
import io.causalkv.core.wire.ClusterMapCodec;
import io.causalkv.topology.TopologyReader;
import io.causalkv.topology.change.NodeProgress.ReplicaProgress;
import io.causalkv.topology.change.Step.Condition;
import io.causalkv.topology.placement.Placement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Unless a test says otherwise, nodes 0, 1 and 2 hold the only shard, and node 3 replaces node 0. */
class ChangeStepperTest {
    private final ModelCluster cluster = new ModelCluster(
            Placement.createMap(TopologyReader.parseText("t.yaml", "sites: {a: , b: , c: }"), 1, 1, NONE));

    @Test
    void waitsUntilEveryMemberHasTheCurrentMap() {
        cluster.target = cluster.createPlanner().replaceNode(0, NONE).createTarget();
        Map<Integer, NodeProgress> staleReports = cluster.createReports();
        cluster.runStep();

        assertThat(cluster.runStep(staleReports)).isEqualTo(createWait(0, Condition.MAP));
        cluster.downNodeIds.add(3);
        assertThat(cluster.runStep()).isEqualTo(createWait(3, Condition.REPORT));
    }

    @Test
    void keepsALiveVoterInTheMapUntilItHasLeftTheRaftGroup() {
        cluster.voterIds = NodeSet.of(0, 1, 2);
        cluster.target = cluster.createPlanner().replaceNode(0, NONE).createTarget();
        for (int stepCount = 0; stepCount < 50; stepCount++) {
            cluster.runStep();
        }

        assertThat(findMember(0)).isEmpty();
        assertThat(cluster.map.findNode(0)).isNotNull();
        assertThat(cluster.runStep()).isInstanceOf(Step.Wait.class);

        cluster.voterIds = NodeSet.of(1, 2, 3);
        cluster.runToCompletion();
    }

    @Test
    void removesADeadVoterFromTheMapWithoutWaitingForTheRaftGroup() {
        cluster.voterIds = NodeSet.of(0, 1, 2);
        cluster.downNodeIds.add(0);

        cluster.runChange(cluster.createPlanner().replaceNode(0, NONE).markDead(0));

        assertThat(cluster.map.findNode(0)).isNull();
    }

    @Test
    void countsTheCopyOfAJoiningMemberThatAnAbandonedMapMayHaveActivated() {
        replaceUntil(3, Role.JOINING);
        cluster.map = cluster.map.createResetSuccessor(4096);
        cluster.downNodeIds.addAll(List.of(1, 3));
        cluster.target = cluster.createPlanner()
                .replaceNode(1, NONE)
                .replaceNode(3, NONE)
                .markDead(1)
                .markDead(3)
                .createTarget();

        assertThat(LossRisk.findRisks(cluster.map, cluster.target, cluster.createReports()))
                .containsExactly(new LossRisk(0, List.of(1, 3), true));

        cluster.target = cluster.createPlanner().setForced(true).createTarget();
        while (findMember(1).getFirst().role() != Role.DEAD) {
            cluster.runStep();
        }
        assertThat(findMember(3)).extracting(Member::role).containsExactly(Role.DEAD);
        cluster.runToCompletion();
    }

    @Test
    void reportsTheRiskOfTwoDeadJoiningMembersOnlyAfterAReset() {
        cluster.target = cluster.createPlanner()
                .replaceNode(0, NONE)
                .replaceNode(1, NONE)
                .createTarget();
        while (findMember(4).isEmpty()) {
            cluster.runStep();
        }
        cluster.downNodeIds.addAll(List.of(3, 4));
        Target target = cluster.createPlanner()
                .replaceNode(3, NONE)
                .replaceNode(4, NONE)
                .markDead(3)
                .markDead(4)
                .createTarget();

        assertThat(LossRisk.findRisks(cluster.map, target, cluster.createReports()))
                .isEmpty();
        assertThat(LossRisk.findRisks(cluster.map.createResetSuccessor(4096), target, cluster.createReports()))
                .containsExactly(new LossRisk(0, List.of(3, 4), true));
    }

    @Test
    void dropsLeavingMembersTogetherAlthoughTheyCannotWriteACheckpoint() {
        cluster.target = cluster.createPlanner()
                .replaceNode(0, NONE)
                .replaceNode(1, NONE)
                .createTarget();
        while (findMember(0).getFirst().role() != Role.LEAVING) {
            cluster.runStep();
        }
        Map<Integer, NodeProgress> reports = cluster.createReports();
        for (int nodeId : List.of(0, 1)) {
            reports.get(nodeId)
                    .replicas()
                    .replaceAll((_, replica) -> new ReplicaProgress(
                            true,
                            false,
                            replica.maxReceived(),
                            true,
                            false,
                            replica.completeByOrigin(),
                            NodeSet.EMPTY,
                            Map.of()));
        }

        cluster.runStep(reports);

        assertThat(cluster.map.getShards().getFirst().members())
                .extracting(Member::nodeId)
                .containsExactly(2, 3, 4);
    }

    @Test
    void removesALeaseGrantorOnlyAfterItHasLearnedThatItsTermHasEnded() {
        replaceUntil(0, Role.LEAVING);
        while (!findMember(0).isEmpty()) {
            cluster.runStep();
        }
        cluster.downNodeIds.add(0);

        assertThat(cluster.runStep())
                .isEqualTo(new Step.Wait(List.of(new Step.Reason(Step.Reason.NO_SHARD, 0, Condition.REPORT))));
        assertThat(LeaseGrantorTerm.listTerms(cluster.map, 0))
                .extracting(term -> term.nodeIds().contains(0))
                .containsExactly(true, true, false);

        cluster.downNodeIds.clear();
        cluster.runToCompletion();
        ClusterMap decoded = ClusterMapCodec.fromBytes(ClusterMapCodec.toBytes(cluster.map));
        assertThat(LeaseGrantorTerm.listTerms(decoded, 0))
                .isEqualTo(LeaseGrantorTerm.listTerms(cluster.map, 0))
                .extracting(term -> term.nodeIds().size())
                .containsExactly(3, 1);
    }

    @Test
    void keepsTheTermOfADeadSoleLeaseGrantorUntilItsStopIsConfirmed() {
        cluster.downNodeIds.add(0);
        cluster.runChange(cluster.createPlanner().replaceNode(0, NONE).markDead(0));

        ClusterMap decoded = ClusterMapCodec.fromBytes(ClusterMapCodec.toBytes(cluster.map));
        assertThat(LeaseGrantorTerm.findUnconfirmedNodeIds(decoded, 0)).isEqualTo(NodeSet.of(0));
        assertThat(LeaseGrantorTerm.findUnconfirmedNodeIds(decoded, 1)).isEqualTo(NodeSet.EMPTY);
        assertThat(listTermNodeIds(0)).containsExactly(List.of(0), List.of(3));

        cluster.map = LeaseGrantorChanges.confirmStopped(cluster.map, NodeSet.of(0));
        assertThat(LeaseGrantorTerm.findUnconfirmedNodeIds(cluster.map, 0)).isEqualTo(NodeSet.EMPTY);
        cluster.runToCompletion();
        assertThat(listTermNodeIds(0)).containsExactly(List.of(3));
    }

    @Test
    void needsNoConfirmationOnceAMajorityOfTheTermHasLearnedOfItsEnd() {
        cluster.runChange(cluster.createPlanner().addNode("a", NONE));
        cluster.downNodeIds.add(0);

        cluster.runChange(cluster.createPlanner().replaceNode(0, NONE).markDead(0));

        assertThat(LeaseGrantorChanges.findUnconfirmedNodeIds(cluster.map)).isEqualTo(NodeSet.EMPTY);
    }

    @Test
    void makesNewNodesLeaseGrantorsOnlyAfterTheyHaveStarted() {
        cluster.downNodeIds.addAll(List.of(3, 4, 5));
        cluster.target = cluster.createPlanner().growSites(2, NONE).createTarget();
        for (int stepCount = 0; stepCount < 10; stepCount++) {
            cluster.runStep();
        }

        cluster.map = ClusterMapCodec.fromBytes(ClusterMapCodec.toBytes(cluster.map));
        assertThat(List.of(0, 1, 2))
                .allSatisfy(siteId -> assertThat(listTermNodeIds(siteId)).containsExactly(List.of(siteId)));

        cluster.downNodeIds.clear();
        cluster.runToCompletion();
        assertThat(listTermNodeIds(0).getLast()).hasSize(3).contains(0, 3);
    }

    @Test
    void makesTheStartedNodesLeaseGrantorsWhileAnotherDoesNotStart() {
        cluster.downNodeIds.add(5);
        cluster.target = cluster.createPlanner()
                .addNode("a", NONE)
                .addNode("a", NONE)
                .addNode("a", NONE)
                .createTarget();
        for (int stepCount = 0; stepCount < 4; stepCount++) {
            cluster.runStep();
        }
        assertThat(listTermNodeIds(0)).containsExactly(List.of(0));

        for (int stepCount = 0; stepCount < 40; stepCount++) {
            cluster.runStep();
        }

        assertThat(listTermNodeIds(0)).containsExactly(List.of(0), List.of(0, 1, 2, 3, 4));
        assertThat(cluster.runStep()).isInstanceOf(Step.Wait.class);
    }

    @Test
    void replacesADeadLeaseGrantorOnlyByStartedNodes() {
        cluster.runChange(cluster.createPlanner().addNode("a", NONE));
        cluster.downNodeIds.addAll(List.of(0, 4));
        cluster.target =
                cluster.createPlanner().replaceNode(0, NONE).markDead(0).createTarget();

        cluster.runStep();

        assertThat(listTermNodeIds(0).getLast()).containsExactly(3);
    }

    @Test
    void activatesAMemberOnlyWhenItHasCaughtUp() {
        replaceUntil(3, Role.JOINING);

        assertThat(runStepWith(
                        3,
                        replica -> new ReplicaProgress(
                                false, true, 0, false, false, replica.completeByOrigin(), NodeSet.EMPTY, Map.of())))
                .isEqualTo(createWait(3, Condition.COPY));
        assertThat(runStepWith(
                        3,
                        _ -> new ReplicaProgress(
                                true, true, 0, false, false, Map.of(0, 1L, 1, 1L, 2, 1L), NodeSet.EMPTY, Map.of())))
                .isEqualTo(createWait(3, Condition.COPY));
    }

    @Test
    void startsANewStreamAboveEveryReportedWatermark() {
        replaceUntil(3, Role.JOINING);
        long maxReceived = cluster.nowMicros + 60_000_000;

        runStepWith(
                1,
                replica -> new ReplicaProgress(
                        true, false, maxReceived, false, false, replica.completeByOrigin(), NodeSet.EMPTY, Map.of()));

        assertThat(findMember(3)).extracting(Member::startPosition).containsExactly(maxReceived);
    }

    @Test
    void retiresAMemberOnlyWhenItsSuccessorHasStartedItsStream() {
        replaceUntil(3, Role.ACTIVE);
        cluster.nowMicros += 5_000_000;

        assertThat(runStepWith(
                        3,
                        replica -> new ReplicaProgress(
                                true, true, 0, false, false, replica.completeByOrigin(), NodeSet.EMPTY, Map.of())))
                .isEqualTo(createWait(3, Condition.STREAM_START));
    }

    @Test
    void dropsAMemberOnlyAfterACheckpointOfItsSealedStream() {
        replaceUntil(0, Role.LEAVING);

        assertThat(runStepWith(2, replica -> withComplete(replica, 0, cluster.nowMicros)))
                .isEqualTo(createWait(2, Condition.SEAL));
        assertThat(runStepWith(
                        2,
                        replica -> new ReplicaProgress(
                                true, false, 0, true, false, replica.completeByOrigin(), NodeSet.EMPTY, Map.of())))
                .isEqualTo(createWait(2, Condition.CHECKPOINT));
        cluster.runStep();
        assertThat(findMember(0)).isEmpty();
    }

    /** Positions lead the cluster's time by up to {@code max_clock_ahead_micros}, which has no upper limit. */
    @Test
    void dropsAMemberOnlyWhenTheOthersHoldWhatItReceivedHoweverFarAheadOfTheClock() {
        replaceUntil(0, Role.LEAVING);
        long lastPosition = cluster.nowMicros + 60_000_000;
        runStepWith(
                0,
                replica -> new ReplicaProgress(
                        true, false, lastPosition, false, false, replica.completeByOrigin(), NodeSet.EMPTY, Map.of()));

        while (cluster.nowMicros < lastPosition) {
            assertThat(cluster.runStep()).isEqualTo(createWait(1, Condition.HANDOVER));
        }
        assertThat(runStepWith(3, replica -> withComplete(replica, 1, lastPosition - 1)))
                .isEqualTo(createWait(3, Condition.HANDOVER));
        cluster.runStep();
        assertThat(findMember(0)).isEmpty();
    }

    @Test
    void keepsALeavingMemberWhileAnotherRecoversFromALostDisk() {
        replaceUntil(0, Role.LEAVING);

        assertThat(runStepWith(
                        1,
                        replica -> new ReplicaProgress(
                                true, true, 0, false, false, replica.completeByOrigin(), NodeSet.EMPTY, Map.of())))
                .isEqualTo(createWait(1, Condition.STREAM_START));
    }

    @Test
    void marksALeavingMemberDeadOnlyWhenTheOthersHoldWhatItAcknowledged() {
        replaceUntil(0, Role.LEAVING);
        cluster.downNodeIds.add(0);
        cluster.target = cluster.createPlanner().markDead(0).createTarget();

        assertThat(runStepWith(2, replica -> withComplete(replica, 1, 1))).isEqualTo(createWait(2, Condition.HANDOVER));
        cluster.runStep();
        assertThat(findMember(0)).extracting(Member::role).containsExactly(Role.DEAD);
    }

    @Test
    void forcesARemovalAlthoughTheSoleSurvivorCannotVerifyItsDisk() {
        cluster.downNodeIds.addAll(List.of(0, 1));
        ChangePlanner planner = cluster.createPlanner().setForced(true);
        cluster.downNodeIds.forEach(nodeId -> planner.replaceNode(nodeId, NONE).markDead(nodeId));
        cluster.target = planner.createTarget();
        cluster.runStep();
        Map<Integer, NodeProgress> reports = cluster.createReports();
        reports.put(2, new NodeProgress(cluster.map.getEpoch(), Map.of()));

        cluster.runStep(reports);

        assertThat(findMember(0)).extracting(Member::role).containsExactly(Role.DEAD);
    }

    @Test
    void keepsALeavingMemberWhileAStreamHasAGap() {
        replaceUntil(0, Role.LEAVING);

        assertThat(runStepWith(
                        2,
                        replica -> new ReplicaProgress(
                                true, false, 0, false, true, replica.completeByOrigin(), NodeSet.EMPTY, Map.of())))
                .isEqualTo(createWait(2, Condition.HANDOVER));
    }

    @Test
    void keepsADeadMemberUntilItsReplacementIsActive() {
        cluster.downNodeIds.addAll(List.of(0, 3));
        cluster.target =
                cluster.createPlanner().replaceNode(0, NONE).markDead(0).createTarget();
        cluster.runStep();
        cluster.runStep();

        for (int stepCount = 0; stepCount < 5; stepCount++) {
            assertThat(cluster.runStep()).isEqualTo(createWait(3, Condition.REPORT));
        }
        assertThat(findMember(0)).extracting(Member::role).containsExactly(Role.DEAD);
    }

    @Test
    void keepsTheCopyOfACanceledJoinWhileAnotherMemberHasLostItsDisk() {
        replaceUntil(3, Role.JOINING);
        cluster.target = cluster.createPlanner()
                .replaceNode(3, NONE)
                .setMaxCopiesPerNode(1)
                .createTarget();

        for (int stepCount = 0; stepCount < 5; stepCount++) {
            runStepWith(1, _ -> new ReplicaProgress(false, true, 0, false, false, Map.of(), NodeSet.EMPTY, Map.of()));
        }
        assertThat(findMember(3)).extracting(Member::role).containsExactly(Role.JOINING);
        assertThat(findMember(4)).isNotEmpty();
        cluster.runToCompletion();
    }

    @Test
    void marksADeadMemberOnlyWhileAllOthersAreUp() {
        cluster.downNodeIds.addAll(List.of(0, 1));
        cluster.target =
                cluster.createPlanner().replaceNode(0, NONE).markDead(0).createTarget();
        cluster.runStep();
        assertThat(cluster.runStep()).isEqualTo(createWait(1, Condition.REPORT));

        cluster.downNodeIds.remove(1);
        cluster.runStep();
        assertThat(findMember(0)).extracting(Member::role).containsExactly(Role.DEAD);
        cluster.runToCompletion();
        assertThat(cluster.map.findNode(0)).isNull();
    }

    @Test
    void removesTwoDeadMembersOnlyByForce() {
        cluster.downNodeIds.addAll(List.of(0, 1));
        cluster.target = cluster.createPlanner()
                .replaceNode(0, NONE)
                .replaceNode(1, NONE)
                .markDead(0)
                .markDead(1)
                .createTarget();
        cluster.runStep();

        assertThat(cluster.runStep()).isEqualTo(createWait(0, Condition.FORCE));
        assertThat(LossRisk.findRisks(cluster.map, cluster.target, cluster.createReports()))
                .extracting(risk -> risk.describeLoss(cluster.map))
                .containsExactly("shard 0 (about 100.00% of keys) has lost its copies on a/0, b/0: acknowledged writes"
                        + " that had reached no other replica would be lost");
        cluster.runChange(cluster.createPlanner().setForced(true));
    }

    @Test
    void needsNoForceOnceADeadNodeIsBack() {
        cluster.downNodeIds.addAll(List.of(0, 1));
        cluster.target =
                cluster.createPlanner().replaceNode(0, NONE).markDead(0).createTarget();
        cluster.runStep();
        cluster.downNodeIds.remove(0);

        cluster.runChange(
                cluster.createPlanner().replaceNode(1, NONE).markDead(1).markAlive(0));

        assertThat(cluster.map.getShards().getFirst().members())
                .extracting(Member::nodeId)
                .containsExactly(2, 3, 4);
    }

    @Test
    void countsALostDiskAsALostCopy() {
        cluster.target =
                cluster.createPlanner().replaceNode(0, NONE).markDead(0).createTarget();
        cluster.runStep();

        assertThat(runStepWith(
                        1, _ -> new ReplicaProgress(false, true, 0, false, false, Map.of(), NodeSet.EMPTY, Map.of())))
                .isEqualTo(createWait(0, Condition.FORCE));
    }

    @Test
    void countsARemountedMemberAsALostCopyOnlyIfItLacksWritesOfTheDeadOne() {
        cluster.target =
                cluster.createPlanner().replaceNode(0, NONE).markDead(0).createTarget();
        cluster.runStep();

        assertThat(runStepWith(1, replica -> withLackedOrigin(replica, 0))).isEqualTo(createWait(0, Condition.FORCE));
        assertThat(runStepWith(1, replica -> withLackedOrigin(replica, 2))).isInstanceOf(Step.Install.class);
        assertThat(findMember(0)).extracting(Member::role).containsExactly(Role.DEAD);
    }

    @Test
    void keepsTheDeadMembersWhileTheOnlyOtherOneIsWiped() {
        ChangePlanner planner = cluster.createPlanner().setForced(true);
        List.of(0, 1).forEach(nodeId -> planner.replaceNode(nodeId, NONE).markDead(nodeId));
        cluster.target = planner.createTarget();
        cluster.runStep();

        var wiped = new ReplicaProgress(false, true, 0, false, false, Map.of(), NodeSet.EMPTY, Map.of());
        for (int stepCount = 0; stepCount < 10; stepCount++) {
            runStepWith(2, _ -> wiped);
        }

        assertThat(runStepWith(2, _ -> wiped)).isInstanceOf(Step.Wait.class);
        List.of(0, 1)
                .forEach(nodeId ->
                        assertThat(findMember(nodeId)).extracting(Member::role).containsExactly(Role.DEAD));
    }

    @Test
    void neverRemovesTheLastCopy() {
        ChangePlanner planner = cluster.createPlanner().setForced(true);
        List.of(0, 1, 2).forEach(nodeId -> planner.replaceNode(nodeId, NONE).markDead(nodeId));
        cluster.target = planner.createTarget();
        cluster.runStep();

        assertThat(cluster.runStep()).isEqualTo(createWait(0, Condition.FORCE));
    }

    @Test
    void replacesASuccessorThatDiesWhileJoining() {
        replaceUntil(3, Role.JOINING);
        cluster.downNodeIds.add(3);

        cluster.runChange(cluster.createPlanner().replaceNode(3, NONE).markDead(3));

        assertThat(cluster.map.getShards().getFirst().members())
                .extracting(Member::nodeId)
                .containsExactly(1, 2, 4);
    }

    @Test
    void limitsConcurrentCopiesPerNode() {
        var large = new ModelCluster(Placement.createMap(TopologyReader.readDefault(), 1, 1, NONE));
        large.target =
                large.createPlanner().growSites(3, NONE).setMaxCopiesPerNode(3).createTarget();
        long maxCopyCount = 0;
        while (!(large.runStep() instanceof Step.Complete)) {
            Map<Integer, Long> copyCounts = large.map.getShards().stream()
                    .filter(shard -> shard.members().stream().anyMatch(member -> member.role() == Role.JOINING))
                    .flatMap(shard -> shard.members().stream())
                    .collect(Collectors.groupingBy(Member::nodeId, Collectors.counting()));
            maxCopyCount = copyCounts.values().stream().reduce(maxCopyCount, Math::max);
        }

        assertThat(maxCopyCount).isEqualTo(3);
    }

    private List<List<Integer>> listTermNodeIds(int siteId) {
        return LeaseGrantorTerm.listTerms(cluster.map, siteId).stream()
                .map(LeaseGrantorTerm::nodeIds)
                .toList();
    }

    private void replaceUntil(int nodeId, Role role) {
        cluster.target = cluster.createPlanner().replaceNode(0, NONE).createTarget();
        while (findMember(nodeId).stream().noneMatch(member -> member.role() == role)) {
            assertThat(cluster.runStep()).isNotInstanceOf(Step.Complete.class);
        }
    }

    private Step runStepWith(int nodeId, UnaryOperator<ReplicaProgress> update) {
        Map<Integer, NodeProgress> reports = cluster.createReports();
        Objects.requireNonNull(reports.get(nodeId)).replicas().replaceAll((_, replica) -> update.apply(replica));
        return cluster.runStep(reports);
    }

    private List<Member> findMember(int nodeId) {
        return cluster.map.getShards().getFirst().members().stream()
                .filter(member -> member.nodeId() == nodeId)
                .toList();
    }

    private static ReplicaProgress withComplete(ReplicaProgress replica, int origin, long complete) {
        var completeByOrigin = new HashMap<>(replica.completeByOrigin());
        completeByOrigin.put(origin, complete);
        return new ReplicaProgress(
                true, false, replica.maxReceived(), false, false, completeByOrigin, NodeSet.EMPTY, Map.of());
    }

    private static ReplicaProgress withLackedOrigin(ReplicaProgress replica, int origin) {
        return new ReplicaProgress(
                true,
                false,
                replica.maxReceived(),
                false,
                false,
                replica.completeByOrigin(),
                NodeSet.of(origin),
                Map.of());
    }

    private static Step createWait(int nodeId, Condition condition) {
        return new Step.Wait(List.of(new Step.Reason(0, nodeId, condition)));
    }
}
