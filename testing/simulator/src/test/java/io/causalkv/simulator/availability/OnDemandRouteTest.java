package io.causalkv.simulator.availability;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Key;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.model.Row;
import io.causalkv.protocol.request.Refusal;
import io.causalkv.protocol.site.SiteSession;
import io.causalkv.simulator.host.MessageFilter;
import io.causalkv.simulator.scenario.Fault.Direction;
import io.causalkv.simulator.scenario.Fault.LinkAction;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.scenario.Scope;
import io.causalkv.simulator.support.ScriptedCluster;
import io.causalkv.simulator.support.ScriptedCluster.Session;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Failed links between nodes that share no shard. Shard 0 is on the nodes 0 to 2, and shard 1 on the nodes 3 to 5. */
class OnDemandRouteTest {
    private static final Key STRANDED_KEY = ScriptedCluster.getKeys(0).getFirst();
    private static final Key DEPENDENT_KEY = ScriptedCluster.getKeys(1).getFirst();
    private static final long FAULT_MICROS = 100 * SECOND;
    private static final int HOLDER_ID = 5;
    private static final int[] OTHER_SITE_NODE_IDS = {11, 17, 23, 29, 35};

    private final ScriptedCluster cluster = ScriptedCluster.startCluster(
            ScriptedCluster.createMap(List.of(List.of(0, 1, 2), List.of(3, 4, 5)), 6), ProtocolConfig.DEFAULT);

    @ParameterizedTest
    @EnumSource(Direction.class)
    void relaysAHandoff(Direction direction) {
        Session writer = strandWrite();
        cluster.injectFault(LinkAction.dropMessages(Scope.ofNodes(2), direction), FAULT_MICROS, 3);

        writer.putValue(DEPENDENT_KEY);

        // Unanswered requests would take 3 s to make the dot unreachable.
        cluster.runUntil(() -> cluster.getNode(3).findRow(DEPENDENT_KEY) != null, 2500 * MILLISECOND);
    }

    @Test
    void settlesWithAResidualDotIfNoHandoffIsAnswered() {
        Session writer = strandWrite();
        cluster.cutLinks(FAULT_MICROS, 3, 2);

        writer.putValue(DEPENDENT_KEY);

        cluster.runUntil(() -> cluster.getNode(3).findRow(DEPENDENT_KEY) != null, 6 * SECOND);
        assertThat(cluster.getNode(3).findRow(DEPENDENT_KEY))
                .extracting(Row::residualDots)
                .isNotEqualTo(List.of());
    }

    @ParameterizedTest
    @EnumSource(Direction.class)
    void keepsTheLeaseOfTheSiteSessionThroughARelay(Direction direction) {
        useLease(2 * SECOND);
        cluster.injectFault(
                LinkAction.dropMessages(Scope.ofNodes(OTHER_SITE_NODE_IDS), direction), FAULT_MICROS, HOLDER_ID);
        useLease(4 * SECOND);

        assertThat(useLease(15 * SECOND)).isEmpty();
    }

    @Test
    void relaysAChangeListToItsWitness() {
        var witnessIds = new LinkedHashSet<Integer>();
        cluster.getCluster().setFilter(new MessageFilter() {
            @Override
            public int filterSender(ClusterMap receiverMap, int senderId, int receiverId, PeerMessage message) {
                boolean isFromMember = message instanceof PeerMessage.RouteEnvelope envelope
                        ? envelope.sourceId() == 1 && envelope.destinationId() == receiverId
                        : senderId == 1;
                if (isFromMember && message.unwrapContent() instanceof PeerMessage.ChangeList) {
                    witnessIds.add(receiverId);
                }
                return senderId;
            }
        });
        cluster.injectFault(NodeAction.KILL, FAULT_MICROS, 0);
        cluster.runUntil(() -> !witnessIds.isEmpty(), 5 * SECOND);
        int witnessId = witnessIds.getFirst();
        cluster.cutDirectLinks(FAULT_MICROS, 1, witnessId);
        cluster.runFor(3 * SECOND);
        witnessIds.clear();

        cluster.openSession(1).putValue(STRANDED_KEY);

        cluster.runUntil(() -> witnessIds.contains(witnessId), 2 * SECOND);
    }

    @Test
    void stopsProbingAFailedLinkThatIsNoLongerUsed() {
        cluster.cutDirectLinks(FAULT_MICROS, HOLDER_ID, OTHER_SITE_NODE_IDS);
        cluster.runFor(4 * SECOND);
        useLease(4 * SECOND);
        assertThat(cluster.getCount("event.route_changed")).isPositive();
        cluster.runFor(60 * SECOND);
        var probes = new ArrayList<PeerMessage>();
        cluster.getCluster().setFilter(new MessageFilter() {
            @Override
            public PeerMessage filterPeerMessage(int senderId, int receiverId, PeerMessage message) {
                if (message instanceof PeerMessage.RouteProbe) {
                    probes.add(message);
                }
                return message;
            }
        });

        cluster.runFor(5 * SECOND);

        assertThat(probes).isEmpty();
    }

    @Test
    void choosesNoRelayForAHealthyLink() {
        assertThat(useLease(10 * SECOND)).isEmpty();

        assertThat(cluster.getCount("event.route_changed")).isZero();
    }

    /** Returns a session at site 3 that depends on a write that only the failed nodes 0 and 1 hold. */
    private Session strandWrite() {
        Session writer = cluster.openSession(0);
        writer.getValue(STRANDED_KEY);
        cluster.cutLinks(SECOND, 2, 0, 1);
        writer.putValue(STRANDED_KEY);
        cluster.injectFault(NodeAction.KILL, FAULT_MICROS, 0, 1);
        cluster.runFor(4 * SECOND);
        writer.moveToSite(3);
        return writer;
    }

    /** Asks for the holder's lease as commands do, and returns the refusals. */
    private List<Refusal> useLease(long durationMicros) {
        var refusals = new ArrayList<Refusal>();
        for (long elapsedMicros = 0; elapsedMicros < durationMicros; elapsedMicros += 100 * MILLISECOND) {
            cluster.getNode(HOLDER_ID).runAction(protocol -> {
                SiteSession session = protocol.getSiteSession();
                session.awaitPast(
                        SiteSession.Access.WRITE,
                        session.getNextReportNumber(),
                        refusal -> Optional.ofNullable(refusal).ifPresent(refusals::add));
            });
            cluster.runFor(100 * MILLISECOND);
        }
        return refusals;
    }
}
