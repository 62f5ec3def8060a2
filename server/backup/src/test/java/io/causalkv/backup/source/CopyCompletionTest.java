package io.causalkv.backup.source;

import static io.causalkv.backup.source.CopyCompletion.isCopyComplete;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Member.Role;
import io.causalkv.core.map.Shard;
import io.causalkv.topology.NodeAddress;
import io.causalkv.topology.TopologyReader;
import io.causalkv.topology.placement.Placement;
import java.util.ArrayList;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CopyCompletionTest {
    @Test
    void waitsForEveryMemberToReportTheEndOfItsCopy() {
        ClusterMap map = createMap(Role.ACTIVE, Role.JOINING, Role.JOINING, Role.DEAD, Role.DEAD);

        assertThat(isCopyComplete(map, 0, Map.of(0, false))).isFalse();
        assertThat(isCopyComplete(map, 0, Map.of(0, false, 1, false, 2, true))).isFalse();
        assertThat(isCopyComplete(map, 0, Map.of(0, false, 1, false, 2, false))).isTrue();
    }

    @Test
    void waitsForMembersThatHaveNoCopySlotYet() {
        ClusterMap map = createMap(Role.ACTIVE, Role.DEAD, Role.DEAD);

        assertThat(isCopyComplete(map, 0, Map.of(0, false))).isFalse();
    }

    /** The index of each role is the id of its node in shard 0, whose keyspace has 3 replicas. */
    private static ClusterMap createMap(Role... roles) {
        ClusterMap map = Placement.createMap(
                TopologyReader.parseText("test", "sites: {a: , b: , c: , d: , e: }"),
                1,
                1,
                (nodeId, _, _) -> new NodeAddress("127.0.0.1", 7400 + nodeId, 0, 0, 0));
        var shards = new ArrayList<>(map.getShards());
        shards.set(
                0,
                new Shard(
                        0,
                        Shard.NO_PARENT,
                        0,
                        IntStream.range(0, roles.length)
                                .mapToObj(nodeId -> new Member(nodeId, roles[nodeId], 0, 0))
                                .toList()));
        return map.createSuccessor(shards);
    }
}
