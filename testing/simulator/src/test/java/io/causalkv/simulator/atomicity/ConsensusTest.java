package io.causalkv.simulator.atomicity;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static io.causalkv.simulator.support.TransactionCluster.KEY;
import static io.causalkv.simulator.support.TransactionCluster.assertRefusal;
import static io.causalkv.simulator.support.TransactionCluster.toOutcome;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.context.Context;
import io.causalkv.core.map.Shard;
import io.causalkv.core.transaction.Step;
import io.causalkv.core.transaction.Transaction;
import io.causalkv.core.wire.AttemptBounds;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.protocol.message.ConsensusMessage;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.model.Ballot;
import io.causalkv.protocol.transaction.TransactionCounter;
import io.causalkv.simulator.host.MessageFilter;
import io.causalkv.simulator.host.SimulatedNode;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.support.ScriptedCluster;
import io.causalkv.simulator.support.TransactionCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** One script for each rule of a shard's register, C1, C2, C4, C7 and C8, and for the choice of its leader. */
@SuppressWarnings("FutureReturnValueIgnored") // Background requests are judged by their effects.
class ConsensusTest {
    private static final Transaction INCREMENT = Transaction.of(new Step.Add(KEY, 1));
    private static final Transaction READ = Transaction.of(new Step.Read(KEY));

    private record Sent(int senderId, int receiverId, ConsensusMessage message) {}

    private final List<Sent> sentMessages = new ArrayList<>();
    private Predicate<Sent> isDropped = _ -> false;
    private TransactionCluster cluster = TransactionCluster.startWithLeader(ProtocolConfig.DEFAULT);

    @BeforeEach
    void filterConsensusMessages() {
        cluster.nodes.setFilter(new MessageFilter() {
            @Override
            public @Nullable PeerMessage filterPeerMessage(int senderId, int receiverId, PeerMessage message) {
                if (!(message instanceof PeerMessage.Consensus consensus)) {
                    return message;
                }
                var sent = new Sent(senderId, receiverId, consensus.body());
                sentMessages.add(sent);
                return isDropped.test(sent) ? null : message;
            }
        });
    }

    @Test
    void seesAPutThatOnlyTwoOfFiveMembersHave() {
        cluster = new TransactionCluster(
                ScriptedCluster.createMap(List.of(List.of(0, 1, 2, 3, 4), List.of(1, 4, 5))), ProtocolConfig.DEFAULT);
        filterConsensusMessages();
        cluster.getLatest(0, KEY);
        isDropped = sent -> sent.senderId >= 3;
        for (int nodeId = 0; nodeId < 3; nodeId++) {
            cluster.dropMessages(600 * MILLISECOND, nodeId, PeerMessage.Append.class);
        }
        cluster.sendWrite(3, cluster.createWrite(KEY, "5"));

        CompletableFuture<Reply> reply = cluster.startTransaction(0, INCREMENT);
        cluster.runFor(600 * MILLISECOND);
        isDropped = _ -> false;

        assertThat(awaitNumber(reply)).isEqualTo(6);
    }

    @Test
    void answersOnlyUnderAnIdenticalShard() {
        Shard shard = cluster.nodes.getShard(KEY);
        var smaller = new Shard(
                shard.id(), Shard.NO_PARENT, shard.rangeEpoch(), shard.members().subList(0, 2));
        var prepare = new ConsensusMessage.Prepare(new Ballot(cluster.nodes.getClusterTimeMicros(), 0));

        deliverMessage(0, 1, smaller, prepare);
        cluster.runFor(100 * MILLISECOND);
        assertThat(listMessages(1, ConsensusMessage.Promise.class)).isEmpty();

        deliverMessage(0, 1, shard, prepare);
        cluster.runFor(100 * MILLISECOND);
        assertThat(listMessages(1, ConsensusMessage.Promise.class)).hasSize(1);
    }

    @Test
    void leadsOnlyWithTheCommitsOfAQuorum() {
        cluster.dropMessages(900 * MILLISECOND, 2, PeerMessage.Append.class, PeerMessage.TransferChunk.class);
        cluster.runTransaction(0, INCREMENT);
        cluster.runFor(400 * MILLISECOND);
        isDropped = sent -> sent.message instanceof ConsensusMessage.HandoverRequest;

        startElection(2);
        cluster.runFor(300 * MILLISECOND);

        assertThat(listMessages(1, ConsensusMessage.Promise.class)).isNotEmpty();
        assertThat(listMessages(2, ConsensusMessage.Accept.class)).isEmpty();
        cluster.runUntil(() -> !listMessages(2, ConsensusMessage.Accept.class).isEmpty(), 5 * SECOND);
    }

    @Test
    void publishesADecisionThatOnlyAnotherVoterHasAfterItIsChosenAgain() {
        isDropped = sent -> sent.receiverId != 2;
        cluster.startTransaction(0, INCREMENT);
        cluster.runFor(100 * MILLISECOND);
        cluster.injectFault(NodeAction.KILL, 60 * SECOND, 0);
        isDropped = sent -> sent.message instanceof ConsensusMessage.Vote;

        startElection(1);
        cluster.runFor(500 * MILLISECOND);

        assertThat(listMessages(1, ConsensusMessage.Accept.class)).isNotEmpty();
        assertThat(cluster.listResults(1)).isEmpty();
        isDropped = _ -> false;
        assertThat(awaitNumber(cluster.startTransaction(1, INCREMENT))).isEqualTo(2);
    }

