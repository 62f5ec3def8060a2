package io.causalkv.simulator.causality;

import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes 0 and 1 lose a write of shard 0 to two images. Later reboots add skipped ranges, which must not displace that evidence. */
class ManySkippedRangesTest {
    private ScriptedCluster cluster;
    private Key key;
    private ScriptedCluster.Session writer;
    private ScriptedCluster.Session earlierWriter;
    private Version olderVersion;

    /** One reboot of nodes 3, 4 and 5 gives each of their 270 streams a range. Node 2 then rebuilds its table and its rows. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesTheWriterAfterARebootOfManyOtherShards(boolean compactsToken) {
        loseWrite(90, compactsToken);
        cluster.injectFault(NodeAction.POWER_LOSS, SECOND, 3, 4, 5);
        cluster.runFor(5 * SECOND);
        cluster.injectFault(NodeAction.KILL, SECOND, 2);
        cluster.getNode(2).wipeDisk();
        cluster.runFor(5 * SECOND);

        for (int siteId : List.of(2, 0)) {
            writer.moveToSite(siteId);
            assertThat(writer.getRefusal(key).code()).isEqualTo(ErrorCode.DATA_LOST);
        }
        assertThat(earlierWriter.getValue(key).version()).isEqualTo(olderVersion);
    }

    /** The reader's timestamp starts between two ranges that are later merged, and it reads no newer write. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesTheWriterAndServesAReaderOnceTheOldestRangesAreMerged(boolean compactsToken) {
        loseWrite(1, compactsToken);
        Key otherKey = findKey(1);
        cluster.openSession(3).putValue(otherKey);
        cluster.runFor(SECOND);
        ScriptedCluster.Session reader = cluster.openSession(2);
        reader.getValue(otherKey);
        for (int rebootCount = 0; rebootCount < 36; rebootCount++) {
            if (rebootCount % 16 == 0) {
                assertThat(reader.getValue(key).version()).isEqualTo(olderVersion);
            }
            cluster.injectFault(NodeAction.POWER_LOSS, SECOND, 0, 1);
            cluster.runFor(4 * SECOND);
        }

        assertThat(writer.getRefusal(key).code()).isEqualTo(ErrorCode.DATA_LOST);
        assertThat(reader.getValue(key).version()).isEqualTo(olderVersion);
        assertThat(earlierWriter.getValue(key).version()).isEqualTo(olderVersion);
    }

    private void loseWrite(int otherShardCount, boolean compactsToken) {
        var replicaSets = new ArrayList<>(List.of(List.of(0, 1, 2)));
        replicaSets.addAll(Collections.nCopies(otherShardCount, List.of(3, 4, 5)));
        cluster = ScriptedCluster.startCluster(ScriptedCluster.createMap(replicaSets), ProtocolConfig.DEFAULT);
        key = findKey(0);
        earlierWriter = cluster.openSession(0);
        olderVersion = earlierWriter.putValue(key);
        cluster.runFor(SECOND);
        List.of(2, 3, 4).forEach(nodeId -> cluster.getNode(nodeId).cutPower());
        cluster.runFor(2 * SECOND);
        List.of(0, 1).forEach(nodeId -> cluster.getNode(nodeId).takeBackup());
        cluster.runFor(2 * SECOND);
        writer = cluster.openSession(0);
        writer.putValue(key);
        if (compactsToken) {
            cluster.runFor(2 * SECOND);
            writer.getValue(key);
        }
        assertThat(writer.checked.getState().getContext().getDots().isEmpty()).isEqualTo(compactsToken);
        List.of(0, 1, 5).forEach(nodeId -> cluster.getNode(nodeId).cutPower());
        cluster.getNode(5).wipeDisk();
        List.of(0, 1).forEach(nodeId -> cluster.getNode(nodeId).restoreBackup());
        cluster.runFor(SECOND);
        cluster.getCluster().getNodes().forEach(node -> node.startNode());
        cluster.runFor(10 * SECOND);
    }

    private Key findKey(int shardId) {
        ClusterMap map = cluster.getCluster().getMap();
        return ScriptedCluster.KEYS.stream()
                .filter(candidate -> map.getShards().get(shardId).equals(map.findShard(candidate.getLocator())))
                .findFirst()
                .orElseThrow();
    }
}
