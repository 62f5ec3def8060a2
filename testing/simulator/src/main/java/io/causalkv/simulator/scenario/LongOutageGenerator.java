package io.causalkv.simulator.scenario;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;

import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Node;
import io.causalkv.simulator.runtime.SeededRandom;
import io.causalkv.simulator.scenario.Fault.Direction;
import io.causalkv.simulator.scenario.Fault.LinkAction;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import java.util.ArrayList;
import java.util.List;

/** Draws the outage of one member, which the others exclude, and then restarts and images of those. The member may return in between. */
final class LongOutageGenerator {
    private final SeededRandom random;
    private final ClusterMap map;
    private final List<Integer> survivorIds;
    private final int silentId;
    private final Scope subject;
    private final List<Fault> faults = new ArrayList<>();

    /** The end of the faults so far. */
    private long timeMicros;

    LongOutageGenerator(SeededRandom random, ClusterMap map, long startMicros) {
        this.random = random;
        this.map = map;
        List<Member> members = random.drawElement(map.getShards()).members();
        List<Integer> memberIds = random.drawSample(members, members.size()).stream()
                .map(Member::nodeId)
                .toList();
        silentId = memberIds.getFirst();
        survivorIds = memberIds.subList(1, memberIds.size());
        subject = Scope.ofNodes(survivorIds.getFirst());
        timeMicros = startMicros;
    }

    List<Fault> drawFaults() {
        addImage();
        long outageStartMicros = timeMicros;
        timeMicros += random.nextBoolean() ? 11 * SECOND : random.drawBetween(4 * SECOND, 11 * SECOND);
        for (int remainingCount = random.nextInt(1, 4); remainingCount > 0; remainingCount--) {
            if (random.nextBoolean()) {
                addRestart();
            } else {
                outageStartMicros = addHiddenReturn(outageStartMicros);
            }
            timeMicros += random.nextBoolean() ? 8 * SECOND : random.nextLong(6 * SECOND);
        }
        addOutage(outageStartMicros);
        return faults;
    }

    private void addRestart() {
        NodeAction action =
                random.drawOne(NodeAction.POWER_LOSS, NodeAction.POWER_LOSS, NodeAction.KILL, NodeAction.OLD_DISK);
        if (action == NodeAction.OLD_DISK) {
            addImage();
            boolean isHidden = random.nextBoolean();
            long lostMicros = random.drawBetween(MILLISECOND, random.drawOne(100 * MILLISECOND, 2 * SECOND));
            if (isHidden) {
                faults.add(new Fault(
                        LinkAction.dropMessages(Scope.ofNodes(survivorIds), Direction.OUTBOUND),
                        subject,
                        timeMicros,
                        lostMicros));
            }
            timeMicros += lostMicros;
            addStop(action, subject);
        } else {
            addStop(action, Scope.ofNodes(random.drawSample(survivorIds, random.drawOne(1, 1, 1, 2))));
        }
    }

    /**
     * The silent member returns to a side of a partition that has only one other member, which then loses that period. Returns the
     * start of the next outage.
     */
    private long addHiddenReturn(long outageStartMicros) {
        boolean startsFromOlderImage = random.drawChance(0.3);
        if (!startsFromOlderImage) {
            addImage();
        }
        double sideProbability = random.drawOne(0.0, 0.4, 0.7);
        Scope otherSide = Scope.ofNodes(map.getNodes().stream()
                .map(Node::id)
                .filter(id -> id != silentId
                        && !id.equals(survivorIds.getFirst())
                        && (survivorIds.contains(id) || !random.drawChance(sideProbability)))
                .toList());
        long partitionStartMicros = timeMicros;
        if (startsFromOlderImage) {
            addStop(NodeAction.EXCHANGED_DISK, subject);
        }
        timeMicros += random.nextLong(SECOND);
        addOutage(outageStartMicros);
        timeMicros += random.drawBetween(100 * MILLISECOND, 7 * SECOND);
        faults.add(new Fault(
                random.<Fault.Action>drawOne(
                        NodeAction.PAUSE,
                        LinkAction.dropMessages(otherSide.invertScope(), Direction.BOTH),
                        LinkAction.dropMessages(otherSide.invertScope(), Direction.BOTH),
                        LinkAction.dropMessages(otherSide.invertScope(), random.drawOne(Direction.values()))),
                otherSide,
                partitionStartMicros,
                timeMicros - partitionStartMicros + 1));
        long nextOutageMicros = timeMicros;
        addStop(random.drawOne(NodeAction.OLD_DISK, NodeAction.OLD_DISK, NodeAction.POWER_LOSS), subject);
        return nextOutageMicros;
    }

    private void addImage() {
        faults.add(new Fault(NodeAction.COPY_DISK, subject, timeMicros, 1));
        timeMicros += 2;
    }

    private void addStop(NodeAction action, Scope target) {
        long durationMicros = random.drawBetween(10 * MILLISECOND, random.drawOne(SECOND, 5 * SECOND));
        faults.add(new Fault(action, target, timeMicros, durationMicros));
        timeMicros += durationMicros;
    }

    /** Takes the silent member down from {@code startMicros} until now. */
    private void addOutage(long startMicros) {
        Scope silentNode = Scope.ofNodes(silentId);
        Fault.Action action = random.<Fault.Action>drawOne(
                NodeAction.POWER_LOSS,
                NodeAction.KILL,
                NodeAction.PAUSE,
                LinkAction.dropMessages(silentNode.invertScope(), Direction.BOTH),
                LinkAction.dropMessages(silentNode.invertScope(), Direction.OUTBOUND),
                LinkAction.holdMessages(silentNode.invertScope(), Direction.BOTH));
        faults.add(new Fault(action, silentNode, startMicros, timeMicros - startMicros));
    }
}
