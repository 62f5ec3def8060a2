package io.causalkv.simulator.causality;

import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.simulator.host.SimulatedNode;
import io.causalkv.simulator.scenario.Fault;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All nodes lose their volumes and their state directories, and create the cluster again from the same map. */
class RecreatedClusterTest {
    private static final Key KEY = ScriptedCluster.getKeys(0).getFirst();

    private final ScriptedCluster cluster = ScriptedCluster.startCluster();

    @ParameterizedTest
    @ValueSource(ints = {0, -20})
    void refusesTheTokensOfItsPredecessor(int clockSkewSeconds) {
        cluster.runFor(30 * SECOND);
        Context writer = putValue();
        cluster.runFor(2 * SECOND);
        Context reader = getValue(Context.EMPTY).context();
        cluster.injectFault(new Fault.ClockSkew(clockSkewSeconds * SECOND), 100 * SECOND, 0, 1, 2, 3, 4, 5);
        recreateCluster();
        Context current = putValue();

        List.of(writer, reader, current.uniteWith(writer), current.uniteWith(reader))
                .forEach(this::assertRefusedByAllNodes);
        assertThat(getValue(current).value()).isNotNull();
    }

    @Test
    void refusesThemAfterARestartOfAllNodesAndTheRebuildOfOne() {
        Context old = putValue();
        recreateCluster();
        Context current = putValue();
        cluster.runFor(5 * SECOND);

        cluster.getCluster().getNodes().forEach(SimulatedNode::cutPower);
        cluster.getNode(0).rebuildHost();
        cluster.getCluster().getNodes().forEach(SimulatedNode::startNode);
        cluster.runFor(10 * SECOND);

        assertRefusedByAllNodes(old);
        assertThat(getValue(current).value()).isNotNull();
    }

    private void recreateCluster() {
        cluster.getCluster().getNodes().forEach(SimulatedNode::killNode);
        cluster.runFor(SECOND);
        cluster.getCluster().getNodes().forEach(SimulatedNode::rebuildHost);
        cluster.getCluster().getNodes().forEach(SimulatedNode::startNode);
        cluster.runFor(10 * SECOND);
    }

    private Context putValue() {
        return ((Reply.Done) cluster.sendRequest(
                        0,
                        cluster.createWrite(
                                KEY,
                                false,
                                new Version(cluster.getDiagnostics(0).timeMicros(), 0))))
                .context();
    }

    private Reply.Value getValue(Context context) {
        return (Reply.Value) cluster.sendGet(0, KEY, context, Request.ReadMode.LATEST);
    }

    /** Any node can compact a token, which would remove the evidence of its age. */
    private void assertRefusedByAllNodes(Context token) {
        for (SimulatedNode node : cluster.getCluster().getNodes()) {
            assertThat(List.of(
                            cluster.sendGet(node.getId(), KEY, token, Request.ReadMode.LATEST),
                            cluster.sendRequest(node.getId(), new Request.Compact(0, token))))
                    .allMatch(reply ->
                            reply instanceof Reply.Failure failure && failure.code() == ErrorCode.FOREIGN_CLUSTER);
        }
    }
}
