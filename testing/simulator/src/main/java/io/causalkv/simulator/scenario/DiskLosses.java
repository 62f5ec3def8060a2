package io.causalkv.simulator.scenario;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;

import io.causalkv.core.map.Member;
import io.causalkv.simulator.host.SimulatedClient;
import io.causalkv.simulator.host.SimulatedCluster;
import io.causalkv.simulator.host.SimulatedNode;
import io.causalkv.simulator.oracle.DestroyedCopies;
import io.causalkv.simulator.runtime.Environment;
import io.causalkv.simulator.runtime.SeededRandom;
import java.util.List;
import java.util.Optional;

/**
 * Takes the disks of two or more members of one shard, which no promise covers, and plays the
 * operator who remounts volumes, removes nodes by force and accepts the loss.
 */
public final class DiskLosses {
    private static final long MAX_DOWN_MICROS = 3 * SECOND;
    private static final long MAX_UNMOUNTED_MICROS = 12 * SECOND;

    private enum Plan {
        REMOUNT_ALL,
        REMOUNT_SOME,
        REMOVE_ONE,
        REMOVE_TWO
    }

    enum Outcome {
        REMOUNTED,
        /** The caller schedules the remount. */
        REMOUNTED_LATER,
        WIPED,
        REMOVED
    }

    private final SimulatedCluster cluster;
    private final FaultInjector faults;
    private final Environment environment;
    private final SeededRandom random;
    private final TopologyChanger changer;
    private final DestroyedCopies destroyedCopies;

    private long endMicros;
    private boolean hasSequence;
    private int destroyedCount;

    public DiskLosses(SimulatedCluster cluster, FaultInjector faults, DestroyedCopies destroyedCopies) {
        this.destroyedCopies = destroyedCopies;
        this.cluster = cluster;
        this.faults = faults;
        environment = cluster.getEnvironment();
        random = environment.random().splitSource();
        changer = new TopologyChanger(cluster, faults);
        faults.suspendDiskLosses();
    }

    /** Schedules a {@link DiskLossSequence}. The users may stop soon after it, so that they replace few lost writes. */
    public void scheduleSequence(Workload workload) {
        hasSequence = true;
        long lossMicros = new DiskLossSequence(cluster, this, random).scheduleFaults();
        if (random.drawChance(0.7)) {
            scheduleStep(
                    lossMicros + random.drawOne(0L, random.nextLong(8 * SECOND)),
                    "the users stop",
                    workload::stopUsers);
        }
    }

    /** Schedules losses at one instant within the next {@code windowMicros}. */
    public void scheduleSimultaneousLosses(long windowMicros) {
        List<Member> members = random.drawElement(cluster.getMap().getShards()).members();
        List<Member> victims =
                random.drawSample(members, random.nextBoolean() ? 2 : random.nextInt(2, members.size() + 1));
        long delayMicros = Scenario.FIRST_FAULT_MICROS + random.nextLong(windowMicros);
        if (random.drawChance(0.7)) {
            // The other members lag, so that the victims have the only copies of some writes.
            Scope scope =
                    Scope.ofNodes(victims.stream().mapToInt(Member::nodeId).toArray());
            Scope others = Scope.ofNodes(members.stream()
                    .filter(member -> !victims.contains(member))
                    .mapToInt(Member::nodeId)
                    .toArray());
            long lagMicros = random.drawBetween(100 * MILLISECOND, Math.min(delayMicros, 5 * SECOND));
            faults.scheduleFault(new Fault(
                    Fault.LinkAction.dropMessages(scope, Fault.Direction.INBOUND),
                    others,
                    delayMicros - lagMicros,
                    lagMicros));
        }
        Plan plan = random.drawOne(Plan.values());
        boolean unmountsAll = plan == Plan.REMOUNT_ALL && random.drawChance(0.3);
        List<SimulatedNode> nodes = unmountsAll
                ? cluster.getNodes()
                : victims.stream()
                        .map(member -> cluster.getNode(member.nodeId()))
                        .toList();
        for (int index = 0; index < (plan == Plan.REMOVE_TWO ? 2 : nodes.size()); index++) {
            Outcome outcome = switch (plan) {
                case REMOUNT_ALL -> Outcome.REMOUNTED;
                case REMOUNT_SOME -> random.drawOne(Outcome.REMOUNTED, Outcome.WIPED);
                case REMOVE_TWO -> Outcome.REMOVED;
                case REMOVE_ONE -> index == 0 ? Outcome.REMOVED : Outcome.WIPED;
            };
            scheduleLoss(nodes.get(index), outcome, environment.getNowMicros() + delayMicros);
        }
    }

