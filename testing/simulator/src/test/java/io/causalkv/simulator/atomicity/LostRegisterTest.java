package io.causalkv.simulator.atomicity;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static io.causalkv.simulator.support.TransactionCluster.KEY;
import static io.causalkv.simulator.support.TransactionCluster.encodeText;
import static io.causalkv.simulator.support.TransactionCluster.toOutcome;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Expiration;
import io.causalkv.core.Key;
import io.causalkv.core.WriteItem;
import io.causalkv.core.context.Context;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.transaction.Receipt;
import io.causalkv.core.transaction.Step;
import io.causalkv.core.transaction.Transaction;
import io.causalkv.core.wire.AttemptBounds;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.protocol.message.ConsensusMessage;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.model.Watermarks;
import io.causalkv.simulator.host.MessageFilter;
import io.causalkv.simulator.host.SimulatedNode;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.scenario.SimulatedOperator;
import io.causalkv.simulator.support.ScriptedCluster;
import io.causalkv.simulator.support.TransactionCluster;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * C8: two members lose their disks in turn, while the third still has a decision that a later leader has dropped. The stock is 5, the
 * dropped decision is one purchase, and the later leader applies another.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Background requests are judged by their effects.
class LostRegisterTest {
    private static final Key DROPPED_RECEIPT_KEY = TransactionCluster.createItemKey(0);
    private static final Key APPLIED_RECEIPT_KEY = TransactionCluster.createItemKey(1);

    @ParameterizedTest
    @CsvSource({"5, OLD_DISK", "5, WIPE", "6, OLD_DISK", "6, WIPE"})
    void keepsADecisionDroppedIfTheFirstMemberHasCopiedTheRegister(int featureLevel, NodeAction action) {
        TransactionCluster cluster = loseTwoDisks(featureLevel, action, true);

        assertThat(cluster.getLatest(1, KEY)).isEqualTo("4");
        assertThat(cluster.getLatest(1, APPLIED_RECEIPT_KEY)).isNotNull();
        assertThat(cluster.getLatest(1, DROPPED_RECEIPT_KEY)).isNull();
    }

    @ParameterizedTest
    @CsvSource({"5, OLD_DISK", "5, WIPE", "6, OLD_DISK", "6, WIPE"})
    void reportsALossIfTheFirstMemberHasOnlyItsRows(int featureLevel, NodeAction action) {
        TransactionCluster cluster = loseTwoDisks(featureLevel, action, false);

        assertThat(cluster.sendTransaction(1, Transaction.of(new Step.Read(DROPPED_RECEIPT_KEY))))
                .isInstanceOf(Reply.Failure.class);

        var merge = new SimulatedOperator(cluster.nodes).startMerge(0, List.of(), (_, _) -> true);
        cluster.runUntil(merge::isDone, 30 * SECOND);
        assertThat(merge).isCompleted();
        cluster.runFor(8 * SECOND);
        assertThat(readInNewSession(cluster, KEY)).isEqualTo(encodeText("4"));
        assertThat(readInNewSession(cluster, APPLIED_RECEIPT_KEY)).isNotNull();
        assertThat(readInNewSession(cluster, DROPPED_RECEIPT_KEY)).isNull();
        assertThat(cluster.nodes.getNodes()).allMatch(SimulatedNode::hasRebuiltReplicas);
    }

    /** The answers require more of the wiped member's own stream than it has, as they do if a peer has closed a gap of that stream. */
    @Test
    void resumesTheStreamOfAWipedMemberBeforeItReachesThePeersWatermarks() {
        var cluster = TransactionCluster.startWithLeader(ProtocolConfig.DEFAULT);
        long position = cluster.nodes.getClusterTimeMicros() + SECOND;
        cluster.nodes.setFilter(new MessageFilter() {
            @Override
            public PeerMessage filterPeerMessage(int senderId, int receiverId, PeerMessage message) {
                return message instanceof PeerMessage.Consensus consensus
                                && consensus.body() instanceof ConsensusMessage.CopyReply reply
                        ? new PeerMessage.Consensus(
                                consensus.shard(),
                                new ConsensusMessage.CopyReply(
                                        reply.copyId(),
                                        reply.register(),
                                        List.of(new Watermarks(2, position, position))))
                        : message;
            }
        });

        replaceDisk(cluster, NodeAction.WIPE, 2);

        assertThat(cluster.nodes.getNode(2).hasRebuiltReplicas()).isTrue();
        assertThat(cluster.nodes.getNode(2).getProtocol().getInspector().isVoter(KEY))
                .isTrue();
    }

