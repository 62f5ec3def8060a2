package io.causalkv.server.hoststate;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.map.ClusterMap;
import io.causalkv.topology.NodeAddress;
import io.causalkv.topology.TopologyReader;
import io.causalkv.topology.placement.Placement;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SavedMapFileTest {
    private static final ClusterMap FIRST_MAP = Placement.createMap(
            TopologyReader.parseText(
                    "test",
                    "{name: test, sites: {a: {region: r}, b: {region: r}, c: {region: r}}, default_keyspace: {replicas: 3}}"),
            1,
            7,
            (_, _, _) -> new NodeAddress("127.0.0.1", 7400, 0, 0, 0));

    @TempDir
    Path directory;

    @Test
    void raisesNoFeatureLevelOfAnOldVolume() throws IOException {
        openFile(null).saveMap(FIRST_MAP.createSuccessor(FIRST_MAP.getShards()));
        assertThat(openFile(FIRST_MAP).findMap()).isNotNull();

        assertThat(openFile(FIRST_MAP.withProperties(FIRST_MAP.getProperties().withFeatureLevel(5)))
                        .findMap())
                .isNull();
        assertThat(openFile(null).findMap()).isNull();
    }

    private SavedMapFile openFile(ClusterMap loggedMap) throws IOException {
        return new SavedMapFile(directory.resolve("marker"), loggedMap, Runnable::run);
    }
}
