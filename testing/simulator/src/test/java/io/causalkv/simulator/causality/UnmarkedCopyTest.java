package io.causalkv.simulator.causality;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.simulator.scenario.Fault;
import io.causalkv.simulator.scenario.Fault.Direction;
import io.causalkv.simulator.scenario.Fault.LinkAction;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.scenario.Scope;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Node 0 reboots from an image with clocks behind, and only node 1
 * has the message of the lost period. Node 3 passes a later edit to node 2, and fails before it learns of the gap.
 */
class UnmarkedCopyTest {
    private static final ClusterMap MAP = ScriptedCluster.createMap(List.of(List.of(0, 1, 2), List.of(3, 1, 2)));
    private static final Key MESSAGE = ScriptedCluster.getKeys(0).getFirst();
    private static final Key EDIT = ScriptedCluster.getKeys(1).getFirst();

    private final ScriptedCluster cluster = ScriptedCluster.startCluster(MAP, ProtocolConfig.DEFAULT);

    @Test
    void refusesTheMessageToAReaderOfTheCopiedEdit() {
        ScriptedCluster.Session writer = cluster.openSession(0);
        writer.putValue(MESSAGE);
        writer.putValue(EDIT);
        cluster.runFor(2 * SECOND);
        cluster.injectFault(NodeAction.KILL, 6100 * MILLISECOND, 1);
        cluster.runFor(6 * SECOND);
        List.of(2, 4, 5).forEach(nodeId -> cluster.getNode(nodeId).cutPower());
        cluster.getNode(0).takeBackup();
        cluster.runFor(16 * SECOND);
        Version message = writer.putValue(MESSAGE);
        cluster.runFor(2 * SECOND);
        writer.moveToSite(3);
        Version edit = writer.putValue(EDIT);
        cluster.runFor(2 * SECOND);

        restartFromImage();
        cluster.runUntil(
                () -> cluster.getNode(2).getRows().stream()
                        .anyMatch(row -> row.version().equals(edit)),
                38 * SECOND);
        cluster.getNode(3).cutPower();
        cluster.runFor(5 * SECOND);

        Reply.Value editRead = readValue(EDIT, Context.EMPTY);
        assertThat(editRead.version()).isEqualTo(edit);
        assertThat(cluster.sendGet(2, MESSAGE, editRead.context(), Request.ReadMode.LATEST))
                .isInstanceOf(Reply.Failure.class);
        cluster.runFor(30 * SECOND);
        assertThat(readValue(MESSAGE, editRead.context()).version()).isEqualTo(message);
    }

    /** Returns as node 0 starts. Node 3 returns 29 s later. */
    private void restartFromImage() {
        cluster.injectFault(new Fault.ClockSkew(-20 * SECOND), 300 * SECOND, 0, 2, 4, 5);
        cluster.injectFault(NodeAction.KILL, 45 * SECOND, 1);
        cluster.injectFault(NodeAction.KILL, 30 * SECOND, 3);
        cluster.injectFault(NodeAction.OLD_DISK, SECOND, 0);
        cluster.runFor(SECOND);
        List.of(2, 4, 5).forEach(nodeId -> cluster.getNode(nodeId).startNode());
        cluster.injectFault(
                LinkAction.dropMessages(Scope.EVERYTHING, Direction.INBOUND)
                        .restrictToType(PeerMessage.FrontierMessage.class),
                60 * SECOND,
                3);
    }

    private Reply.Value readValue(Key key, Context context) {
        Reply reply = cluster.sendGet(2, key, context, Request.ReadMode.LATEST);
        assertThat(reply).isInstanceOf(Reply.Value.class);
        return (Reply.Value) reply;
    }
}