    @Test
    void answersNoReadAfterAnUnnoticedChangeOfTheLeader() {
        cluster.runTransaction(0, INCREMENT);
        cluster.runFor(SECOND);
        cluster.dropMessages(800 * MILLISECOND, 0, PeerMessage.Append.class, PeerMessage.Status.class);
        isDropped = sent -> sent.receiverId == 0 && !(sent.message instanceof ConsensusMessage.Vote);
        startElection(1);
        cluster.runFor(100 * MILLISECOND);
        assertThat(awaitNumber(cluster.startTransaction(1, INCREMENT))).isEqualTo(2);

        assertRefusal(cluster.sendTransaction(0, READ), ErrorCode.RECOVERING);
    }

    @Test
    void logsItsOwnPromiseAndVoteBeforeItRequestsOthers() {
        cluster.injectFault(NodeAction.DISK_STALL, 300 * MILLISECOND, 0, 1);

        cluster.startTransaction(0, INCREMENT);
        startElection(1);
        cluster.runFor(250 * MILLISECOND);

        assertThat(sentMessages).isEmpty();
        cluster.runFor(SECOND);
        assertThat(listMessages(1, ConsensusMessage.Prepare.class)).isNotEmpty();
    }

    @Test
    void keepsADecisionOpenUntilAQuorumReportsItsCommit() {
        cluster.dropMessages(700 * MILLISECOND, 0, PeerMessage.Status.class);
        cluster.runTransaction(0, INCREMENT);

        cluster.runFor(500 * MILLISECOND);

        assertThat(hasOpenDecision(2)).isTrue();
        cluster.runUntil(() -> !hasOpenDecision(2), 2 * SECOND);
    }

    @ParameterizedTest
    @EnumSource(names = {"WIPE", "POWER_LOSS"})
    void votesOnlyAfterCopyingTheRegistersOfAllOthers(NodeAction action) {
        isDropped = sent -> sent.senderId == 0 && sent.message instanceof ConsensusMessage.CopyReply;
        cluster.injectFault(action, 100 * MILLISECOND, 2);
        cluster.runFor(8 * SECOND);

        cluster.runTransaction(0, INCREMENT);
        assertThat(listMessages(2, ConsensusMessage.Vote.class)).isEmpty();

        isDropped = _ -> false;
        cluster.runFor(2 * SECOND);
        cluster.runTransaction(0, INCREMENT);
        assertThat(listMessages(2, ConsensusMessage.Vote.class)).isNotEmpty();
    }

    @Test
    void keepsItsPromiseAcrossAWipe() {
        cluster.injectFault(NodeAction.WIPE, 100 * MILLISECOND, 2);
        cluster.runFor(8 * SECOND);
        var oldBallot = new Ballot(1, 1);

        deliverMessage(1, 2, cluster.nodes.getShard(KEY), new ConsensusMessage.Prepare(oldBallot));
        cluster.runFor(100 * MILLISECOND);

        assertThat(listMessages(2, ConsensusMessage.Promise.class))
                .singleElement()
                .matches(promise -> promise.register().promised().isAbove(oldBallot));
    }

    @Test
    void copiesNoRegisterFromAMemberWithoutItsVolume() {
        cluster.runTransaction(0, INCREMENT);
        cluster.runFor(SECOND);
        cluster.nodes.getNode(0).killNode();
        cluster.runFor(3 * SECOND);
        assertThat(awaitNumber(cluster.startTransaction(1, INCREMENT))).isEqualTo(2);
        cluster.runFor(SECOND);
        List<SimulatedNode> unmounted = List.of(cluster.nodes.getNode(1), cluster.nodes.getNode(2));
        unmounted.forEach(SimulatedNode::killNode);
        unmounted.forEach(SimulatedNode::unmountVolume);
        cluster.nodes.getReplicas(KEY).forEach(SimulatedNode::startNode);
        cluster.runFor(5 * SECOND);

        // Node 0 lacks the second increment, and could form a quorum with node 1, which has copied from it.
        isDropped = sent -> sent.senderId == 2;
        cluster.dropMessages(3 * SECOND, 0, PeerMessage.TransferChunk.class);
        unmounted.getLast().killNode();
        unmounted.getLast().remountVolume();
        unmounted.getLast().startNode();
        cluster.runFor(SECOND);
        startElection(0);
        cluster.runFor(SECOND);

        assertThat(listMessages(1, ConsensusMessage.Promise.class)).isEmpty();
        isDropped = _ -> false;
        cluster.runFor(15 * SECOND);
        assertThat(cluster.getLatest(0, KEY)).isEqualTo("2");
    }

