package io.causalkv.simulator;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.map.Node;
import io.causalkv.protocol.ProtocolConfig;
import io.causalkv.simulator.scenario.Fault;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.scenario.Scope;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The aggregator's role changes hands quickly, and among few nodes. Sites have eight nodes each. */
class AggregatorTest {
    private static final int NODES_PER_SITE = 8;
    private static final long OUTAGE_MICROS = 100 * SECOND;

    private final ScriptedCluster cluster = ScriptedCluster.startCluster(
            ScriptedCluster.createMap(List.of(List.of(0, 1, 2), List.of(1, 3, 4)), NODES_PER_SITE),
            ProtocolConfig.DEFAULT);

    @Test
    void electsOneAggregatorInEachSiteAndKeepsItThroughStall() {
        int siteCount = cluster.getCluster().getMap().getSites().size();
        assertThat(cluster.getCount("event.became_aggregator")).isEqualTo(siteCount);
        cluster.injectFault(NodeAction.PAUSE, 5 * SECOND, listSiteNodeIds().toArray());
        cluster.runFor(5 * SECOND);
        cluster.awaitConvergence();
        assertThat(cluster.getCount("event.became_aggregator")).isEqualTo(siteCount);
    }

    @Test
    void delaysFrontierOnlyForLengthOfPause() {
        for (long pauseMicros : List.of(300 * MILLISECOND, 500 * MILLISECOND)) {
            cluster.injectFault(NodeAction.PAUSE, pauseMicros, findAggregatorId());
            assertThat(measureMaxLagMicros()).isLessThan(pauseMicros + 300 * MILLISECOND);
        }
    }

    @Test
    void handsOverBeforeShutdown() {
        cluster.injectFault(NodeAction.SHUTDOWN, OUTAGE_MICROS, findAggregatorId());
        assertThat(measureMaxLagMicros()).isLessThan(400 * MILLISECOND);
    }

    @Test
    void continuesAfterLossOfAllFirstCandidates() {
        var failedIds = new ArrayList<Integer>();
        while (failedIds.size() < NODES_PER_SITE - 2) {
            failedIds.add(findAggregatorId());
            cluster.injectFault(NodeAction.POWER_LOSS, OUTAGE_MICROS, failedIds.getLast());
            cluster.runFor(2 * SECOND);
        }
        int[] survivorIds =
                listSiteNodeIds().filter(id -> !failedIds.contains(id)).toArray();
        cluster.injectFault(NodeAction.KILL, SECOND, survivorIds);
        cluster.runFor(6 * SECOND);
        assertThat(IntStream.of(survivorIds))
                .allMatch(id -> cluster.getDiagnostics(id).available());
    }

    @Test
    void replacesAggregatorThatReachesNoOtherSite() {
        int aggregatorId = findAggregatorId();
        int[] remoteIds = cluster.getCluster().getMap().getNodes().stream()
                .filter(node -> node.siteId() != 5)
                .mapToInt(Node::id)
                .toArray();
        cluster.cutDirectLinks(OUTAGE_MICROS, aggregatorId, remoteIds);
        cluster.runFor(5 * SECOND);
        assertThat(listSiteNodeIds()).allMatch(id -> cluster.getDiagnostics(id).available());
    }

    @Test
    void replacesAggregatorThatReceivesNothingWithinTheTransitionTime() {
        int aggregatorId = findAggregatorId();
        cluster.injectFault(
                Fault.LinkAction.dropMessages(Scope.EVERYTHING, Fault.Direction.INBOUND), OUTAGE_MICROS, aggregatorId);

        cluster.runFor(2750 * MILLISECOND);

        assertThat(listSiteNodeIds().filter(id -> id != aggregatorId))
                .allMatch(id -> cluster.getFrontierLagMicros(id) < SECOND);
    }

    /** Such a node hears no view, so it takes over, and the site follows it if it is first in the order. */
    @Test
    void replacesSuccessorThatReceivesNothingWithinTheTransitionTime() {
        int firstId = findAggregatorId();
        cluster.injectFault(NodeAction.KILL, 2 * SECOND, firstId);
        cluster.runFor(6 * SECOND);
        assertThat(findAggregatorId()).isNotEqualTo(firstId);
        cluster.injectFault(
                Fault.LinkAction.dropMessages(Scope.EVERYTHING, Fault.Direction.INBOUND), OUTAGE_MICROS, firstId);

        cluster.runFor(2500 * MILLISECOND);

        assertThat(listSiteNodeIds().filter(id -> id != firstId))
                .allMatch(id -> cluster.getFrontierLagMicros(id) < SECOND);
    }

    private long measureMaxLagMicros() {
        long maxLagMicros = 0;
        for (int step = 0; step < 300; step++) {
            cluster.runFor(10 * MILLISECOND);
            maxLagMicros = Math.max(maxLagMicros, cluster.getFrontierLagMicros(0));
        }
        return maxLagMicros;
    }

    private int findAggregatorId() {
        return listSiteNodeIds()
                .filter(id -> cluster.getNode(id).isRunning()
                        && cluster.getDiagnostics(id).aggregator())
                .findFirst()
                .orElseThrow();
    }

    /** Returns the nodes of site 5, which has no replica. */
    private IntStream listSiteNodeIds() {
        return cluster.getCluster().getMap().getNodes().stream()
                .filter(node -> node.siteId() == 5)
                .mapToInt(Node::id);
    }
}