    private static byte @Nullable [] readInNewSession(TransactionCluster cluster, Key key) {
        var request = new Request.Transact(
                0,
                Transaction.of(new Step.Read(key)),
                Context.EMPTY,
                cluster.nodes.getClusterTimeMicros(),
                AttemptBounds.NONE);
        WriteItem item =
                toOutcome(cluster.sendRequest(1, request)).getLastResult().findItem();
        return item == null ? null : item.value();
    }

    /** If {@code allowsFirstCopy} is false, no member can copy the register of the stale one until both have lost their disks. */
    private static TransactionCluster loseTwoDisks(int featureLevel, NodeAction action, boolean allowsFirstCopy) {
        ClusterMap map = ScriptedCluster.MAP;
        var cluster = new TransactionCluster(
                map.withProperties(map.getProperties().withFeatureLevel(featureLevel)), ProtocolConfig.DEFAULT);
        cluster.sendWrite(0, cluster.createWrite(KEY, "5"));
        assertThat(cluster.getLatest(0, KEY)).isEqualTo("5");
        cluster.runFor(SECOND);
        cluster.injectFault(NodeAction.COPY_DISK, 1, 0, 1, 2);

        int staleId = featureLevel == 5 ? dropDecisionOfIsolatedLeader(cluster) : dropDecisionWithLostVote(cluster);
        assertThat(cluster.runTransaction(1, createPurchase(APPLIED_RECEIPT_KEY))
                        .getLastResult()
                        .number())
                .isEqualTo(4);
        assertThat(cluster.getLatest(1, DROPPED_RECEIPT_KEY)).isNull();

        cluster.setDropFilter((senderId, receiverId, message) -> (senderId == staleId || receiverId == staleId)
                && message instanceof PeerMessage.Consensus consensus
                && !(allowsFirstCopy && isCopyMessage(consensus.body())));
        cluster.runFor(2 * SECOND);
        int firstId = 2 - staleId;
        replaceDisk(cluster, action, firstId);
        // Until its copy is complete, the first member has the answer of node 1 only in memory.
        cluster.injectFault(NodeAction.KILL, 100 * MILLISECOND, firstId);
        replaceDisk(cluster, action, 1);
        cluster.setDropFilter((_, _, _) -> false);
        cluster.runFor(8 * SECOND);
        return cluster;
    }

    /** Returns the id of the stale member. At feature level 5, a new leader drops only a decision that its quorum lacks. */
    private static int dropDecisionOfIsolatedLeader(TransactionCluster cluster) {
        cluster.setDropFilter((senderId, receiverId, _) -> senderId == 0 || receiverId == 0);
        cluster.startTransaction(0, createPurchase(DROPPED_RECEIPT_KEY));
        cluster.runFor(4 * SECOND);
        return 0;
    }

    /** Returns the id of the stale member, whose clean vote the leader never gets. */
    private static int dropDecisionWithLostVote(TransactionCluster cluster) {
        cluster.setDropFilter((_, receiverId, message) -> receiverId != 2 && message instanceof PeerMessage.Consensus);
        cluster.startTransaction(0, createPurchase(DROPPED_RECEIPT_KEY));
        cluster.runFor(100 * MILLISECOND);
        cluster.setDropFilter((senderId, receiverId, message) ->
                (senderId == 2 || receiverId == 2) && message instanceof PeerMessage.Consensus);
        cluster.injectFault(NodeAction.KILL, 100 * MILLISECOND, 0);
        cluster.runFor(4 * SECOND);
        return 2;
    }

    private static void replaceDisk(TransactionCluster cluster, NodeAction action, int nodeId) {
        // The fault injector would spare a disk while another member recovers.
        SimulatedNode node = cluster.nodes.getNode(nodeId);
        node.killNode();
        if (action == NodeAction.WIPE) {
            node.wipeDisk();
        } else {
            node.restoreBackup();
        }
        cluster.runFor(100 * MILLISECOND);
        node.startNode();
        cluster.runFor(8 * SECOND);
    }

    private static boolean isCopyMessage(ConsensusMessage message) {
        return message instanceof ConsensusMessage.CopyRequest || message instanceof ConsensusMessage.CopyReply;
    }

    private static Transaction createPurchase(Key receiptKey) {
        return Transaction.of(new Step.Add(KEY, -1, 0)).withReceipt(new Receipt(receiptKey, Expiration.NEVER));
    }
}
