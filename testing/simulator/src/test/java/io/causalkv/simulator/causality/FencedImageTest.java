package io.causalkv.simulator.causality;

import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.simulator.scenario.Fault.Direction;
import io.causalkv.simulator.scenario.Fault.LinkAction;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.scenario.Scope;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Node 0 takes a handoff while its isolated peers, nodes 1 and 2, fence it. It then returns to an image from before the write,
 * which no frontier has passed, and whose origin is down.
 */
class FencedImageTest {
    private static final Key KEY = ScriptedCluster.getKeys(0).getFirst();
    private static final long PARTITION_MICROS = 8 * SECOND;
    private static final long OUTAGE_MICROS = 20 * SECOND;

    private final ScriptedCluster cluster = ScriptedCluster.startCluster(
            ScriptedCluster.createMap(List.of(List.of(0, 1, 2), List.of(3, 4, 5))), ProtocolConfig.DEFAULT);
    private final ScriptedCluster.Session writer = cluster.openSession(1);

    @ParameterizedTest
    @CsvSource({"false,false", "false,true", "true,false", "true,true"})
    void refusesTheTargetOfTheLostHandoff(boolean thirdReplicaHasWrite, boolean isFrontierKnown) {
        writer.putValue(KEY);
        cluster.runFor(SECOND);
        // No peer gets more of the stream of node 0 than the image has, and the caps stay within the image.
        cluster.injectFault(
                LinkAction.dropMessages(Scope.ofNodes(0, 1, 2), Direction.OUTBOUND)
                        .restrictToType(PeerMessage.Append.class),
                SECOND,
                0,
                2);
        cluster.runFor(SECOND / 20);
        cluster.getNode(0).takeBackup();
        if (thirdReplicaHasWrite) {
            dropInboundMessages(PeerMessage.TransferChunk.class, 2 * PARTITION_MICROS, 0);
        } else {
            dropInboundMessages(PeerMessage.Append.class, PARTITION_MICROS, 2);
            dropInboundMessages(PeerMessage.TransferChunk.class, PARTITION_MICROS, 2);
        }
        Version written = writer.putValue(KEY);
        Context token = handOffInPartition();
        assertThat(token.getDots()).isEmpty();
        assertThat(token.getLimit(1)).isLessThan(written.timestamp() + SECOND / 100);
        assertThat(cluster.getCount("event.stream_fenced")).isPositive();

        cluster.injectFault(NodeAction.KILL, OUTAGE_MICROS, isFrontierKnown ? new int[] {1} : new int[] {1, 3, 4, 5});
        cluster.injectFault(NodeAction.OLD_DISK, SECOND, 0);
        cluster.runFor(2 * SECOND);

        for (int round = 0; round < 100; round++) {
            for (int nodeId : List.of(0, 2)) {
                assertNoStaleRead(nodeId, token, written);
                assertNoStaleRead(
                        nodeId, token.uniteWith(cluster.getDiagnostics(nodeId).frontier()), written);
            }
            cluster.runFor(SECOND / 5);
        }
        cluster.awaitConvergence();
        assertThat(writer.getValue(KEY).version()).isEqualTo(written);
    }

    private Context handOffInPartition() {
        cluster.injectFault(LinkAction.dropMessages(Scope.ofNodes(0, 3, 4, 5), Direction.BOTH), PARTITION_MICROS, 1, 2);
        writer.moveToSite(0);
        for (int round = 0; round < 3; round++) {
            cluster.runFor(2 * SECOND);
            writer.getValue(KEY);
        }
        return writer.checked.getState().getContext();
    }

    /** Drops those from nodes 1 and 2. */
    private void dropInboundMessages(Class<?> type, long durationMicros, int nodeId) {
        cluster.injectFault(
                LinkAction.dropMessages(Scope.ofNodes(1, 2), Direction.INBOUND).restrictToType(type),
                durationMicros,
                nodeId);
    }

    private void assertNoStaleRead(int nodeId, Context token, Version expected) {
        if (cluster.sendGet(nodeId, KEY, token, Request.ReadMode.LATEST) instanceof Reply.Value value) {
            assertThat(value.version()).as("the version at nodeId=%d", nodeId).isEqualTo(expected);
        }
    }
}
