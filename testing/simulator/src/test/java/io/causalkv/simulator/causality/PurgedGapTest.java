package io.causalkv.simulator.causality;

import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Node 0 reboots from an image while all nodes that could expose it are down. The disks of nodes 1 and 2 stay intact. */
class PurgedGapTest {
    private static final Key KEY = ScriptedCluster.getKeys(0).getFirst();
    private static final Key DELETED_KEY = ScriptedCluster.getKeys(0).getLast();

    private final ScriptedCluster cluster = ScriptedCluster.startCluster();
    private final ScriptedCluster.Session writer = cluster.openSession(0);

    @Test
    void closesAGapThatStartsAboveThePurgeHorizon() {
        Version written = restoreImage(10 * SECOND);

        cluster.awaitConvergence();
        assertThat(cluster.getCount("event.ranges_lost")).isZero();
        assertThat(writer.getValue(KEY).version()).isEqualTo(written);
    }

    @Test
    void closesAGapThatStartsBelowThePurgeHorizon() {
        Version written = restoreImage(45 * SECOND);

        cluster.awaitConvergence();
        assertThat(cluster.getCount("event.ranges_lost")).isZero();
        assertThat(writer.getValue(KEY).version()).isEqualTo(written);
        for (int nodeId : List.of(0, 1, 2)) {
            assertThat(cluster.sendGet(nodeId, DELETED_KEY, Context.EMPTY, Request.ReadMode.LATEST))
                    .isInstanceOfSatisfying(
                            Reply.Value.class,
                            reply -> assertThat(reply.value()).isNull());
        }
    }

    /** Returns the version of {@link #KEY} that the image lacks, 60 s after the restart of the last node. */
    private Version restoreImage(long imageAgeMicros) {
        writer.putValue(KEY);
        writer.putValue(DELETED_KEY);
        cluster.awaitConvergence();
        List.of(4, 5).forEach(nodeId -> cluster.getNode(nodeId).cutPower());
        cluster.runFor(4 * SECOND);
        cluster.getNode(0).takeBackup();
        Version written = writer.putValue(KEY);
        writer.deleteValue(DELETED_KEY);
        cluster.runFor(imageAgeMicros);

        cluster.injectFault(NodeAction.KILL, 20 * SECOND, 1, 2, 3);
        List.of(4, 5).forEach(nodeId -> cluster.getNode(nodeId).startNode());
        cluster.injectFault(NodeAction.OLD_DISK, SECOND, 0);
        cluster.runFor(80 * SECOND);
        return written;
    }
}
