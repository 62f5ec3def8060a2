package io.causalkv.simulator.availability;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A known issue: P4 has no exception for overload. */
class OverloadRefusalTest {
    /** With a fix, all writes succeed. */
    @Test
    void isExpectedToFailToAcceptABurstOfWritesAboveTheLimitOfUnsettledBytes() {
        var cluster = ScriptedCluster.startCluster(
                ScriptedCluster.MAP, ProtocolConfig.DEFAULT.withMaxUnsettledBytes(8 << 10));
        List<Key> keys = ScriptedCluster.getKeys(0);
        var replies = new ArrayList<Reply>();

        for (Key key : keys) {
            Request.Write put = cluster.createPut(key);
            cluster.getNode(0).runAction(protocol -> protocol.handleRequest(put, replies::add));
            cluster.runFor(MILLISECOND);
        }
        cluster.runUntil(() -> replies.size() == keys.size(), 5 * SECOND);

        assertThat(replies).hasAtLeastOneElementOfType(Reply.Done.class);
        assertThat(replies)
                .filteredOn(Reply.Failure.class::isInstance)
                .extracting(reply -> ((Reply.Failure) reply).code())
                .containsOnly(ErrorCode.OVERLOADED);
    }
}
