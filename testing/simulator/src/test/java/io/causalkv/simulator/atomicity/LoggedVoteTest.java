package io.causalkv.simulator.atomicity;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static io.causalkv.simulator.support.TransactionCluster.KEY;
import static io.causalkv.simulator.support.TransactionCluster.toOutcome;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Expiration;
import io.causalkv.core.Key;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.transaction.Receipt;
import io.causalkv.core.transaction.Step;
import io.causalkv.core.transaction.Transaction;
import io.causalkv.core.wire.Reply;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.protocol.message.ConsensusMessage;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.model.Decision;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.support.ScriptedCluster;
import io.causalkv.simulator.support.TransactionCluster;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A change of the leader keeps every decision that may be published, and none that has missed an acknowledged write (C2 and C5). */
@SuppressWarnings("FutureReturnValueIgnored") // Background requests are judged by their effects.
class LoggedVoteTest {
    private static final Key RECEIPT_KEY = TransactionCluster.createItemKey(0);
    private static final Transaction PURCHASE =
            Transaction.of(new Step.Add(KEY, -1, 0)).withReceipt(new Receipt(RECEIPT_KEY, Expiration.NEVER));

    private final TransactionCluster cluster = TransactionCluster.startWithLeader(ProtocolConfig.DEFAULT);

    @BeforeEach
    void putStock() {
        cluster.sendWrite(0, cluster.createWrite(KEY, "5"));
        cluster.runFor(SECOND);
    }

    @Test
    void dropsADecisionThatBothVotersHaveReportedAPutFor() {
        cluster.setDropFilter((_, receiverId, _) -> receiverId == 0);
        cluster.sendWrite(1, cluster.createWrite(KEY, "0"));
        cluster.startTransaction(0, PURCHASE);
        cluster.runFor(100 * MILLISECOND);
        cluster.injectFault(NodeAction.KILL, 60 * SECOND, 0);
        cluster.runFor(3 * SECOND);

        assertThat(cluster.runTransaction(1, PURCHASE).isApplied()).isFalse();
    }

    @Test
    void dropsSuchADecisionAfterAChangeOfTheShard() {
        cluster.setDropFilter((_, receiverId, _) -> receiverId == 0);
        cluster.sendWrite(1, cluster.createWrite(KEY, "0"));
        cluster.startTransaction(0, PURCHASE);
        cluster.runFor(100 * MILLISECOND);
        ClusterMap split = ScriptedCluster.splitFirstShard(cluster.nodes.getMap());
        cluster.nodes.commitMap(split);
        cluster.nodes.getNode(0).runAction(protocol -> protocol.installMap(split));
        cluster.runFor(100 * MILLISECOND);
        cluster.setDropFilter((_, _, _) -> false);
        cluster.runFor(3 * SECOND);

        assertThat(cluster.runTransaction(0, PURCHASE).isApplied()).isFalse();
    }

    @Test
    void proposesNoDecisionThatHasMissedAnUndecidedPutOfTheLeader() {
        cluster.setDropFilter((_, receiverId, message) -> receiverId == 2 && message instanceof PeerMessage.Append);
        cluster.sendWrite(1, cluster.createWrite(KEY, "0"));
        cluster.setDropFilter(
                (_, receiverId, message) -> receiverId == 0 || !(message instanceof PeerMessage.Consensus));
        cluster.startTransaction(0, PURCHASE);
        cluster.runFor(100 * MILLISECOND);
        cluster.injectFault(NodeAction.KILL, 60 * SECOND, 0);
        cluster.setDropFilter((_, _, _) -> false);
        cluster.runFor(3 * SECOND);

        assertThat(cluster.runTransaction(1, PURCHASE).isApplied()).isFalse();
    }

    /** Only node 1 votes, and no peer learns that the entry has committed. */
    @ParameterizedTest
    @EnumSource(names = {"KILL", "WIPE"})
    void keepsAPublishedDecisionWithOneCleanVote(NodeAction action) {
        cluster.setDropFilter((_, receiverId, _) -> receiverId == 2);
        assertThat(cluster.runTransaction(0, PURCHASE).isApplied()).isTrue();
        cluster.injectFault(action, 4 * SECOND, 0);
        cluster.setDropFilter((senderId, _, _) -> senderId == 0);
        cluster.runFor(3 * SECOND);

        assertThat(cluster.getLatest(1, KEY)).isEqualTo("4");
    }

