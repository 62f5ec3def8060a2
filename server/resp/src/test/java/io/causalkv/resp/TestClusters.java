package io.causalkv.resp;

import io.causalkv.cluster.ClusterOptions;
import io.causalkv.cluster.LocalCluster;
import io.causalkv.topology.TopologyReader;
import java.io.IOException;

/** Starts clusters of four sites, so that each node lacks a quarter of the keys. */
final class TestClusters {
    private static final String TOPOLOGY = """
            name: test
            sites: {a: {region: r}, b: {region: r}, c: {region: r}, d: {region: r}}
            default_keyspace: {replicas: 3}
            round_trip_ms:
              a: {b: 10, c: 20, d: 200}
              b: {c: 20, d: 200}
              c: {d: 200}
            """;

    private TestClusters() {}

    static ClusterOptions createOptions() {
        return new ClusterOptions(TopologyReader.parseText("test", TOPOLOGY))
                .setHeapBytes(512 << 20)
                .setStorageMemoryBytes(64 << 20);
    }

    static int getPort(LocalCluster cluster, String site) throws IOException {
        return cluster.listNodes().stream()
                .filter(node -> node.site().equals(site))
                .findFirst()
                .orElseThrow()
                .respPort();
    }
}
