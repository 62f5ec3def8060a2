package io.causalkv.simulator.scenario;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;

import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Node;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.simulator.runtime.SeededRandom;
import io.causalkv.simulator.scenario.Fault.Direction;
import io.causalkv.simulator.scenario.Fault.LinkAction;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import java.util.ArrayList;
import java.util.List;

/**
 * Draws a rollback that is hard to detect. An origin's stream reaches only some followers, one of which acknowledges its
 * writes. Those fail, and the origin returns with a disk from that period.
 */
final class RollbackGenerator {
    private final SeededRandom random;
    private final Scope origin;
    private final Scope acknowledger;
    private final Scope followers;

    /** The origin and its followers. */
    private final Scope informedNodes;

    private final Scope otherNodes;
    private final long startMicros;
    private final long durationMicros;
    private final List<Fault> faults = new ArrayList<>();

    RollbackGenerator(SeededRandom random, ClusterMap map, long startMicros) {
        this.random = random;
        this.startMicros = startMicros;
        durationMicros = random.drawBetween(SECOND, 7 * SECOND);

        List<Member> pair =
                random.drawSample(random.drawElement(map.getShards()).members(), 2);
        int originId = pair.getFirst().nodeId();
        int acknowledgerId = pair.getLast().nodeId();
        double followerProbability = random.drawOne(0.0, 0.2, 0.5);
        List<Integer> nodeIds = map.getNodes().stream().map(Node::id).toList();
        List<Integer> informedIds = nodeIds.stream()
                .filter(id -> id == originId || id == acknowledgerId || random.drawChance(followerProbability))
                .toList();
        origin = Scope.ofNodes(originId);
        acknowledger = Scope.ofNodes(acknowledgerId);
        informedNodes = Scope.ofNodes(informedIds);
        followers =
                Scope.ofNodes(informedIds.stream().filter(id -> id != originId).toList());
        otherNodes = Scope.ofNodes(
                nodeIds.stream().filter(id -> !informedIds.contains(id)).toList());
    }

    List<Fault> drawFaults() {
        addSeparation();
        if (random.nextBoolean()) {
            addAcknowledgerCap();
        }

        long endMicros = startMicros + durationMicros;
        faults.add(new Fault(NodeAction.COPY_DISK, origin, startMicros + random.nextLong(durationMicros / 2), 1));
        faults.add(new Fault(NodeAction.OLD_DISK, origin, endMicros, drawRestartMicros()));
        faults.add(new Fault(
                random.drawOne(NodeAction.KILL, NodeAction.PAUSE),
                followers,
                endMicros,
                random.drawBetween(6 * SECOND, 12 * SECOND)));
        if (random.drawChance(0.3)) {
            faults.add(new Fault(
                    NodeAction.POWER_LOSS, otherNodes, endMicros - random.nextLong(SECOND), drawRestartMicros()));
        }
        return faults;
    }

    /** Keeps the origin's stream from {@code otherNodes}. */
    private void addSeparation() {
        switch (random.nextInt(3)) {
            case 0 -> addFault(random.drawOne(NodeAction.KILL, NodeAction.POWER_LOSS), otherNodes);
            case 1 -> addFault(LinkAction.dropMessages(otherNodes, Direction.BOTH), informedNodes);
            default -> {
                LinkAction cut = LinkAction.dropMessages(otherNodes, Direction.OUTBOUND);
                addFault(cut.restrictToType(random.drawOne(PeerMessage.class, PeerMessage.ShardMessage.class)), origin);
                addFault(cut.restrictToType(PeerMessage.TransferChunk.class), followers);
                addFault(cut.restrictToType(PeerMessage.RouteEnvelope.class), informedNodes);
            }
        }
    }

    /** Stops the acknowledger's streams or its reports, early enough that it has a cap when the separation begins. */
    private void addAcknowledgerCap() {
        long leadMicros = random.nextLong(Math.min(startMicros, 3 * SECOND));
        faults.add(new Fault(
                LinkAction.dropMessages(Scope.EVERYTHING, Direction.OUTBOUND)
                        .restrictToType(random.drawOne(PeerMessage.Append.class, PeerMessage.FrontierMessage.class)),
                acknowledger,
                startMicros - leadMicros,
                leadMicros + durationMicros));
    }

    private void addFault(Fault.Action action, Scope target) {
        faults.add(new Fault(action, target, startMicros, durationMicros));
    }

    private long drawRestartMicros() {
        return random.drawBetween(10 * MILLISECOND, 2 * SECOND);
    }
}
