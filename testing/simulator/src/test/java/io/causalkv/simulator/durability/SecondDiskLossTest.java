package io.causalkv.simulator.durability;

import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.simulator.host.MessageFilter;
import io.causalkv.simulator.host.SimulatedNode;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 0 loses its disk, and node 1 does before node 0 has copied a row. Node 2 has the third replica of shard 0. */
class SecondDiskLossTest {
    private static final Key KEY = ScriptedCluster.getKeys(0).getFirst();

    private final ScriptedCluster cluster = ScriptedCluster.startCluster();
    private final ScriptedCluster.Session writer = cluster.openSession(0);
    private Version expected;
    private boolean dropsRowRequests = true;
    private boolean dropsTransfersToNode2;

    @BeforeEach
    void writeKey() {
        expected = writer.putValue(KEY);
        cluster.awaitConvergence();
        cluster.getCluster().setFilter(new MessageFilter() {
            @Override
            public PeerMessage filterPeerMessage(int senderId, int receiverId, PeerMessage message) {
                boolean isDropped = (dropsRowRequests && message instanceof PeerMessage.RangeRequest)
                        || (dropsTransfersToNode2
                                && receiverId == 2
                                && (message instanceof PeerMessage.TransferChunk
                                        || (senderId == 0 && message instanceof PeerMessage.Append)));
                return isDropped ? null : message;
            }
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsServingFromTheThirdReplica(boolean restartsFirstNode) {
        restartNode(0, SimulatedNode::wipeDisk);
        if (restartsFirstNode) {
            restartNode(0, SimulatedNode::clearMemory);
        }
        restartNode(1, SimulatedNode::wipeDisk);

        assertThat(cluster.getNode(0).findRow(KEY)).isNull();
        assertThat(writer.getValue(KEY).version()).isEqualTo(expected);
        writer.putValue(ScriptedCluster.getKeys(0).getLast());
        assertRecovers();
        assertThat(cluster.getCount("event.copies_missing")).isZero();
    }

    @Test
    void refusesTheShardIfTheThirdReplicaLacksAWriteOfTheFirstNode() {
        dropsTransfersToNode2 = true;
        writer.putValue(KEY);
        cluster.runFor(5 * SECOND);
        restartNode(0, SimulatedNode::wipeDisk);
        restartNode(1, SimulatedNode::wipeDisk);

        assertRefusedAsLost();
    }

    /** Node 2 cannot tell this from a first node that has been down throughout, so that case is refused too. */
    @Test
    void refusesTheShardIfTheFirstNodeHasBeenSilentUntilTheSecondLoss() {
        cluster.cutLinks(42 * SECOND, 2, 0);
        cluster.runFor(37 * SECOND);
        cluster.cutLinks(5 * SECOND, 2, 1);
        cluster.runFor(2 * SECOND);
        writer.putValue(KEY);
        cluster.getNode(0).killNode();
        restartNode(1, SimulatedNode::wipeDisk);
        cluster.getNode(0).wipeDisk();
        cluster.getNode(0).startNode();
        cluster.runFor(10 * SECOND);

        assertRefusedAsLost();
    }

    @Test
    void isExpectedToFailToKeepServingIfTheFirstNodeHasNotResumedItsStream() {
        cluster.getNode(0).killNode();
        cluster.getNode(0).wipeDisk();
        cluster.getNode(0).startNode();
        restartNode(1, SimulatedNode::wipeDisk);

        assertThat(cluster.getNode(2).findRow(KEY).version()).isEqualTo(expected);
        assertRefusedAsLost();
    }

    @Test
    void trustsTheOriginalVolumeUntilTheRowsAreCopied() {
        restartNode(0, SimulatedNode::unmountVolume);
        restartNode(1, SimulatedNode::wipeDisk);
        restartNode(0, SimulatedNode::remountVolume);

        assertThat(cluster.getCount("event.rollback_detected")).isZero();
        assertThat(cluster.getNode(0).findRow(KEY).version()).isEqualTo(expected);
    }

    @Test
    void refusesTheShardAfterAThirdLoss() {
        List.of(0, 1, 2).forEach(nodeId -> restartNode(nodeId, SimulatedNode::wipeDisk));
        dropsRowRequests = false;
        cluster.runFor(20 * SECOND);

        assertRefusedAsLost();
    }

    private void restartNode(int nodeId, Consumer<SimulatedNode> change) {
        SimulatedNode node = cluster.getNode(nodeId);
        node.killNode();
        change.accept(node);
        node.startNode();
        cluster.runFor(10 * SECOND);
    }

    private void assertRecovers() {
        dropsRowRequests = false;
        cluster.awaitConvergence();
        assertThat(writer.getValue(KEY).version()).isEqualTo(expected);
    }

    private void assertRefusedAsLost() {
        assertThat(cluster.getCount("event.copies_missing")).isPositive();
        for (int nodeId = 0; nodeId < 3; nodeId++) {
            assertThat(cluster.sendGet(nodeId, KEY, Context.EMPTY, Request.ReadMode.LATEST))
                    .isInstanceOf(Reply.Failure.class);
        }
    }
}
