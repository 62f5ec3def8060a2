package io.causalkv.topology.change;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Locator;
import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Member.Role;
import io.causalkv.core.map.Ring;
import io.causalkv.core.map.Shard;
import io.causalkv.topology.change.NodeProgress.ReplicaProgress;
import io.causalkv.topology.placement.Availability;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Runs changes on nodes that finish all work within a second, and checks each map against the one before it. */
final class ModelCluster {
    private static final long STEP_MICROS = 1_000_000;
    private static final int MAX_STEP_COUNT = 5000;

    final Set<Integer> downNodeIds = new HashSet<>();
    ChangeStepper stepper = new ChangeStepper();
    NodeSet voterIds = NodeSet.EMPTY;
    ClusterMap map;
    Target target;
    long nowMicros = 100 * STEP_MICROS;

    ModelCluster(ClusterMap map) {
        this.map = map;
        target = Target.createInitial(map);
    }

    ChangePlanner createPlanner() {
        return new ChangePlanner(map, target);
    }

    /** Submits a change and completes it. */
    ChangeSummary runChange(ChangePlanner planner) {
        target = planner.createTarget();
        ChangeSummary summary = ChangeSummary.summarizeChange(map, target);
        runToCompletion();
        return summary;
    }

    void runToCompletion() {
        for (int stepCount = 0; !(runStep() instanceof Step.Complete); stepCount++) {
            assertThat(stepCount).isLessThan(MAX_STEP_COUNT);
        }
        assertThat(ChangeStepper.isComplete(map, target)).isTrue();
        assertThat(map.getSites()).isEqualTo(target.placement().getSites());
        assertThat(map.getRings()).isEqualTo(target.placement().getRings());
        assertThat(map.getNodes()).isEqualTo(target.placement().getNodes());
        assertThat(Availability.computeAvailability(map, _ -> true).writable()).isEqualTo(1);
    }

    Step runStep() {
        return runStep(createReports());
    }

    Step runStep(Map<Integer, NodeProgress> reports) {
        Step step = stepper.computeStep(map, target, reports, voterIds, nowMicros);
        if (step instanceof Step.Install(ClusterMap next)) {
            checkSuccessor(next);
            map = next;
        }
        nowMicros += STEP_MICROS;
        return step;
    }

    Map<Integer, NodeProgress> createReports() {
        Map<Integer, NodeProgress> reports = new HashMap<>();
        map.getNodes().forEach(node -> reports.put(node.id(), new NodeProgress(map.getEpoch(), new HashMap<>())));
        for (Shard shard : map.getShards()) {
            Map<Integer, Long> streams = new HashMap<>();
            shard.members().stream()
                    .filter(Member::hasStream)
                    .forEach(member -> streams.put(
                            member.nodeId(), member.role() == Role.ACTIVE ? nowMicros : ReplicaProgress.SEALED));
            for (Member member : shard.members()) {
                Objects.requireNonNull(reports.get(member.nodeId()))
                        .replicas()
                        .put(
                                shard.id(),
                                new ReplicaProgress(
                                        true,
                                        member.role() == Role.JOINING,
                                        nowMicros,
                                        false,
                                        false,
                                        streams,
                                        NodeSet.EMPTY,
                                        Map.of()));
            }
        }
        reports.keySet().removeAll(downNodeIds);
        return reports;
    }

    private void checkSuccessor(ClusterMap next) {
        assertThat(next.getEpoch()).isEqualTo(map.getEpoch() + 1);
        for (Ring ring : next.getRings()) {
            for (Ring.Slice slice : ring.slices()) {
                checkKeyStaysOrSplits(next, Locator.of(ring.keyspaceTag(), ring.homeTag(), slice.startHash()));
            }
        }
        for (Ring ring : map.getRings()) {
            for (Ring.Slice slice : ring.slices()) {
                checkKeyStaysOrSplits(next, Locator.of(ring.keyspaceTag(), ring.homeTag(), slice.startHash()));
            }
        }
        for (Shard shard : next.getShards()) {
            if (shard.id() < map.getShards().size()) {
                checkMembers(map.getShards().get(shard.id()), shard, next.getEpoch());
            } else {
                Shard parent = next.getShards().get(shard.parentId());
                assertThat(shard.members()).isEqualTo(parent.members());
                assertThat(shard.rangeEpoch()).isEqualTo(parent.rangeEpoch()).isEqualTo(next.getEpoch());
            }
        }
        assertThat(next.getSites()).isEqualTo(target.placement().getSites());
        // Only a group that contains all replicas of a shard makes it unwritable, until one of them has moved.
        if (target.deadNodes().isEmpty() && next.getSites().equals(map.getSites())) {
            assertThat(next.getShards())
                    .as("the shards of epoch %d whose keys were writable before", next.getEpoch())
                    .filteredOn(shard -> isWritable(map, getPredecessor(shard)))
                    .allMatch(shard -> isWritable(next, shard));
        }
    }

    /** Returns the shard of {@code map} that has the keys of a shard of the next map. */
    private Shard getPredecessor(Shard shard) {
        return map.getShards().get(shard.id() < map.getShards().size() ? shard.id() : shard.parentId());
    }

    private static boolean isWritable(ClusterMap map, Shard shard) {
        return shard.members().stream()
                .filter(Member::isActive)
                .anyMatch(origin ->
                        shard.members().stream().anyMatch(peer -> peer.isSecondCopyFor(origin.nodeId(), map)));
    }

    private void checkKeyStaysOrSplits(ClusterMap next, long locator) {
        Shard before = map.findShard(locator);
        Shard after = Objects.requireNonNull(next.findShard(locator));
        if (before != null && before.id() != after.id()) {
            assertThat(after.id()).isGreaterThanOrEqualTo(map.getShards().size());
            assertThat(after.parentId()).isEqualTo(before.id());
        }
    }

    private void checkMembers(Shard before, Shard after, int epoch) {
        if (before.members().equals(after.members())) {
            return;
        }
        assertThat(after.rangeEpoch()).isEqualTo(before.rangeEpoch());
        for (Member member : after.members()) {
            Member old = before.findMember(member.nodeId());
            if (old == null) {
                assertThat(member).isEqualTo(new Member(member.nodeId(), Role.JOINING, epoch, 0));
            } else if (old.role() == Role.JOINING && member.role() != Role.JOINING) {
                boolean diedAfterReset = target.deadNodes().contains(member.nodeId())
                        && old.joinEpoch() < map.getProperties().getMinGeneration();
                assertThat(member.role()).isEqualTo(diedAfterReset ? Role.DEAD : Role.ACTIVE);
                assertThat(member.startPosition()).isGreaterThan(nowMicros);
            } else {
                assertThat(member.role()).isGreaterThanOrEqualTo(old.role());
            }
        }
        assertThat(before.members())
                .filteredOn(member -> after.findMember(member.nodeId()) == null)
                .noneMatch(member -> member.role() == Role.ACTIVE);
        if (target.deadNodes().isEmpty()) {
            assertThat(after.members())
                    .filteredOn(member -> member.role() == Role.ACTIVE)
                    .hasSizeGreaterThanOrEqualTo(3);
        }
    }
}
