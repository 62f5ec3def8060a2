package io.causalkv.simulator.availability;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.map.Node;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.message.SiteSessionMessage;
import io.causalkv.simulator.host.MessageFilter;
import io.causalkv.simulator.scenario.Fault;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.scenario.Scope;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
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

    @Test
    void keepsANodeLiveWhoseLinkToTheAggregatorFails() {
        int aggregatorId = findAggregatorId();
        int nodeId = listSiteNodeIds().filter(id -> id != aggregatorId).min().orElseThrow();
        cluster.startWorkload(ScriptedCluster.getKeys(0), 2);
        cluster.runFor(SECOND);

        dropDirectedLink(10 * SECOND, nodeId, aggregatorId);

        assertLiveFor(10 * SECOND, nodeId);
        assertThat(cluster.getCount("event.route_changed")).isOne();
        cluster.runFor(6 * SECOND);
        assertThat(cluster.getDiagnostics(nodeId).relayIdsByPeerId()).isEmpty();
        assertThat(countProbes(3 * SECOND)).isZero();
    }

    @Test
    void admitsANodeThatStartsWithAFailedLinkToTheAggregator() {
        int aggregatorId = findAggregatorId();
        int nodeId = listSiteNodeIds().filter(id -> id != aggregatorId).min().orElseThrow();
        cluster.injectFault(NodeAction.KILL, 2 * SECOND, nodeId);
        dropDirectedLink(OUTAGE_MICROS, nodeId, aggregatorId);

        cluster.runFor(6 * SECOND);

        assertLiveFor(8 * SECOND, nodeId);
    }

    /** The first candidate takes over when it receives no view. The old aggregator follows it, and its reports are lost. */
    @Test
    void keepsAnAggregatorLiveWhoseLinkToItsSuccessorFails() {
        int firstId = findAggregatorId();
        cluster.injectFault(NodeAction.KILL, 2 * SECOND, firstId);
        cluster.runFor(6 * SECOND);
        int secondId = findAggregatorId();
        dropDirectedLink(OUTAGE_MICROS, secondId, firstId);

        cluster.runFor(3 * SECOND);

        assertThat(findAggregatorId()).isEqualTo(firstId);
        assertLiveFor(8 * SECOND, secondId);
    }

    @Test
    void keepsAllNodesLiveWhenEachLinkOfASiteFailsInOneDirection() {
        int[] nodeIds = listSiteNodeIds().toArray();
        for (boolean isAscending : List.of(true, false)) {
            for (int senderId : nodeIds) {
                listSiteNodeIds()
                        .filter(id -> isAscending ? id > senderId : id < senderId)
                        .forEach(id -> dropDirectedLink(8 * SECOND, senderId, id));
            }
            cluster.runFor(3 * SECOND);
            assertLiveFor(5 * SECOND, nodeIds);
            cluster.runFor(3 * SECOND);
        }
    }

    /** The nodes' first messages to their lease grantors open on-demand routes, which carry probes for three failure timeouts. */
    @Test
    void sendsNoProbeForAPauseOrATakeover() {
        cluster.runFor(3 * ProtocolConfig.DEFAULT.failureTimeoutMicros());
        assertThat(cluster.getCount("event.route_changed")).isZero();
        assertThat(countProbes(10 * SECOND)).isZero();
        int aggregatorId = findAggregatorId();
        for (int nodeId : listSiteNodeIds().toArray()) {
            cluster.injectFault(NodeAction.PAUSE, 700 * MILLISECOND, nodeId);
            assertThat(countProbes(2 * SECOND)).isZero();
        }
        cluster.injectFault(NodeAction.KILL, 2 * SECOND, aggregatorId);
        assertThat(countProbesExceptToRegistrars(6 * SECOND + 4 * ProtocolConfig.DEFAULT.failureTimeoutMicros()))
                .isZero();
        assertThat(countProbes(4 * SECOND)).isZero();
    }

    /** A restarted node opens on-demand routes to the nodes with which it registers its copy. */
    private long countProbesExceptToRegistrars(long durationMicros) {
        var probedPairs = new ArrayList<Set<Integer>>();
        var registrationPairs = new HashSet<Set<Integer>>();
        cluster.getCluster().setFilter(new MessageFilter() {
            @Override
            public PeerMessage filterPeerMessage(int senderId, int receiverId, PeerMessage message) {
                if (message instanceof PeerMessage.RouteProbe) {
                    probedPairs.add(Set.of(senderId, receiverId));
                } else if (message instanceof PeerMessage.SiteSession session
                        && session.body() instanceof SiteSessionMessage.CopyRequest) {
                    registrationPairs.add(Set.of(senderId, receiverId));
                }
                return message;
            }
        });
        cluster.runFor(durationMicros);
        return probedPairs.stream()
                .filter(pair -> !registrationPairs.contains(pair))
                .count();
    }

    private void dropDirectedLink(long durationMicros, int senderId, int receiverId) {
        cluster.injectFault(
                Fault.LinkAction.dropMessages(Scope.ofNodes(receiverId), Fault.Direction.OUTBOUND),
                durationMicros,
                senderId);
    }

    private void assertLiveFor(long durationMicros, int... nodeIds) {
        for (long elapsedMicros = 0; elapsedMicros < durationMicros; elapsedMicros += 20 * MILLISECOND) {
            cluster.runFor(20 * MILLISECOND);
            assertThat(cluster.getDiagnostics(0).liveNodes().stream().toArray())
                    .as("live nodes after %d microseconds", elapsedMicros)
                    .contains(nodeIds);
        }
    }

    private int countProbes(long durationMicros) {
        var probeCount = new AtomicInteger();
        cluster.getCluster().setFilter(new MessageFilter() {
            @Override
            public PeerMessage filterPeerMessage(int senderId, int receiverId, PeerMessage message) {
                if (message instanceof PeerMessage.RouteProbe) {
                    probeCount.incrementAndGet();
                }
                return message;
            }
        });
        cluster.runFor(durationMicros);
        return probeCount.get();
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
