package io.causalkv.simulator.causality;

import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.context.Context;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.support.ScriptedCluster;
import org.junit.jupiter.api.Test;

/** A write keeps its version across retries, while a gap opens whose shard dot the node adds to the write's context. */
final class GapDotWriteTest {
    private final ScriptedCluster cluster = ScriptedCluster.startCluster();

    @Test
    void refusesAVersionBelowAnAddedShardDotWithARetryableError() {
        Key key = ScriptedCluster.getKeys(1).getFirst();
        cluster.injectFault(NodeAction.KILL, 8 * SECOND, 1);
        cluster.runFor(6 * SECOND);
        cluster.injectFault(NodeAction.KILL, 20 * SECOND, 0);
        cluster.runFor(8 * SECOND);
        cluster.openSession(3).putValue(key);
        cluster.runFor(2 * SECOND);
        // Without the cap of node 0, as if an image had lost this period.
        Context context = cluster.stampContext(
                3, Context.of(0, cluster.getDiagnostics(3).frontier().getTimestamp()));
        cluster.injectFault(NodeAction.KILL, 60 * SECOND, 1);
        cluster.injectFault(NodeAction.WIPE, SECOND, 2);
        cluster.runFor(9 * SECOND);
        Request.Write earlierPut = cluster.createPut(key);
        cluster.runFor(8 * SECOND);

        assertThat(cluster.sendRequest(3, earlierPut.withContext(context)))
                .isInstanceOfSatisfying(
                        Reply.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.VERSION_EXPIRED));
        assertThat(cluster.sendRequest(3, cluster.createPut(key).withContext(context)))
                .isInstanceOf(Reply.Done.class);
    }
}
