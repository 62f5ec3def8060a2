package io.causalkv.simulator.causality;

import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static io.causalkv.simulator.support.TransactionCluster.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.context.Context;
import io.causalkv.core.transaction.Step;
import io.causalkv.core.transaction.Transaction;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.simulator.scenario.Fault.Direction;
import io.causalkv.simulator.scenario.Fault.LinkAction;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.scenario.Scope;
import io.causalkv.simulator.support.ScriptedCluster;
import io.causalkv.simulator.support.TransactionCluster;
import java.util.HashMap;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Nodes 0 and 2 exclude node 1. A write then reaches only nodes 0 and 1, and node 0 returns to an image that has the exclusion, so it
 * must not skip node 1. Nodes 3 to 5 are only arbiters.
 */
class ExcludedPeerImageTest {
    private static final long EXCLUSION_MICROS = 7 * SECOND;
    private static final long SECOND_OUTAGE_MICROS = 20 * SECOND;

    private final TransactionCluster cluster = new TransactionCluster(
            ScriptedCluster.createMap(List.of(List.of(0, 1, 2))), TransactionCluster.SHORT_AGE_CONFIG);

    /** A second start must not find the id that the first has announced. */
    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void waitsForAPeerThatWasReadmittedInTheLostPeriod(int furtherRebootCount) {
        excludePeer();
        Context token = writeInPartition();

        restoreImage();
        for (int index = 0; index < furtherRebootCount; index++) {
            cluster.injectFault(NodeAction.POWER_LOSS, SECOND, 0);
            cluster.runFor(4 * SECOND);
        }

        assertRefusedUntilReturn(token);
    }

    @Test
    void ignoresADelayedRequestThatStoresTheExclusion() {
        var requestsByArbiterId = new HashMap<Integer, PeerMessage>();
        cluster.setDropFilter((senderId, receiverId, message) -> {
            if (senderId == 0 && message instanceof PeerMessage.ExclusionRequest request && request.nonce() != 0) {
                requestsByArbiterId.putIfAbsent(receiverId, request);
            }
            return false;
        });
        excludePeer();
        Context token = writeInPartition();

        // Node 1 is down, so node 5 is the only arbiter that refutes the image.
        PeerMessage delayed = requestsByArbiterId.get(5);
        for (int count = 0; count < 2; count++) {
            cluster.nodes.getNode(5).runAction(protocol -> protocol.handleMessage(0, delayed));
        }
        restoreImage();

        assertRefusedUntilReturn(token);
    }

    @Test
    void waitsIfTheArbiterThatHeardOfTheReadmissionHasRestarted() {
        excludePeer();
        Context token = writeInPartition();

        cluster.injectFault(NodeAction.KILL, SECOND, 5);
        restoreImage();

        assertRefusedUntilReturn(token);
    }

    @Test
    void readmitsNoPeerBeforeTwoArbitersHaveHeardOfIt() {
        excludePeer();
        cluster.setDropFilter((senderId, receiverId, message) ->
                senderId == 0 && receiverId != 1 && message instanceof PeerMessage.ExclusionRequest);
        separateOtherMember(6 * SECOND);
        cluster.runFor(4 * SECOND);

        assertNoWriteIsAcknowledged();
    }

    /** The older image knows no exclusion, and the newer one could be restored after it. */
    @Test
    void replicatesNothingAfterAStartThatOnlyThePeerHasHeard() {
        cluster.nodes.getNode(0).takeBackup();
        excludePeer();
        cluster.setDropFilter((senderId, receiverId, message) ->
                senderId == 0 && receiverId != 1 && message instanceof PeerMessage.ExclusionRequest);
        separateOtherMember(10 * SECOND);
        cluster.injectFault(NodeAction.OLD_DISK, SECOND, 0);
        cluster.runFor(7 * SECOND);

        assertNoWriteIsAcknowledged();
    }

    /** Node 0 confirms its own exclusion, but its stream has reached node 1 through node 2. */
    @Test
    void waitsForAPeerThatAnotherMemberHasReadmitted() {
        excludePeer();
        cluster.setDropFilter((senderId, receiverId, _) -> senderId + receiverId == 1);
        cluster.runFor(4 * SECOND);
        cluster.injectFault(NodeAction.POWER_LOSS, SECOND_OUTAGE_MICROS, 1);
        cluster.runFor(SECOND);

        cluster.injectFault(NodeAction.POWER_LOSS, SECOND, 0);
        cluster.runFor(8 * SECOND);

        assertThat(cluster.nodes.getEnvironment().counters().getSum("event.exclusion_confirmed"))
                .isOne();
        assertThat(cluster.sendTransaction(2, Transaction.of(new Step.Read(KEY))))
                .isInstanceOfSatisfying(
                        Reply.Failure.class,
                        failure -> assertThat(failure.message()).contains("until node 1 returns"));
    }

    /** Ends one second before node 1 returns. */
    private void excludePeer() {
        cluster.sendWrite(0, cluster.createWrite(KEY, "old"));
        cluster.injectFault(NodeAction.POWER_LOSS, EXCLUSION_MICROS + SECOND, 1);
        cluster.runFor(EXCLUSION_MICROS);
        assertThat(cluster.nodes.getEnvironment().counters().getSum("event.exclusion_changed"))
                .isEqualTo(2);
    }

    private void separateOtherMember(long durationMicros) {
        cluster.injectFault(LinkAction.dropMessages(Scope.ofNodes(2, 3, 4), Direction.BOTH), durationMicros, 0, 1, 5);
    }

    /** The image has all of the stream of node 0 that node 2 has. Ends before the heal, with node 1 down. */
    private Context writeInPartition() {
        separateOtherMember(6 * SECOND);
        cluster.runFor(SECOND / 2);
        cluster.nodes.getNode(0).takeBackup();
        cluster.runFor(4 * SECOND);
        Context token = cluster.sendWrite(0, cluster.createWrite(KEY, "new"));
        cluster.injectFault(NodeAction.POWER_LOSS, SECOND_OUTAGE_MICROS, 1);
        return token;
    }

    private void restoreImage() {
        cluster.injectFault(NodeAction.OLD_DISK, 2 * SECOND, 0);
        cluster.runFor(8 * SECOND);
    }

    private void assertRefusedUntilReturn(Context token) {
        assertThat(cluster.sendTransaction(2, Transaction.of(new Step.Read(KEY))))
                .isInstanceOf(Reply.Failure.class);
        for (int nodeId : List.of(0, 2)) {
            assertThat(cluster.sendRequest(nodeId, new Request.Get(0, KEY, token, Request.ReadMode.LATEST, false)))
                    .isInstanceOf(Reply.Failure.class);
        }
        cluster.runFor(SECOND_OUTAGE_MICROS);
        assertThat(cluster.getLatest(2, KEY)).isEqualTo("new");
    }

    private void assertNoWriteIsAcknowledged() {
        for (int nodeId : List.of(0, 1)) {
            assertThat(cluster.sendRequest(nodeId, cluster.createWrite(KEY, "new")))
                    .isInstanceOf(Reply.Failure.class);
        }
    }
}
