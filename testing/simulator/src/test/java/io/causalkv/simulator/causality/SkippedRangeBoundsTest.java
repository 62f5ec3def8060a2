package io.causalkv.simulator.causality;

import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.context.Context;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.simulator.host.SimulatedNode;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** As {@link ImageAndLostDiskTest}, but the gap that node 0 opens has other bounds than its lost writes. */
class SkippedRangeBoundsTest {
    private static final Key KEY = ScriptedCluster.getKeys(0).getFirst();

    private final ScriptedCluster cluster = ScriptedCluster.startCluster(
            ScriptedCluster.createMap(List.of(List.of(0, 1, 2), List.of(3, 4, 5))), ProtocolConfig.DEFAULT);
    private final ScriptedCluster.Session writer = cluster.openSession(0);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesTheWriterAfterARestartWithClocksBehind(boolean compactsToken) {
        writer.putValue(KEY);
        cluster.runFor(SECOND);
        List.of(2, 3, 4).forEach(nodeId -> cluster.getNode(nodeId).cutPower());
        cluster.runFor(SECOND);
        cluster.getNode(0).takeBackup();
        cluster.runFor(20 * SECOND);
        loseWrite(compactsToken);
        restartWithClocksBehind(18 * SECOND);

        assertThat(writer.getRefusal(KEY).code()).isEqualTo(ErrorCode.DATA_LOST);
    }

    /** With {@code restartsTime}, the lost period has its own clock epoch, which a partitioned node could still bring. */
    @ParameterizedTest
    @CsvSource({"false,false,DATA_LOST", "true,false,DATA_LOST", "false,true,REPLICA_BEHIND", "true,true,REPLICA_BEHIND"
    })
    void refusesATokenThatNamesAGapOfTheLostPeriod(
            boolean compactsToken, boolean restartsTime, ErrorCode expectedCode) {
        writer.putValue(KEY);
        cluster.runFor(SECOND);
        List.of(2, 3, 4).forEach(nodeId -> cluster.getNode(nodeId).takeBackup());
        cluster.getNode(2).cutPower();
        cluster.runFor(SECOND);
        cluster.getNode(0).takeBackup();
        cluster.runFor(12 * SECOND);
        cluster.injectFault(NodeAction.POWER_LOSS, SECOND, restartsTime ? new int[] {0, 1, 3, 4, 5} : new int[] {0});
        cluster.runFor(8 * SECOND);
        writer.getValue(KEY);
        loseWrite(compactsToken);
        for (int nodeId : List.of(3, 4)) {
            cluster.getNode(nodeId).cutPower();
            cluster.getNode(nodeId).restoreBackup();
        }
        // A status that is still in flight would give the restarted nodes the time of the lost period.
        cluster.runFor(SECOND / 10);
        restartWithClocksBehind(18 * SECOND);
        assertThat(writer.checked
                        .getState()
                        .getContext()
                        .getProvenance()
                        .stamp()
                        .gapEnd())
                .isGreaterThan(cluster.stampContext(0, Context.EMPTY)
                        .getProvenance()
                        .stamp()
                        .gapEnd());

        assertThat(writer.getRefusal(KEY).code()).isEqualTo(expectedCode);
        cluster.injectFault(NodeAction.POWER_LOSS, SECOND, 0, 1, 2, 3, 4, 5);
        cluster.runFor(10 * SECOND);
        assertThat(writer.getRefusal(KEY).code()).isEqualTo(ErrorCode.DATA_LOST);
    }

    @Test
    void refusesALimitAboveAFenceThatTheImageDidNotKnow() {
        writer.putValue(KEY);
        cluster.runFor(SECOND);
        List.of(3, 4).forEach(nodeId -> cluster.getNode(nodeId).cutPower());
        cluster.injectFault(NodeAction.PAUSE, 7 * SECOND, 0);
        cluster.runFor(6 * SECOND);
        assertThat(cluster.getCount("event.stream_fenced")).isPositive();
        cluster.getNode(0).takeBackup();
        cluster.getNode(2).cutPower();
        cluster.runFor(6 * SECOND);
        loseWrite(true);
        List.of(0, 1, 3, 4, 5).forEach(nodeId -> cluster.getNode(nodeId).startNode());
        cluster.runFor(6 * SECOND);
        cluster.getNode(2).startNode();
        cluster.runFor(10 * SECOND);

        assertThat(writer.getRefusal(KEY).code()).isEqualTo(ErrorCode.DATA_LOST);
    }

    private void restartWithClocksBehind(long clockErrorMicros) {
        List.of(1, 5).forEach(nodeId -> cluster.getNode(nodeId).deleteBatchCounter());
        cluster.getCluster().getNodes().forEach(node -> node.getClock().stepWallClock(-clockErrorMicros));
        cluster.getCluster().getNodes().forEach(SimulatedNode::startNode);
        cluster.runFor(30 * SECOND);
    }

    private void loseWrite(boolean compactsToken) {
        writer.putValue(KEY);
        if (compactsToken) {
            cluster.runFor(2 * SECOND);
            writer.getValue(KEY);
        }
        assertThat(writer.checked.getState().getContext().getDots().isEmpty()).isEqualTo(compactsToken);
        List.of(0, 1, 5).forEach(nodeId -> cluster.getNode(nodeId).cutPower());
        List.of(1, 5).forEach(nodeId -> cluster.getNode(nodeId).wipeDisk());
        cluster.getNode(0).restoreBackup();
        cluster.runFor(SECOND);
    }
}
