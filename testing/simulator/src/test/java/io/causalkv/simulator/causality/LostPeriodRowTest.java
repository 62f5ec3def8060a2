package io.causalkv.simulator.causality;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.Provenance;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.simulator.host.MessageFilter;
import io.causalkv.simulator.scenario.Fault;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.scenario.Scope;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Node 0 reboots from an image. Only node 1 has the message of the lost period, in shard 0. Node 3
 * returns with the row of a later edit, in shard 1.
 */
class LostPeriodRowTest {
    private static final ClusterMap MAP = ScriptedCluster.createMap(List.of(List.of(0, 1, 2), List.of(3, 1, 2)));
    private static final Key MESSAGE = ScriptedCluster.getKeys(0).getFirst();
    private static final Key EDIT = ScriptedCluster.getKeys(1).getFirst();

    private ScriptedCluster cluster = ScriptedCluster.startCluster(MAP, ProtocolConfig.DEFAULT);
    private ScriptedCluster.Session writer = cluster.openSession(0);
    private Version message;
    private Version edit;

    /** The clocks restart 20 s behind. With {@code isHolderFenced}, node 1 is down when the image is taken. */
    @ParameterizedTest
    @CsvSource({"false,8", "true,8", "false,30", "true,30"})
    void refusesTheMessageToAReaderOfTheEditUntilItsHolderReturns(boolean isHolderFenced, int editDownSeconds) {
        writeAfterImage(isHolderFenced, 16 * SECOND);
        cluster.injectFault(new Fault.ClockSkew(-20 * SECOND), 300 * SECOND, 0, 2, 4, 5);
        restartFromImage(editDownSeconds);
        List.of(2, 4, 5).forEach(nodeId -> cluster.getNode(nodeId).startNode());
        cluster.runFor(editDownSeconds * SECOND);

        assertThat(collectMessageVersions((70 - editDownSeconds) * SECOND)).containsExactly(message);
    }

    /**
     * Node 3 keeps running, and learns of the gap long before a status brings it the new clock epoch. It restarts {@code
     * restartCount} times in between.
     */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void refusesTheMessageIfTheGapArrivesBeforeTheClockEpoch(int restartCount) {
        writeAfterImage(true, 16 * SECOND);
        cluster.injectFault(new Fault.ClockSkew(-20 * SECOND), 300 * SECOND, 0, 2, 4, 5);
        var isolation = Fault.LinkAction.dropMessages(Scope.ofNodes(0, 1, 2, 4, 5), Fault.Direction.BOTH);
        cluster.injectFault(isolation, 8 * SECOND, 3);
        cluster.injectFault(isolation.restrictToType(PeerMessage.Status.class), 25 * SECOND, 3);
        cluster.injectFault(isolation.restrictToType(PeerMessage.RouteEnvelope.class), 25 * SECOND, 3);
        cluster.injectFault(NodeAction.KILL, 45 * SECOND, 1);
        cluster.injectFault(NodeAction.OLD_DISK, SECOND, 0);
        cluster.runFor(SECOND);
        List.of(2, 4, 5).forEach(nodeId -> cluster.getNode(nodeId).startNode());

        assertThat(collectMessageVersions(14 * SECOND)).isEmpty();
        for (int index = 0; index < restartCount; index++) {
            cluster.injectFault(NodeAction.KILL, SECOND, 3);
            cluster.runFor(4 * SECOND);
        }
        assertThat(collectMessageVersions(55 * SECOND)).containsExactly(message);
    }

    /** Node 3 keeps running, learns of the gap, and fails before any status brings it the new clock epoch. */
    @ParameterizedTest
    @ValueSource(ints = {4, 5})
    void publishesTheRollbackWithoutAStatus(int featureLevel) {
        cluster = ScriptedCluster.startCluster(
                MAP.withProperties(MAP.getProperties().withFeatureLevel(featureLevel)), ProtocolConfig.DEFAULT);
        writer = cluster.openSession(0);
        writeAfterImage(true, 16 * SECOND);
        // Without its stamp, only the mark on the gap protects this token.
        Context token =
                ((Reply.Value) sendGet(3, EDIT, Context.EMPTY)).context().withProvenance(Provenance.NONE);
        cluster.injectFault(new Fault.ClockSkew(-20 * SECOND), 300 * SECOND, 0, 2, 4, 5);
        var isolation = Fault.LinkAction.dropMessages(Scope.ofNodes(0, 1, 2, 4, 5), Fault.Direction.BOTH);
        cluster.injectFault(isolation, 8 * SECOND, 3);
        cluster.injectFault(isolation.restrictToType(PeerMessage.Status.class), 25 * SECOND, 3);
        cluster.injectFault(isolation.restrictToType(PeerMessage.RouteEnvelope.class), 25 * SECOND, 3);
        cluster.injectFault(NodeAction.KILL, 45 * SECOND, 1);
        cluster.injectFault(NodeAction.OLD_DISK, SECOND, 0);
        cluster.runFor(SECOND);
        List.of(2, 4, 5).forEach(nodeId -> cluster.getNode(nodeId).startNode());
        cluster.runFor(14 * SECOND);
        cluster.getNode(3).cutPower();
        cluster.runFor(20 * SECOND);

        for (int nodeId : List.of(0, 2)) {
            assertThat(sendGet(nodeId, MESSAGE, token)).isInstanceOf(Reply.Failure.class);
        }
    }

