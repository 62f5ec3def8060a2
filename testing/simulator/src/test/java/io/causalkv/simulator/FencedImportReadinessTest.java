package io.causalkv.simulator;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.ProtocolConfig;
import io.causalkv.protocol.message.PurgeHold;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A known issue: the cost in journal/bugs/restarted_origin_undoes_del.md. The only shard is on the nodes 0, 1 and 2. */
class FencedImportReadinessTest {
    private static final Key FIELD = ScriptedCluster.PARTITION_KEYS.getFirst();

    private final ScriptedCluster cluster =
            ScriptedCluster.startCluster(ScriptedCluster.createMap(List.of(List.of(0, 1, 2))), ProtocolConfig.DEFAULT);

    @Test
    void reportsReadinessWithoutAnImportedFieldWhileAMemberIsDown() {
        restartOriginWithUndecidedWrite(cluster.createPut(FIELD));

        assertThat(cluster.getDiagnostics(0).available()).isTrue();
    }

    /** With a fix, the origin is available before node 2 returns. */
    @Test
    void isExpectedToFailToReportReadinessWithAFencedImportedFieldWhileAMemberIsDown() {
        var imported = new Version(cluster.getCluster().getTrueTimeMicros() - SECOND, 0);
        PurgeHold hold = PurgeHold.createActive("carts", "", imported.timestamp(), imported.timestamp(), 1);
        cluster.getNode(0).runAction(protocol -> protocol.getPurgeHolds().mergeHold(hold));
        cluster.runFor(5 * SECOND);

        restartOriginWithUndecidedWrite(cluster.createWrite(FIELD, false, imported));

        assertThat(cluster.sendRequest(1, cluster.createPut(ScriptedCluster.KEYS.getFirst())))
                .isInstanceOf(Reply.Done.class);
        assertThat(cluster.getDiagnostics(0).available()).isFalse();
        cluster.runUntil(cluster.getNode(2)::isRunning, 30 * SECOND);
        cluster.runUntil(() -> cluster.getDiagnostics(0).available(), 10 * SECOND);
    }

    /** Node 2 fails after the fence of node 0. Returns 16 s after the restart of node 0. */
    private void restartOriginWithUndecidedWrite(Request.Write write) {
        cluster.cutLinks(300 * MILLISECOND, 0, 1, 2);
        var replies = new ArrayList<Reply>();
        cluster.getNode(0).runAction(protocol -> protocol.handleRequest(write, replies::add));
        cluster.runFor(200 * MILLISECOND);
        assertThat(replies).isEmpty();
        cluster.injectFault(NodeAction.POWER_LOSS, 10 * SECOND, 0);
        cluster.runFor(6 * SECOND);
        assertThat(cluster.getDiagnostics(1).frontier().hasCap(0)).isFalse();
        cluster.injectFault(NodeAction.POWER_LOSS, 30 * SECOND, 2);
        cluster.runFor(20 * SECOND);
    }
}