    @Test
    void logsTheVoteOfAMemberThatGetsTheDecisionWithTheWholeValue() {
        cluster.setDropFilter((_, _, message) -> message instanceof PeerMessage.Consensus);
        CompletableFuture<Reply> reply = cluster.startTransaction(0, PURCHASE);
        cluster.runFor(100 * MILLISECOND);
        cluster.setDropFilter((_, receiverId, message) -> receiverId == 2 && message instanceof PeerMessage.Consensus);
        assertThat(toOutcome(cluster.awaitReply(reply)).isApplied()).isTrue();
        cluster.injectFault(NodeAction.KILL, 60 * SECOND, 0);
        cluster.setDropFilter((senderId, _, _) -> senderId == 0);
        cluster.runFor(3 * SECOND);

        assertThat(cluster.getLatest(1, KEY)).isEqualTo("4");
    }

    @Test
    void answersARequestForACopyOnlyWithTheOutcomeOfItsOpenRounds() {
        var replies = new ArrayList<ConsensusMessage.CopyReply>();
        cluster.setDropFilter((_, _, message) -> message instanceof PeerMessage.Consensus consensus
                && consensus.body() instanceof ConsensusMessage.CopyReply reply
                && replies.add(reply));
        cluster.startTransaction(0, PURCHASE);
        cluster.runFor(10 * MILLISECOND);
        deliverMessage(1, 0, new ConsensusMessage.CopyRequest(1));
        cluster.runUntil(() -> !replies.isEmpty(), SECOND);

        assertThat(replies.getFirst().register().decisions()).singleElement().matches(Decision::isValidated);
    }

    /** The disk stalls make a tick of node 1 end while it logs the first round of its leadership. */
    @Test
    void answersARequestForACopyAfterAFirstRoundThatGetsNoVote() {
        var replies = new ArrayList<ConsensusMessage.CopyReply>();
        cluster.setDropFilter((senderId, receiverId, message) -> (receiverId == 1
                        && message instanceof PeerMessage.Consensus consensus
                        && !(consensus.body() instanceof ConsensusMessage.Promise))
                || (senderId == 1
                        && message instanceof PeerMessage.Consensus sent
                        && sent.body() instanceof ConsensusMessage.CopyReply reply
                        && replies.add(reply)));
        cluster.injectFault(NodeAction.DISK_STALL, 250 * MILLISECOND, 0, 2);
        deliverMessage(0, 1, new ConsensusMessage.LeaderRequest());
        cluster.runFor(10 * MILLISECOND);
        cluster.injectFault(NodeAction.DISK_STALL, 450 * MILLISECOND, 1);
        cluster.runFor(5 * SECOND);

        deliverMessage(2, 1, new ConsensusMessage.CopyRequest(1));
        cluster.runUntil(() -> !replies.isEmpty(), SECOND);
    }

    @Test
    void startsAnElectionBeforeItProposesAfterAnUnnoticedOne() {
        cluster.setDropFilter((senderId, receiverId, _) -> senderId == 0 || receiverId == 0);
        cluster.runFor(4 * SECOND);
        assertThat(cluster.runTransaction(1, Transaction.of(new Step.Add(KEY, 1)))
                        .isApplied())
                .isTrue();
        cluster.runFor(4 * SECOND);
        cluster.setDropFilter((_, _, _) -> false);
        cluster.runFor(10 * SECOND);

        assertThat(cluster.runTransaction(0, PURCHASE).getLastResult().number()).isEqualTo(5);
    }

    private void deliverMessage(int senderId, int receiverId, ConsensusMessage message) {
        var consensus = new PeerMessage.Consensus(cluster.nodes.getShard(KEY), message);
        cluster.nodes.getNode(receiverId).runAction(protocol -> protocol.handleMessage(senderId, consensus));
    }
}
