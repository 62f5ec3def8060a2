package io.causalkv.simulator.durability;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.model.HeldEntry;
import io.causalkv.protocol.model.Row;
import io.causalkv.simulator.host.MessageFilter;
import io.causalkv.simulator.scenario.Fault.Direction;
import io.causalkv.simulator.scenario.Fault.LinkAction;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.scenario.Scope;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Node 0 fails before its peers have the decision of its last write, which they resubmit after the maximum version age. */
class OldResubmissionTest {
    private static final Key KEY = ScriptedCluster.getKeys(0).getFirst();

    @Test
    void showsTheWriteOnceTheShardIsWritableAgain() {
        var cluster = ScriptedCluster.startCluster();
        cluster.injectFault(NodeAction.KILL, 40 * SECOND, 2);
        Request.Write write = cluster.createPut(KEY);
        assertThat(cluster.sendRequest(0, write)).isInstanceOf(Reply.Done.class);
        cluster.injectFault(NodeAction.KILL, 100 * SECOND, 0);

        cluster.runFor(44 * SECOND);

        assertThat(cluster.openSession(1).getValue(KEY).version()).isEqualTo(write.version());
        assertThat(cluster.openSession(2).getValue(KEY).version()).isEqualTo(write.version());
    }

    /** Node 1 fails during its resubmission, which is too old to be exempt, and precedes the original in stream order. */
    @Test
    void resubmitsTheOriginalBesideAnUndecidedLateResubmission() {
        var cluster = ScriptedCluster.startCluster(
                ScriptedCluster.createMap(List.of(List.of(1, 2, 3, 0), List.of(3, 4, 5))), ProtocolConfig.DEFAULT);
        cluster.injectFault(NodeAction.KILL, 40 * SECOND, 2);
        cluster.injectFault(NodeAction.PAUSE, 48 * SECOND, 3);
        Request.Write write = cluster.createPut(KEY);
        cluster.injectFault(LinkAction.dropMessages(Scope.ofNodes(2, 3), Direction.OUTBOUND), 100 * SECOND, 0);
        assertThat(cluster.sendRequest(0, write)).isInstanceOf(Reply.Done.class);
        cluster.injectFault(NodeAction.KILL, 100 * SECOND, 0);
        cluster.getCluster().setFilter(new MessageFilter() {
            @Override
            public @Nullable PeerMessage filterPeerMessage(int senderId, int receiverId, PeerMessage message) {
                return senderId == 2
                                && message instanceof PeerMessage.Append append
                                && !append.entries().isEmpty()
                        ? null
                        : message;
            }
        });
        cluster.runUntil(
                () -> cluster.getNode(2).isRunning()
                        && cluster.getNode(2).getProtocol().listUnsettled().stream()
                                .anyMatch(held -> held.origin() == 1),
                45 * SECOND);
        cluster.injectFault(NodeAction.KILL, 100 * SECOND, 1);
        cluster.runFor(3 * SECOND);
        cluster.getCluster().setFilter(MessageFilter.NONE);
        assertThat(cluster.getNode(2).getProtocol().listUnsettled()).hasSize(2).noneMatch(HeldEntry::committed);

        cluster.runFor(10 * SECOND);

        assertThat(cluster.openSession(2).getValue(KEY).version()).isEqualTo(write.version());
        assertThat(cluster.openSession(3).getValue(KEY).version()).isEqualTo(write.version());
    }

    @Test
    void resubmitsEachOfTwoKeysThatShareAVersion() {
        var cluster = ScriptedCluster.startCluster();
        var version = new Version(cluster.getCluster().getTrueTimeMicros(), 0);
        List<Key> keys = ScriptedCluster.getKeys(0).subList(0, 2);
        Request.Write first = cluster.createWrite(keys.getFirst(), false, version);
        cluster.getNode(0).runAction(protocol -> protocol.handleRequest(first, _ -> {}));
        assertThat(cluster.sendRequest(0, cluster.createWrite(keys.getLast(), false, version)))
                .isInstanceOf(Reply.Done.class);
        cluster.injectFault(NodeAction.KILL, 100 * SECOND, 0);

        cluster.runFor(3 * SECOND);

        assertThat(keys)
                .allMatch(key ->
                        version.equals(cluster.openSession(1).getValue(key).version()));
    }

    @Test
    void keepsANewerTombstoneUntilEveryReplicaHasSettledTheResubmission() {
        var cluster = ScriptedCluster.startCluster(
                ScriptedCluster.MAP, ScriptedCluster.createConfig(300 * MILLISECOND, 1 << 16, 4));
        Request.Write write = cluster.createPut(KEY);
        Request.Write delete =
                cluster.createWrite(KEY, true, new Version(write.version().timestamp() + 1, 0));
        assertThat(cluster.sendRequest(1, delete)).isInstanceOf(Reply.Done.class);
        assertThat(cluster.sendRequest(0, write)).isInstanceOf(Reply.Done.class);
        cluster.injectFault(LinkAction.dropMessages(Scope.EVERYTHING, Direction.OUTBOUND), 4 * SECOND, 0);
        // Node 0 follows the streams of its peers up to their resubmissions, which could still arrive.
        cluster.getCluster().setFilter(new MessageFilter() {
            @Override
            public @Nullable PeerMessage filterPeerMessage(int senderId, int receiverId, PeerMessage message) {
                boolean hasEntries = message instanceof PeerMessage.TransferChunk
                        || (message instanceof PeerMessage.Append append
                                && !append.entries().isEmpty());
                return receiverId == 0 && hasEntries ? null : message;
            }
        });

        cluster.runFor(60 * SECOND);
        assertThat(cluster.getNode(0).findRow(KEY)).extracting(Row::version).isEqualTo(delete.version());

        cluster.getCluster().setFilter(MessageFilter.NONE);
        cluster.runUntil(() -> cluster.getNode(0).findRow(KEY) == null, 120 * SECOND);
    }
}
