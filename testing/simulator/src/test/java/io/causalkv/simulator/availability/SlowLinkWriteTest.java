package io.causalkv.simulator.availability;

import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.client.engine.Callback;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.simulator.host.MessageFilter;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes whose value takes longer than the failure timeout to reach a follower. */
final class SlowLinkWriteTest {
    private static final int VALUE_BYTES = 4_000_000;
    private static final Key KEY = ScriptedCluster.getKeys(0).getFirst();

    private final ScriptedCluster cluster = ScriptedCluster.startCluster();
    private int largeMessageCount;

    /** The client hedges, so the followers' acknowledgments wait behind their own copies of the value. */
    @ParameterizedTest
    @ValueSource(ints = {2_500_000, 1_100_000})
    void commitsALargeValueAndThenSendsItNoMore(int bytesPerSecond) {
        cluster.getCluster().getNetwork().setBandwidth(bytesPerSecond);
        cluster.getCluster().setFilter(new MessageFilter() {
            @Override
            public PeerMessage filterPeerMessage(int senderId, int receiverId, PeerMessage message) {
                if (message instanceof PeerMessage.Append append
                        && append.entries().stream().anyMatch(entry -> entry.getByteCount() > VALUE_BYTES)) {
                    largeMessageCount++;
                }
                return message;
            }
        });
        var versions = new ArrayList<Version>();

        cluster.openSession(0)
                .checked
                .putValue(
                        KEY,
                        VALUE_BYTES,
                        Callback.of(
                                versions::add, failure -> assertThat(failure).isNull()));
        cluster.runUntil(() -> !versions.isEmpty(), 6 * SECOND);
        cluster.runFor(20 * SECOND);

        // Each of the three replicas may coordinate one attempt.
        assertThat(largeMessageCount).isBetween(2, 6);
        cluster.awaitConvergence();
    }

    @Test
    void commitsAValueThatTakesLongerThanTheSilenceBeforeAFence() {
        cluster.getCluster().getNetwork().setBandwidth(VALUE_BYTES / 6);

        List<Reply> replies = sendLargeWrite();
        cluster.runUntil(() -> !replies.isEmpty(), 7 * SECOND);

        assertThat(replies.getFirst()).isInstanceOf(Reply.Done.class);
    }

    /** Each of the relay's two links takes {@code linkSeconds}, and neither end can see the other's. */
    @ParameterizedTest
    @ValueSource(ints = {2, 4})
    void commitsALargeValueThroughARelay(int linkSeconds) {
        cluster.cutDirectLinks(60 * SECOND, 0, 1, 2);
        cluster.runFor(3 * SECOND);
        cluster.getCluster().getNetwork().setBandwidth(VALUE_BYTES / linkSeconds);

        List<Reply> replies = sendLargeWrite();
        cluster.runUntil(() -> !replies.isEmpty(), 10 * SECOND);

        assertThat(replies.getFirst()).isInstanceOf(Reply.Done.class);
        cluster.runFor(60 * SECOND);
        cluster.awaitConvergence();
    }

    @Test
    void abortsALargeValueAfterTheUsualTimeoutIfTheFollowersAreDown() {
        cluster.getNode(1).killNode();
        cluster.getNode(2).killNode();

        List<Reply> replies = sendLargeWrite();
        cluster.runUntil(() -> !replies.isEmpty(), SECOND * 5 / 4);

        assertThat(((Reply.Failure) replies.getFirst()).code()).isEqualTo(ErrorCode.WRITE_ABORTED);
    }

    private List<Reply> sendLargeWrite() {
        Request.Write request = cluster.createPut(KEY, VALUE_BYTES);
        var replies = new ArrayList<Reply>();
        cluster.getNode(0).runAction(protocol -> protocol.handleRequest(request, replies::add));
        return replies;
    }
}