    /** Returns the time by which every node that will return has been started for the last time. */
    public long getEndMicros() {
        return endMicros;
    }

    /** Returns whether a shard may need an acceptance. Simultaneous losses must have destroyed two disks, or one and a block. */
    public boolean canNeedOperator() {
        return (hasSequence || destroyedCount >= 2 || environment.counters().getSum("fault.damaged_blocks") > 0)
                && cluster.getMap().getShards().stream().anyMatch(shard -> destroyedCopies.canNeedOperator(shard.id()));
    }

    /** See {@link TopologyChanger#findPendingStep}. */
    public Optional<String> findPendingStep() {
        return changer.findPendingStep();
    }

    /** Starts some of the removed nodes with their volumes, and returns them. */
    public List<SimulatedNode> startRemovedNodes() {
        List<SimulatedNode> nodes = cluster.getMap().getProperties().deadNodeIds().stream()
                .filter(nodeId -> cluster.getMap().getShards().stream()
                        .map(shard -> shard.findMember(nodeId))
                        .noneMatch(member -> member != null && member.isParticipant()))
                .filter(_ -> random.nextBoolean())
                .mapToObj(cluster::getNode)
                .toList();
        for (SimulatedNode node : nodes) {
            environment.counters().incrementSum("operator.removed_sources");
            node.remountVolume();
            node.startNode();
        }
        return nodes;
    }

    /** From now on, accepts every loss that a node reports in a shard that can need an operator. */
    public void startAcceptingLosses(List<SimulatedNode> otherSources) {
        new SimulatedOperator(cluster).startAcceptingLosses(otherSources, shardId -> {
            if (!destroyedCopies.canNeedOperator(shardId)) {
                return false;
            }
            environment
                    .counters()
                    .incrementSum(
                            destroyedCopies.canLoseWrites(shardId)
                                    ? "oracle.acceptances"
                                    : "oracle.acceptances_without_loss");
            return true;
        });
    }

    void scheduleLoss(SimulatedNode node, Outcome outcome, long startMicros) {
        environment.counters().incrementSum("disk_loss", outcome);
        destroyedCount += outcome == Outcome.WIPED || outcome == Outcome.REMOVED ? 1 : 0;
        scheduleStep(startMicros, node + " loses its disk, and will be " + outcome, () -> {
            node.cutPower();
            node.unmountVolume();
            switch (outcome) {
                case REMOUNTED, REMOUNTED_LATER -> destroyedCopies.recordUnmount(node);
                case WIPED -> destroyedCopies.recordDestroyedDisk(node);
                case REMOVED -> destroyedCopies.recordRemoval(node);
            }
        });
        long restartMicros = startMicros + drawDownMicros();
        if (outcome == Outcome.REMOVED) {
            scheduleStep(
                    restartMicros,
                    node + " is removed",
                    () -> changer.submitChange(planner -> planner.replaceNode(node.getId(), SimulatedClient.ADDRESSES)
                            .markDead(node.getId())
                            .setForced(true)));
            return;
        }
        scheduleStep(restartMicros, node + " starts without its disk", node::startNode);
        if (outcome == Outcome.REMOUNTED) {
            scheduleRemount(node, restartMicros + random.drawBetween(MILLISECOND, MAX_UNMOUNTED_MICROS));
        }
    }

    void scheduleRemount(SimulatedNode node, long remountMicros) {
        scheduleStep(remountMicros, node + " stops to remount its disk", () -> {
            node.killNode();
            node.remountVolume();
            destroyedCopies.recordRemount(node);
        });
        scheduleStep(remountMicros + drawDownMicros(), node + " starts with its disk", node::startNode);
    }

    void scheduleHostReplacement(SimulatedNode node, long timeMicros) {
        scheduleStep(timeMicros, node + " moves to a new host", () -> {
            node.replaceHost();
            destroyedCopies.recordDestroyedDisk(node);
        });
    }

    long drawDownMicros() {
        return random.drawBetween(MILLISECOND, MAX_DOWN_MICROS);
    }

    void scheduleStep(long timeMicros, String description, Runnable action) {
        endMicros = Math.max(endMicros, timeMicros);
        environment.events().scheduleAt(timeMicros, () -> {
            environment.traceOperation(() -> description);
            action.run();
        });
    }
}
