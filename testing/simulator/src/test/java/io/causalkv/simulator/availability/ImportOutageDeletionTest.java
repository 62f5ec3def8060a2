package io.causalkv.simulator.availability;

import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Key;
import io.causalkv.core.wire.Reply;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.protocol.model.PurgeHold;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Known issues: journal/bugs/del_refused_during_import_outage.md. Below feature level 6, the Redis port refuses DEL while {@link
 * #blocksDeletion} holds. The import has written no field, so with a fix nothing blocks it.
 */
class ImportOutageDeletionTest {
    private static final Key FIELD = ScriptedCluster.PARTITION_KEYS.getFirst();

    private final ScriptedCluster cluster = ScriptedCluster.startCluster(
            ScriptedCluster.createMap(List.of(List.of(0, 1, 2, 3))), ProtocolConfig.DEFAULT);

    @Test
    void isExpectedToFailToAllowADeletionInAWritableShardWithTwoReplicasDown() {
        cluster.injectFault(NodeAction.KILL, 60 * SECOND, 0, 1);
        cluster.runFor(10 * SECOND);
        assertThat(blocksDeletion()).isFalse();

        beginImport();
        cluster.runFor(20 * SECOND);

        assertThat(cluster.sendRequest(2, cluster.createPut(FIELD))).isInstanceOf(Reply.Done.class);
        assertThat(blocksDeletion()).isTrue();
    }

    @Test
    void isExpectedToFailToAllowADeletionBeforeAFailedReplicaIsFenced() {
        beginImport();
        cluster.runFor(5 * SECOND);

        cluster.injectFault(NodeAction.KILL, 60 * SECOND, 0);
        cluster.runFor(2 * SECOND);

        assertThat(cluster.sendRequest(2, cluster.createPut(FIELD))).isInstanceOf(Reply.Done.class);
        assertThat(blocksDeletion()).isTrue();
        cluster.runUntil(() -> !blocksDeletion(), 5 * SECOND);
    }

    private void beginImport() {
        long timestamp = cluster.getCluster().getTrueTimeMicros() - SECOND;
        PurgeHold hold = PurgeHold.createActive("carts", "", timestamp, timestamp, 1);
        cluster.getNode(2).runAction(protocol -> protocol.getPurgeHolds().mergeHold(hold));
    }

    private boolean blocksDeletion() {
        return cluster.getNode(2)
                .getProtocol()
                .getPendingImports()
                .mayOmitFields(FIELD, cluster.getDiagnostics(2).frontier());
    }
}