    /**
     * The clocks are correct. Node 0 opens its gap and fails before there is a quorum, so the frontier of node 2 stays below the gap.
     * With {@code isSenderIsolated}, node 3 sends the row before a frontier message has told it of the gap.
     */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesTheMessageToAReaderOfACopiedEdit(boolean isSenderIsolated) {
        writeAfterImage(true, 3 * SECOND);
        restartFromImage(9);
        cluster.getNode(2).startNode();
        // Node 0 needs a second arbiter, which must not complete a quorum of the frontier.
        cluster.getCluster().setFilter(new MessageFilter() {
            @Override
            public PeerMessage filterPeerMessage(int senderId, int receiverId, PeerMessage sent) {
                return (senderId != 5 && receiverId != 5)
                                || sent instanceof PeerMessage.ExclusionRequest
                                || sent instanceof PeerMessage.ExclusionReply
                        ? sent
                        : null;
            }
        });
        cluster.getNode(5).startNode();
        cluster.runFor(7 * SECOND);
        cluster.getNode(5).cutPower();
        assertThat(cluster.getDiagnostics(2).replicas().getFirst().status().hasGap())
                .isTrue();
        cluster.injectFault(NodeAction.KILL, 37 * SECOND, 0);
        long endMicros = cluster.getCluster().getTrueTimeMicros() + (isSenderIsolated ? 10 * SECOND : 0);
        cluster.getCluster().setFilter(new MessageFilter() {
            @Override
            public PeerMessage filterPeerMessage(int senderId, int receiverId, PeerMessage sent) {
                boolean isDropped = receiverId == 3
                        && sent instanceof PeerMessage.FrontierMessage
                        && cluster.getCluster().getTrueTimeMicros() < endMicros;
                return isDropped ? null : sent;
            }
        });
        cluster.runFor(SECOND);
        List.of(4, 5).forEach(nodeId -> cluster.getNode(nodeId).startNode());
        cluster.runFor(SECOND);

        assertThat(collectMessageVersions(60 * SECOND)).containsExactly(message);
    }

    /** Leaves nodes 2, 4 and 5 down. */
    private void writeAfterImage(boolean isHolderFenced, long delayMicros) {
        writer.putValue(MESSAGE);
        writer.putValue(EDIT);
        cluster.runFor(2 * SECOND);
        if (isHolderFenced) {
            cluster.injectFault(NodeAction.KILL, 6100 * MILLISECOND, 1);
        }
        cluster.runFor(6 * SECOND);
        List.of(2, 4, 5).forEach(nodeId -> cluster.getNode(nodeId).cutPower());
        cluster.getNode(0).takeBackup();
        cluster.runFor(delayMicros);
        message = writer.putValue(MESSAGE);
        cluster.runFor(2 * SECOND);
        writer.moveToSite(3);
        edit = writer.putValue(EDIT);
        cluster.runFor(2 * SECOND);
    }

    /** Returns as node 0 starts. Node 1 returns 44 s later. */
    private void restartFromImage(int editDownSeconds) {
        cluster.injectFault(NodeAction.KILL, 45 * SECOND, 1);
        cluster.injectFault(NodeAction.KILL, editDownSeconds * SECOND, 3);
        cluster.injectFault(NodeAction.OLD_DISK, SECOND, 0);
        cluster.runFor(SECOND);
    }

    /** Returns the versions of the message that new sessions get for {@code durationMicros}, after they have read the edit. */
    private Set<Version> collectMessageVersions(long durationMicros) {
        var answeredVersions = new HashSet<Version>();
        long endMicros = cluster.getCluster().getTrueTimeMicros() + durationMicros;
        while (cluster.getCluster().getTrueTimeMicros() < endMicros) {
            for (int editNodeId : List.of(2, 3)) {
                if (sendGet(editNodeId, EDIT, Context.EMPTY) instanceof Reply.Value read
                        && edit.equals(read.version())) {
                    for (int nodeId : List.of(0, 2)) {
                        if (cluster.getNode(nodeId).isRunning()
                                && sendGet(nodeId, MESSAGE, read.context()) instanceof Reply.Value value) {
                            answeredVersions.add(value.version());
                        }
                    }
                }
            }
            cluster.runFor(10 * MILLISECOND);
        }
        return answeredVersions;
    }

    private Reply sendGet(int nodeId, Key key, Context context) {
        return cluster.sendGet(nodeId, key, context, Request.ReadMode.LATEST);
    }
}
