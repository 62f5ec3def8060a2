package io.causalkv.simulator.scenario;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;

import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Node;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.site.Registrars;
import io.causalkv.simulator.runtime.SeededRandom;
import io.causalkv.simulator.scenario.Fault.Direction;
import io.causalkv.simulator.scenario.Fault.LinkAction;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import java.util.ArrayList;
import java.util.List;

/** Draws faults of the registrars of {@link Scenario#SESSION_SITE_ID}. */
final class SiteFaultGenerator {
    private final SeededRandom random;
    private final ClusterMap map;
    private final List<Integer> registrarIds;
    private final List<Fault> faults = new ArrayList<>();

    SiteFaultGenerator(SeededRandom random, ClusterMap map) {
        this.random = random;
        this.map = map;
        registrarIds = Registrars.selectFor(map, Scenario.SESSION_SITE_ID).nodeIds().stream()
                .boxed()
                .toList();
    }

    List<Fault> drawFaults(long firstStartMicros) {
        long startMicros = firstStartMicros + random.nextLong(2 * SECOND);
        for (int remainingCount = random.nextInt(1, 3); remainingCount > 0; remainingCount--) {
            if (random.drawChance(0.35)) {
                addIsolation(startMicros + random.nextLong(6 * SECOND));
            } else {
                startMicros = addStrandedWrites(startMicros);
            }
            startMicros = addRestarts(startMicros) + random.nextLong(6 * SECOND);
        }
        return faults;
    }

    /** The site's initial nodes reach their clients and each other, but no other node, and so miss later maps. */
    private void addIsolation(long startMicros) {
        Scope siteNodes = Scope.ofNodes(map.getNodes().stream()
                .filter(node -> node.siteId() == Scenario.SESSION_SITE_ID)
                .map(Node::id)
                .toList());
        LinkAction action =
                LinkAction.dropMessages(siteNodes.invertScope(), Direction.BOTH).restrictToType(PeerMessage.class);
        faults.add(new Fault(action, siteNodes, startMicros, random.drawBetween(3 * SECOND, 14 * SECOND)));
    }

    /** Two replicas acknowledge writes that reach no other, and then fail. Returns the time of that failure. */
    private long addStrandedWrites(long startMicros) {
        Scope pair = Scope.ofNodes(
                random.drawSample(random.drawElement(map.getShards()).members(), 2).stream()
                        .map(Member::nodeId)
                        .toList());
        long leadMicros = random.drawBetween(200 * MILLISECOND, 3 * SECOND);
        LinkAction action = LinkAction.dropMessages(pair.invertScope(), Direction.OUTBOUND)
                .restrictToType(PeerMessage.ShardMessage.class);
        faults.add(new Fault(action, pair, startMicros, leadMicros));
        pair.nodeIds().stream()
                .forEach(nodeId -> faults.add(new Fault(
                        random.drawOne(NodeAction.POWER_LOSS, NodeAction.POWER_LOSS, NodeAction.OLD_DISK),
                        Scope.ofNodes(nodeId),
                        startMicros + leadMicros,
                        random.drawBetween(SECOND, 12 * SECOND))));
        return startMicros + leadMicros;
    }

    /** Some or all registrars restart repeatedly, each with its own loss. Returns the time of the last start. */
    private long addRestarts(long firstStartMicros) {
        long endMicros = firstStartMicros;
        for (int remainingCount = random.nextInt(1, 4); remainingCount > 0; remainingCount--) {
            long startMicros = endMicros + random.nextLong(random.drawOne(100 * MILLISECOND, 3 * SECOND));
            long durationMicros = random.drawBetween(MILLISECOND, SECOND);
            int failedCount = random.nextBoolean() ? registrarIds.size() : random.nextInt(1, registrarIds.size() + 1);
            for (int nodeId : random.drawSample(registrarIds, failedCount)) {
                NodeAction action = random.drawOne(
                        NodeAction.POWER_LOSS, NodeAction.WIPE, NodeAction.OLD_DISK, NodeAction.LOST_SITE_PASTS);
                faults.add(new Fault(action, Scope.ofNodes(nodeId), startMicros, durationMicros));
            }
            endMicros = startMicros + durationMicros;
        }
        return endMicros;
    }
}
