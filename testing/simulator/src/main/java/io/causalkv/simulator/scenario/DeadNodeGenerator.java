package io.causalkv.simulator.scenario;

import static io.causalkv.simulator.runtime.EventQueue.SECOND;

import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Node;
import io.causalkv.core.map.Site;
import io.causalkv.simulator.runtime.SeededRandom;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Draws failures of single nodes that outlast the replacement timeout, and reboots of failure groups among them. */
record DeadNodeGenerator(SeededRandom random, ClusterMap map, List<List<Site>> groups) {
    List<Fault> drawFaults(long firstStartMicros) {
        List<Fault> faults = new ArrayList<>();
        List<Node> sessionNodes = map.getNodes().stream()
                .filter(node -> node.siteId() == Scenario.SESSION_SITE_ID)
                .toList();
        for (int remainingCount = random.drawOne(1, 1, 2, 3); remainingCount > 0; remainingCount--) {
            int nodeId = random.drawElement(random.nextBoolean() ? sessionNodes : map.getNodes())
                    .id();
            // Also covers the spares, which get the next ids.
            Scope otherNodes =
                    Scope.ofNodes(IntStream.range(0, 2 * map.getNodes().size())
                            .filter(id -> id != nodeId)
                            .toArray());
            Fault.Action action = random.<Fault.Action>drawOne(
                    NodeAction.POWER_LOSS,
                    NodeAction.PAUSE,
                    Fault.LinkAction.dropMessages(otherNodes, Fault.Direction.BOTH));
            faults.add(new Fault(
                    action,
                    Scope.ofNodes(nodeId),
                    firstStartMicros + random.nextLong(8 * SECOND),
                    random.drawBetween(2 * SECOND, 25 * SECOND)));
        }
        for (List<Site> group : random.drawSample(groups, random.nextInt(3))) {
            faults.add(new Fault(
                    NodeAction.POWER_LOSS,
                    Scope.ofSites(group),
                    firstStartMicros + random.nextLong(10 * SECOND),
                    random.drawBetween(SECOND, 5 * SECOND)));
        }
        return faults;
    }
}