    @Test
    void returnsTheLeadershipToTheHomeWithoutAnIndeterminateTransaction() {
        cluster.injectFault(NodeAction.KILL, 4 * SECOND, 0);
        cluster.runFor(3 * SECOND);
        sentMessages.clear();

        var replies = new ArrayList<CompletableFuture<Reply>>();
        for (int index = 0; index < 600; index++) {
            replies.add(cluster.startTransaction(index < 400 ? 1 + index % 2 : index % 3, INCREMENT));
            cluster.runFor(10 * MILLISECOND);
        }

        var numbers = new ArrayList<Long>();
        for (CompletableFuture<Reply> reply : replies) {
            if (cluster.awaitReply(reply) instanceof Reply.Failure failure) {
                assertRefusal(failure, ErrorCode.RECOVERING);
            } else {
                numbers.add(awaitNumber(reply));
            }
        }
        assertThat(numbers)
                .hasSizeGreaterThan(550)
                .containsExactlyInAnyOrderElementsOf(
                        LongStream.rangeClosed(1, numbers.size()).boxed().toList());
        assertThat(listMessages(0, ConsensusMessage.Prepare.class)).hasSize(2);
        assertThat(listMessages(1, ConsensusMessage.Prepare.class)).hasSize(2);
    }

    @Test
    void keepsAWorkingLeaderThatAnotherMemberDoesNotHear() {
        cluster.runTransaction(0, INCREMENT);

        deliverMessage(2, 1, cluster.nodes.getShard(KEY), new ConsensusMessage.LeaderRequest());
        cluster.runFor(100 * MILLISECOND);

        assertThat(listMessages(1, ConsensusMessage.Prepare.class)).isEmpty();
    }

    @Test
    void acceptsAHandoverJustAfterItWasDeposed() {
        startElection(1);
        cluster.runUntil(
                () -> !listMessages(1, ConsensusMessage.LeaderRequest.class).isEmpty(), SECOND);
        cluster.runFor(50 * MILLISECOND);

        assertThat(listMessages(0, ConsensusMessage.Prepare.class)).isNotEmpty();
    }

    @Test
    void prefersAnotherLeaderIfTheHomeCannotCloseAGap() {
        cluster.startRequest(1, cluster.createWrite(KEY, "5"));
        cluster.runFor(10 * MILLISECOND);
        cluster.injectFault(NodeAction.KILL, 100 * MILLISECOND, 1);
        cluster.setDropFilter((senderId, receiverId, _) -> senderId == 1 && receiverId == 0 && hasGap(0));
        cluster.runUntil(() -> hasGap(2), 5 * SECOND);
        cluster.runUntil(() -> !hasGap(2), 5 * SECOND);
        cluster.nodes.getNode(1).killNode();
        cluster.runFor(3 * SECOND);
        startElection(2);
        cluster.runFor(3 * SECOND);

        assertThat(hasGap(0)).isTrue();
        assertThat(awaitNumber(cluster.startTransaction(0, INCREMENT))).isEqualTo(6);
    }

    @Test
    void refusesDefinitelyOnceItsDecisionIsReplaced() {
        cluster.startRequest(1, cluster.createWrite(KEY, "5"));
        cluster.runFor(5 * MILLISECOND);
        var bounds = new AttemptBounds(0, cluster.nodes.getClusterTimeMicros() + 30 * MILLISECOND, 0);

        Reply reply = cluster.sendRequest(0, new Request.Transact(0, INCREMENT, Context.EMPTY, Long.MAX_VALUE, bounds));

        assertRefusal(reply, ErrorCode.DEADLINE_PASSED);
        assertThat(cluster.getCount(0, TransactionCounter.REEVALUATED)).isOne();
        cluster.assertValueEverywhere(KEY, "5");
    }

    /** Makes {@code nodeId} a candidate. The request comes from the leader, node 0, unless that is the candidate. */
    private void startElection(int nodeId) {
        deliverMessage(nodeId == 0 ? 1 : 0, nodeId, cluster.nodes.getShard(KEY), new ConsensusMessage.LeaderRequest());
    }

    private void deliverMessage(int senderId, int receiverId, Shard shard, ConsensusMessage message) {
        cluster.nodes
                .getNode(receiverId)
                .runAction(protocol -> protocol.handleMessage(senderId, new PeerMessage.Consensus(shard, message)));
    }

    private <T> List<T> listMessages(int senderId, Class<T> type) {
        return sentMessages.stream()
                .filter(sent -> sent.senderId == senderId && type.isInstance(sent.message))
                .map(sent -> type.cast(sent.message))
                .toList();
    }

    private long awaitNumber(CompletableFuture<Reply> reply) {
        return toOutcome(cluster.awaitReply(reply)).getLastResult().number();
    }

    private boolean hasGap(int nodeId) {
        return cluster.nodes.getNode(nodeId).getProtocol().getDiagnostics().replicas().stream()
                .flatMap(replica -> replica.status().streams().stream())
                .anyMatch(stream -> !stream.gaps().isEmpty());
    }

    private boolean hasOpenDecision(int nodeId) {
        return cluster.nodes.getNode(nodeId).getProtocol().getDiagnostics().replicas().stream()
                .anyMatch(replica -> replica.status().getReadPosition() != Long.MAX_VALUE);
    }
}
