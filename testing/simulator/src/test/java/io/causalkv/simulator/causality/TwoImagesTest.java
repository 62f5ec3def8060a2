package io.causalkv.simulator.causality;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.simulator.scenario.Fault.Direction;
import io.causalkv.simulator.scenario.Fault.LinkAction;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.scenario.Scope;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.List;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Shard 0 is on nodes 0, 1 and 2, and shard 1 on the others. Nodes 0 and 1 hold the only copies of a write, and both reboot. */
@ParameterizedClass
@CsvSource({
    "0,false,false,0", "0,true,false,0", "0,false,true,0", "0,true,true,0",
    "0,false,false,6", "0,true,true,6", "1,true,false,6", "1,false,true,6"
})
class TwoImagesTest {
    private static final Key KEY = ScriptedCluster.getKeys(0).getFirst();
    private static final Key OTHER_SHARD_KEY = ScriptedCluster.getKeys(1).getFirst();

    private final ScriptedCluster cluster = ScriptedCluster.startCluster(
            ScriptedCluster.createMap(List.of(List.of(0, 1, 2), List.of(3, 4, 5))), ProtocolConfig.DEFAULT);

    @Parameter(0)
    int originId;

    /** Whether the frontier has replaced the dot in the writer's token. */
    @Parameter(1)
    boolean compactsToken;

    /** Whether nodes 2, 3 and 4 are down during the write, so that no frontier exposes an image. Otherwise node 2 is cut off. */
    @Parameter(2)
    boolean stopsOtherNodes;

    /** The time between the starts of nodes 0 and 1. */
    @Parameter(3)
    int startIntervalSeconds;

    private ScriptedCluster.Session writer;
    private ScriptedCluster.Session earlierWriter;
    private Version olderVersion;
    private Version writtenVersion;

    /** If the image of node 1 is the later one, it proves the rollback of node 0. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void refusesTheWriterIfBothHoldersAreImages(int imageIntervalSeconds) {
        rebootHolders(List.of(0, 1), imageIntervalSeconds * SECOND);
        Context token = writer.checked.getState().getContext();
        for (int index = 0; index < 100; index++) {
            for (int nodeId : List.of(0, 1, 2)) {
                assertThat(cluster.sendGet(nodeId, KEY, token, Request.ReadMode.LATEST))
                        .isInstanceOf(Reply.Failure.class);
            }
            cluster.runFor(50 * MILLISECOND);
        }
        assertThat(writer.getRefusal(KEY).code()).isEqualTo(ErrorCode.DATA_LOST);
        assertThat(earlierWriter.getValue(KEY).version()).isEqualTo(olderVersion);

        writer.putValue(OTHER_SHARD_KEY);
        cluster.runFor(SECOND);
        writer.getValue(OTHER_SHARD_KEY);
        cluster.injectFault(NodeAction.POWER_LOSS, SECOND, 0, 1, 2, 3, 4, 5);
        cluster.runFor(10 * SECOND);
        assertThat(writer.getRefusal(KEY).code()).isEqualTo(ErrorCode.DATA_LOST);

        Version rewritten = writer.putValue(KEY);
        assertThat(writer.getValue(KEY).version()).isEqualTo(rewritten);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void servesEverySessionIfOneHolderIsIntact(boolean isOriginAnImage) {
        rebootHolders(isOriginAnImage ? List.of(originId) : List.of(), 0);
        cluster.runFor(10 * SECOND);

        assertThat(writer.getValue(KEY).version()).isEqualTo(writtenVersion);
        assertThat(earlierWriter.getValue(KEY).version()).isEqualTo(writtenVersion);
        assertThat(writer.checked.getState().getContext().getDots()).isEmpty();
    }

    /** Returns when node 1 starts. */
    private void rebootHolders(List<Integer> imageIds, long imageIntervalMicros) {
        earlierWriter = cluster.openSession(originId);
        olderVersion = earlierWriter.putValue(KEY);
        cluster.runFor(SECOND);
        List<Integer> stoppedIds = stopsOtherNodes ? List.of(2, 3, 4) : List.of();
        stoppedIds.forEach(nodeId -> cluster.getNode(nodeId).cutPower());
        cluster.injectFault(LinkAction.dropMessages(Scope.EVERYTHING, Direction.BOTH), 9 * SECOND, 2);
        cluster.runFor(2 * SECOND);
        cluster.getNode(0).takeBackup();
        cluster.runFor(imageIntervalMicros);
        cluster.getNode(1).takeBackup();
        cluster.runFor(2 * SECOND);
        writer = cluster.openSession(originId);
        writtenVersion = writer.putValue(KEY);
        if (compactsToken) {
            cluster.runFor(2 * SECOND);
            writer.getValue(KEY);
        }
        assertThat(writer.checked.getState().getContext().getDots().isEmpty()).isEqualTo(compactsToken);

        List.of(0, 1, 5).forEach(nodeId -> cluster.getNode(nodeId).cutPower());
        cluster.getNode(5).wipeDisk();
        imageIds.forEach(nodeId -> cluster.getNode(nodeId).restoreBackup());
        cluster.getNode(5).startNode();
        cluster.runFor(5 * SECOND);
        stoppedIds.forEach(nodeId -> cluster.getNode(nodeId).startNode());
        cluster.getNode(0).startNode();
        cluster.runFor(startIntervalSeconds * SECOND);
        cluster.getNode(1).startNode();
    }
}
