package io.causalkv.simulator.convergence;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request.ReadMode;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.model.Row;
import io.causalkv.protocol.model.SettledRows;
import io.causalkv.simulator.host.MessageFilter;
import io.causalkv.simulator.scenario.Fault.Direction;
import io.causalkv.simulator.scenario.Fault.LinkAction;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.scenario.Scope;
import io.causalkv.simulator.support.ScriptedCluster;
import io.causalkv.simulator.support.ScriptedCluster.Session;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rules that make purging tombstones safe. Random seeds rarely reach the states that need them. */
class PurgeTest {
    private static final Key KEY = ScriptedCluster.getKeys(0).getFirst();
    private static final Key OTHER_KEY = ScriptedCluster.getKeys(0).getLast();

    private final ScriptedCluster cluster =
            ScriptedCluster.startCluster(ScriptedCluster.MAP, ScriptedCluster.createConfig(SECOND, 1 << 16, 4));
    private final Session writer = cluster.openSession(0);

    @Test
    void makesAReaderOfAnAbsentKeyDependOnItsPurgedDelete() {
        writer.putValue(KEY);
        cluster.awaitConvergence();
        cluster.getNode(2).takeBackup();
        writer.deleteValue(KEY);
        waitUntilPurged();
        var absence = (Reply.Value) cluster.sendGet(0, KEY, Context.EMPTY, ReadMode.LATEST);
        // With no peer to reveal the rollback, node 2 answers every context that its old disk covers.
        cluster.cutLinks(60 * SECOND, 2, 0, 1, 3, 4, 5);
        cluster.runFor(100 * MILLISECOND); // Delivers the statuses in flight.
        cluster.injectFault(NodeAction.OLD_DISK, MILLISECOND, 2);
        cluster.runFor(5 * SECOND);

        assertThat(absence.version()).isNull();
        assertThat(cluster.sendGet(2, KEY, Context.EMPTY, ReadMode.LATEST))
                .isInstanceOfSatisfying(
                        Reply.Value.class, old -> assertThat(old.value()).isNotNull());
        assertThat(cluster.sendGet(2, KEY, absence.context(), ReadMode.LATEST)).isInstanceOf(Reply.Failure.class);
    }

    @Test
    void keepsATombstoneUntilAReplicaThatIsLeftOutHasIt() {
        writer.putValue(KEY);
        cluster.awaitConvergence();
        // The stream of node 2 goes on, so only its status shows the others that it lacks the delete.
        cluster.injectFault(LinkAction.dropMessages(Scope.EVERYTHING, Direction.INBOUND), 60 * SECOND, 2);
        Version version = writer.deleteValue(KEY);

        cluster.runFor(59 * SECOND);

        assertThat(cluster.getNode(0).findRow(KEY)).extracting(Row::version).isEqualTo(version);
        waitUntilPurged();
        assertThat(cluster.getCount("event.ranges_restored")).isZero();
    }

    @Test
    void ignoresATransferredRowThatAPurgedTombstoneHadDeleted() {
        writer.putValue(KEY);
        cluster.awaitConvergence();
        Row deletedRow = Objects.requireNonNull(cluster.getNode(0).findRow(KEY));
        writer.deleteValue(KEY);
        waitUntilPurged();
        // A source that has been rolled back, or is still being rebuilt, can hold such a row.
        cluster.getCluster().setFilter(new MessageFilter() {
            @Override
            public PeerMessage filterPeerMessage(int senderId, int receiverId, PeerMessage message) {
                return message instanceof PeerMessage.TransferChunk chunk ? addRow(chunk, deletedRow) : message;
            }
        });

        cluster.cutLinks(5 * SECOND, 2, 0, 1, 3, 4, 5);
        writer.putValue(OTHER_KEY);
        cluster.runUntil(() -> cluster.getNode(2).findRow(OTHER_KEY) != null, 20 * SECOND);

        assertThat(cluster.getNode(2).findRow(KEY)).isNull();
    }

    /** Node 1 copies the deleted row from the image of node 0. At first only one of them reaches node 2, which is intact. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void keepsAKeyDeletedThatAWipedReplicaHasCopiedFromAnImage(int cutNodeId) {
        writer.putValue(KEY);
        cluster.awaitConvergence();
        // No frontier of the other nodes exposes the image.
        cluster.injectFault(LinkAction.dropMessages(Scope.ofNodes(3, 4, 5), Direction.BOTH), 25 * SECOND, 0, 1, 2);
        cluster.runFor(4 * SECOND);
        cluster.getNode(0).takeBackup();
        writer.deleteValue(KEY);
        cluster.runFor(20 * SECOND);
        assertThat(cluster.getNode(2).findRow(KEY)).isNull();
        cluster.injectFault(NodeAction.KILL, 12 * SECOND, 2);
        cluster.injectFault(NodeAction.KILL, 2 * SECOND, 0, 1);
        cluster.getNode(0).restoreBackup();
        cluster.getNode(1).wipeDisk();
        cluster.runFor(11 * SECOND);
        assertThat(cluster.getCount("event.gap_opened")).isOne();
        assertThat(cluster.getNode(1).findRow(KEY)).isNotNull();
        cluster.cutLinks(10 * SECOND, cutNodeId, 2);

        cluster.runFor(20 * SECOND);

        for (int nodeId = 0; nodeId < 3; nodeId++) {
            assertThat(cluster.getNode(nodeId).findRow(KEY))
                    .as("the row of nodeId=%d", nodeId)
                    .isNull();
        }
        assertThat(cluster.getCount("event.divergence_repaired")).isZero();
        cluster.awaitConvergence();
    }

    private void waitUntilPurged() {
        cluster.runFor(2 * SECOND);
        cluster.runUntil(
                () -> Stream.of(0, 1, 2)
                        .allMatch(nodeId -> cluster.getNode(nodeId).findRow(KEY) == null),
                120 * SECOND);
    }

    private static PeerMessage addRow(PeerMessage.TransferChunk chunk, Row row) {
        SettledRows settled = chunk.settled();
        if (settled == null) {
            return chunk;
        }
        List<Row> rows = Stream.concat(settled.rows().stream(), Stream.of(row)).toList();
        return new PeerMessage.TransferChunk(
                chunk.shardId(),
                chunk.rangeEpoch(),
                chunk.transferId(),
                chunk.sequence(),
                chunk.offer(),
                new SettledRows(settled.frontier(), settled.bounds(), rows),
                chunk.entries(),
                chunk.omitted(),
                chunk.end());
    }
}
