package io.causalkv.simulator.availability;

import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Key;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.Dot;
import io.causalkv.core.context.ShardDots;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Node 2 has no replica of shard 1, but shares shard 0 with node 1. */
class ClosedGapRefusalTest {
    private static final Key KEY = ScriptedCluster.getKeys(1).getFirst();
    private static final Key OTHER_KEY = ScriptedCluster.getKeys(1).getLast();

    private final ScriptedCluster cluster = ScriptedCluster.startCluster();

    @Test
    void servesAShardDotWhileAnotherShardHasAnOpenGap() {
        cluster.openSession(0).putValue(KEY);
        cluster.awaitConvergence();
        cluster.injectFault(NodeAction.POWER_LOSS, 40 * SECOND, 2);
        // Node 1 opens a gap in both shards, and the return of node 4 closes that of shard 1.
        cluster.injectFault(NodeAction.POWER_LOSS, 5 * SECOND, 4);
        cluster.injectFault(NodeAction.POWER_LOSS, SECOND, 0, 1, 3, 5);
        cluster.runFor(10 * SECOND);
        Context written = ((Reply.Done) cluster.sendRequest(1, cluster.createPut(OTHER_KEY))).context();
        Context merged = written.removeDots()
                .addDots(ShardDots.mergeDots(written.getDots(), ScriptedCluster.MAP, 0)
                        .toArray(Dot[]::new));
        cluster.runFor(20 * SECOND);

        assertThat(sendGets(written)).hasOnlyElementsOfType(Reply.Value.class);
        assertThat(sendGets(merged)).hasOnlyElementsOfType(Reply.Value.class);
        assertThat(cluster.getDiagnostics(1).replicas().getFirst().status().hasGap())
                .isTrue();

        cluster.runFor(20 * SECOND);
        assertThat(sendGets(merged)).hasOnlyElementsOfType(Reply.Value.class);
    }

    private List<Reply> sendGets(Context context) {
        return IntStream.of(1, 3, 4)
                .mapToObj(nodeId -> cluster.sendGet(nodeId, KEY, context, Request.ReadMode.LATEST))
                .toList();
    }
}
