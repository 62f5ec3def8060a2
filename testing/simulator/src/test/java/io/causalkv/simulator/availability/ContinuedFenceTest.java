package io.causalkv.simulator.availability;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.simulator.scenario.Fault.Direction;
import io.causalkv.simulator.scenario.Fault.LinkAction;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.scenario.Scope;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.LinkedHashSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 0 is dead and fenced. Node 2 reboots with an intact disk, and continues the fence together with node 1. */
class ContinuedFenceTest {
    private static final Key UNCHANGED_KEY = ScriptedCluster.getKeys(0).getFirst();
    private static final Key OTHER_SHARD_KEY = ScriptedCluster.getKeys(1).getFirst();

    private final ScriptedCluster cluster = ScriptedCluster.startCluster();

    /** The summaries of node 2 are lost for 3 s, from {@code lossDelayMillis} after its start. Its statuses arrive. */
    @ParameterizedTest
    @ValueSource(ints = {0, 300, 600, 900})
    void servesUnchangedKeyIfThePromiseArrivesBeforeTheSummary(int lossDelayMillis) {
        Version expected = cluster.openSession(1).putValue(UNCHANGED_KEY);
        cluster.runFor(SECOND);
        cluster.injectFault(NodeAction.POWER_LOSS, 100 * SECOND, 0);
        cluster.runFor(6 * SECOND);
        cluster.getNode(2).cutPower();
        cluster.runFor(4 * SECOND);
        cluster.openSession(3).putValue(OTHER_SHARD_KEY);
        cluster.runFor(SECOND);

        cluster.getNode(2).startNode();
        cluster.runFor(lossDelayMillis * MILLISECOND);
        cluster.injectFault(
                LinkAction.dropMessages(Scope.EVERYTHING, Direction.OUTBOUND)
                        .restrictToType(PeerMessage.FrontierMessage.class),
                3 * SECOND,
                2);
        var tokens = new LinkedHashSet<Context>();
        for (int index = 0; index < 400; index++) {
            tokens.add(((Reply.Value) cluster.sendGet(3, OTHER_SHARD_KEY, Context.EMPTY, Request.ReadMode.LATEST))
                    .context());
            cluster.runFor(20 * MILLISECOND);
        }

        assertThat(cluster.getDiagnostics(3).frontier().getCaps()).isEmpty();
        for (Context token : tokens) {
            assertThat(token.getDots()).isEmpty();
            assertThat(cluster.sendGet(1, UNCHANGED_KEY, token, Request.ReadMode.LATEST))
                    .isInstanceOfSatisfying(
                            Reply.Value.class,
                            value -> assertThat(value.version()).isEqualTo(expected));
        }
    }
}
