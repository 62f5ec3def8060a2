package io.causalkv.simulator.causality;

import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.simulator.scenario.Fault.Direction;
import io.causalkv.simulator.scenario.Fault.LinkAction;
import io.causalkv.simulator.scenario.Scope;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Only node 1 has followed the period that an image of node 0 has lost. It misses enough writes for a source to defer their rows. */
class ReturningWitnessTest {
    private static final List<Key> CHANGED_KEYS = ScriptedCluster.getKeys(0).subList(0, 40);

    @Test
    void copiesTheMissedRowsBeforeItPassesTheGap() {
        var cluster =
                ScriptedCluster.startCluster(ScriptedCluster.MAP, ScriptedCluster.createConfig(30 * SECOND, 1, 2));
        cluster.injectFault(LinkAction.dropMessages(Scope.ofNodes(2, 3, 4, 5), Direction.BOTH), 3 * SECOND, 0, 1);
        cluster.runFor(SECOND / 2);
        cluster.getNode(0).takeBackup();
        cluster.runFor(2 * SECOND);
        cluster.getNode(1).killNode();
        cluster.getNode(0).cutPower();
        cluster.getNode(0).restoreBackup();
        cluster.getNode(0).startNode();
        cluster.runFor(5 * SECOND);
        ScriptedCluster.Session writer = cluster.openSession(2);
        List<Version> versions = CHANGED_KEYS.stream().map(writer::putValue).toList();
        cluster.runFor(5 * SECOND);

        // Node 2 must be the source, since only a node that has kept running lists the changed partitions.
        cluster.injectFault(LinkAction.holdMessages(Scope.ofNodes(1), Direction.OUTBOUND), SECOND / 2, 0);
        cluster.getNode(1).startNode();
        cluster.awaitConvergence();

        assertThat(cluster.getCount("event.rows_deferred")).isZero();
        assertThat(CHANGED_KEYS.stream()
                        .map(key -> cluster.getNode(1).findRow(key).version()))
                .isEqualTo(versions);
    }
}
