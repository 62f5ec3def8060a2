package io.causalkv.simulator.atomicity;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static io.causalkv.simulator.support.TransactionCluster.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Expiration;
import io.causalkv.core.Key;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.transaction.Receipt;
import io.causalkv.core.transaction.Step;
import io.causalkv.core.transaction.Transaction;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.protocol.message.ConsensusMessage;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.support.ScriptedCluster;
import io.causalkv.simulator.support.TransactionCluster;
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

    /** A known bug: both purchases have a receipt, but the stock has only one decrement. */
    @ParameterizedTest
    @CsvSource({"5, OLD_DISK", "5, WIPE", "6, OLD_DISK", "6, WIPE"})
    void isExpectedToFailToKeepADecisionDroppedIfTheFirstMemberHasOnlyItsRows(int featureLevel, NodeAction action) {
        TransactionCluster cluster = loseTwoDisks(featureLevel, action, false);

        assertThat(cluster.getLatest(1, KEY)).isEqualTo("4");
        assertThat(cluster.getLatest(1, APPLIED_RECEIPT_KEY)).isNotNull();
        assertThat(cluster.getLatest(1, DROPPED_RECEIPT_KEY)).isNotNull();
    }

    /** If {@code allowsFirstCopy} is false, no member can copy the register of the stale one until both have their rows again. */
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
        cluster.injectFault(action, 100 * MILLISECOND, nodeId);
        cluster.runFor(8 * SECOND);
        assertThat(cluster.nodes.getNode(nodeId).hasRebuiltReplicas()).isTrue();
    }

    private static boolean isCopyMessage(ConsensusMessage message) {
        return message instanceof ConsensusMessage.CopyRequest || message instanceof ConsensusMessage.CopyReply;
    }

    private static Transaction createPurchase(Key receiptKey) {
        return Transaction.of(new Step.Add(KEY, -1, 0)).withReceipt(new Receipt(receiptKey, Expiration.NEVER));
    }
}
