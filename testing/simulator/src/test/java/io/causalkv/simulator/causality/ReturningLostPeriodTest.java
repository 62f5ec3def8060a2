package io.causalkv.simulator.causality;

import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.simulator.host.SimulatedNode;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Both copies of a write of shard 0, at nodes 0 and 1, are replaced by
 * images. Cluster time restarts below the write, and a node returns that has run in the lost period.
 */
class ReturningLostPeriodTest {
    private static final Key KEY = ScriptedCluster.getKeys(0).getFirst();
    private static final Key OTHER_SHARD_KEY = ScriptedCluster.getKeys(1).getFirst();

    private final ScriptedCluster cluster = ScriptedCluster.startCluster(
            ScriptedCluster.createMap(List.of(List.of(0, 1, 2), List.of(3, 4, 5))), ProtocolConfig.DEFAULT);
    private final ScriptedCluster.Session writer = cluster.openSession(0);

    /** A known issue: journal/bugs/returning_node_hides_lost_period.md. */
    @Test
    void isExpectedToFailToRefuseATokenWhoseClockEpochANodeBringsBack() {
        Version olderVersion = takeImages();
        cluster.getNode(2).cutPower();
        cluster.runFor(12 * SECOND);
        cluster.injectFault(NodeAction.POWER_LOSS, SECOND, 0, 1, 3, 4, 5);
        cluster.runFor(8 * SECOND);
        Context token = loseWrite(3);
        assertThat(readKey(token)).isInstanceOf(Reply.Failure.class);

        cluster.getNode(3).startNode();
        cluster.runFor(10 * SECOND);

        assertThat(readKey(token))
                .isInstanceOfSatisfying(
                        Reply.Value.class, value -> assertThat(value.version()).isEqualTo(olderVersion));
    }

    @Test
    void refusesOnlyTheTokensAboveTheWritesThatAMemberBringsBack() {
        takeImages();
        cluster.runFor(17 * SECOND);
        ScriptedCluster.Session earlierWriter = cluster.openSession(0);
        Version returnedVersion = earlierWriter.putValue(KEY);
        cluster.runFor(SECOND);
        cluster.getNode(2).cutPower();
        cluster.runFor(3 * SECOND);
        loseWrite(2);
        ScriptedCluster.Session laterReader = cluster.openSession(3);
        laterReader.putValue(OTHER_SHARD_KEY);

        cluster.getNode(2).startNode();
        for (int round = 0; round < 30; round++) {
            assertThat(readKey(writer.checked.getState().getContext())).isInstanceOf(Reply.Failure.class);
            laterReader.getValue(OTHER_SHARD_KEY);
            cluster.runFor(SECOND / 2);
        }

        assertThat(writer.getRefusal(KEY).code()).isEqualTo(ErrorCode.DATA_LOST);
        writer.getValue(OTHER_SHARD_KEY);
        assertThat(writer.getRefusal(KEY).code()).isEqualTo(ErrorCode.DATA_LOST);
        assertThat(earlierWriter.getValue(KEY).version()).isEqualTo(returnedVersion);
        assertThat(laterReader.getValue(KEY).version()).isEqualTo(returnedVersion);
    }

    /** Returns the version that the images have. */
    private Version takeImages() {
        Version version = writer.putValue(KEY);
        cluster.runFor(SECOND);
        cluster.getCluster().getNodes().forEach(SimulatedNode::takeBackup);
        return version;
    }

    /** Restarts all nodes but {@code absentId} from their images, with clocks that are 18 s behind. Returns the writer's token. */
    private Context loseWrite(int absentId) {
        writer.putValue(KEY);
        cluster.runFor(SECOND);
        writer.getValue(KEY);
        cluster.getCluster().getNodes().stream()
                .filter(SimulatedNode::isRunning)
                .forEach(SimulatedNode::cutPower);
        cluster.runFor(SECOND);
        cluster.getCluster().getNodes().stream()
                .filter(node -> node.getId() != absentId)
                .forEach(node -> {
                    node.restoreBackup();
                    node.getClock().stepWallClock(-18 * SECOND);
                    node.startNode();
                });
        cluster.runFor(25 * SECOND);
        return writer.checked.getState().getContext();
    }

    private Reply readKey(Context token) {
        return cluster.sendGet(0, KEY, token, Request.ReadMode.LATEST);
    }
}
