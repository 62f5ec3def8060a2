package io.causalkv.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.backup.repository.BackupContents;
import io.causalkv.backup.repository.Routes;
import io.causalkv.backup.repository.Segment;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.protocol.backup.BackupChain;
import io.causalkv.topology.TopologyReader;
import io.causalkv.topology.placement.NodeAllocator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RescanTest {
    private static final ClusterMap MAP =
            NodeAllocator.allocateNodes(TopologyReader.parseText("test", "sites: {a: {}, b: {}, c: {}}"), 3);

    @ParameterizedTest
    @CsvSource({"eu,file:///first,0", "eu,file:///second,1", "us,file:///first,1"})
    void scansAShardAgainIfTheRegionOrTheUrlOfItsFilesHasChanged(String region, String url, int expectedCount) {
        BackupChain chain = BackupChain.EMPTY.followMap(MAP);
        var segment = new Segment(
                Segment.createName(1),
                0,
                1,
                chain.shards().getFirst().generation(),
                false,
                1,
                1,
                1,
                1,
                Map.of("carts", Set.of()));
        var earlier = new BackupContents(
                MAP, chain, List.of(segment), new Routes(Map.of("", "eu")), Map.of("eu", "file:///first"));

        assertThat(RepositoryBackup.listShardsToRescan(earlier, new Routes(Map.of("", region)), Map.of(region, url)))
                .hasSize(expectedCount);
    }
}
