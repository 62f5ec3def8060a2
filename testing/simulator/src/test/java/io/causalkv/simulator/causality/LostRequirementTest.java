package io.causalkv.simulator.causality;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.context.Cap;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.Member;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.model.ReplicaStatus;
import io.causalkv.simulator.scenario.Fault.Direction;
import io.causalkv.simulator.scenario.Fault.LinkAction;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.scenario.Scope;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Node 1 coordinates a write that node 2 lacks. Node 0 appends a requirement for it, which reaches no peer, and then reboots from an
 * image without that requirement. The token has the position of the requirement in place of the dot, as in {@link MachineImageTest}.
 */
class LostRequirementTest {
    private static final Key KEY = ScriptedCluster.getKeys(0).getFirst();
    private static final long LAG_MICROS = 15 * SECOND;

    private final ScriptedCluster cluster = ScriptedCluster.startCluster(
            ScriptedCluster.createMap(List.of(List.of(0, 1, 2, 3), List.of(3, 4, 5))), ProtocolConfig.DEFAULT);
    private Cap cap;
    private Version written;
    private Context writtenToken;

    @BeforeEach
    void writeOlderVersion() {
        cluster.openSession(0).putValue(KEY);
        cluster.runFor(SECOND);
    }

    @Test
    void refusesTheTargetIfTheNodeStartsToLeaveTheShard() {
        writeWithoutNode2();
        dropMessagesOfNode0(SECOND / 2);
        cluster.getNode(0).takeBackup();
        Context token = handOffWrite();
        cluster.injectFault(NodeAction.OLD_DISK, SECOND, 0);
        cluster.changeMember(
                new Member(0, Member.Role.LEAVING, 0, Member.createFounder(0).startPosition()), 1);

        assertNoStaleRead(token);
    }

    /** A running node knows a frontier above the image, but not the later one that has passed the requirement. */
    @Test
    void refusesTheTargetIfAKnownFrontierEndsBelowIt() {
        dropMessagesOfNode0(SECOND);
        cluster.getNode(0).takeBackup();
        cluster.runFor(100 * MILLISECOND);
        Context known = cluster.getDiagnostics(2).frontier();
        Context frontier = Context.of(
                0,
                cluster.getCluster().getTrueTimeMicros() - 50 * MILLISECOND,
                List.of(new Cap(known.getTimestamp(), NodeSet.of(1, 2, 3, 4, 5))));
        cluster.getNode(3).runAction(protocol -> protocol.raiseFrontier(frontier));
        cluster.runFor(300 * MILLISECOND);
        writeWithoutNode2();
        Context token = handOffWrite();
        cluster.injectFault(NodeAction.OLD_DISK, SECOND, 0);

        assertNoStaleRead(token);
    }

    /** The peers have fenced node 0 for seconds, and stop renewing the fence within a failure timeout after the image. */
    @Test
    void refusesTheTargetBelowAFenceThatEndsJustAfterTheImage() {
        dropMessagesOfNode0(5 * SECOND);
        cluster.runFor(5 * SECOND);
        cluster.runUntil(
                () -> getStatusOfNode2().findStream(0).received()
                        > cluster.getCluster().getTrueTimeMicros() - SECOND,
                5 * SECOND);
        long promised = getStatusOfNode2().getFence(0).promised();
        writeWithoutNode2();
        dropMessagesOfNode0(SECOND / 2);
        cluster.getNode(0).takeBackup();
        Context token = handOffWrite();
        cluster.injectFault(NodeAction.OLD_DISK, SECOND, 0);

        assertThat(token.getLimit(0)).isLessThan(promised);
        assertNoStaleRead(token);
    }

    private ReplicaStatus getStatusOfNode2() {
        return cluster.getDiagnostics(2).replicas().getFirst().status();
    }

    private void writeWithoutNode2() {
        cap = new Cap(cluster.getDiagnostics(2).frontier().getTimestamp(), NodeSet.of(1, 2, 3));
        cluster.injectFault(
                LinkAction.dropMessages(Scope.ofNodes(1), Direction.INBOUND).restrictToType(PeerMessage.Append.class),
                LAG_MICROS,
                2);
        cluster.injectFault(
                LinkAction.dropMessages(Scope.EVERYTHING, Direction.INBOUND)
                        .restrictToType(PeerMessage.TransferChunk.class),
                LAG_MICROS,
                2);
        Request.Write put = cluster.createPut(KEY);
        written = put.version();
        writtenToken = ((Reply.Done) cluster.sendRequest(1, put)).context();
    }

    private void dropMessagesOfNode0(long durationMicros) {
        cluster.injectFault(LinkAction.dropMessages(Scope.EVERYTHING, Direction.OUTBOUND), durationMicros, 0);
    }

    private Context handOffWrite() {
        var handoff = new PeerMessage.ForwardDependencies(writtenToken.getDots());
        cluster.getNode(0).runAction(protocol -> protocol.handleMessage(5, handoff));
        cluster.runFor(20 * MILLISECOND);
        return cluster.stampContext(4, Context.of(0, cluster.getCluster().getTrueTimeMicros(), List.of(cap)));
    }

    /** Node 2 must refuse the token while it lags, and serve it afterwards. */
    private void assertNoStaleRead(Context token) {
        long endMicros = cluster.getCluster().getTrueTimeMicros() + LAG_MICROS + 8 * SECOND;
        Reply reply = null;
        while (cluster.getCluster().getTrueTimeMicros() < endMicros) {
            cluster.runFor(SECOND / 5);
            reply = cluster.sendGet(2, KEY, token, Request.ReadMode.LATEST);
            if (reply instanceof Reply.Value value) {
                assertThat(value.version()).isEqualTo(written);
            }
        }
        assertThat(reply).isInstanceOf(Reply.Value.class);
    }
}
