package io.causalkv.simulator;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.message.Row;
import io.causalkv.simulator.host.MessageFilter;
import io.causalkv.simulator.scenario.Fault.Direction;
import io.causalkv.simulator.scenario.Fault.LinkAction;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.scenario.Scope;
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
