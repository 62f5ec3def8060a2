package io.causalkv.cluster;

import io.causalkv.topology.TopologyReader;

/** The smallest cluster: sites a, b and c, each of which holds every key. */
final class TestClusters {
    private TestClusters() {}

    static ClusterOptions createOptions() {
        return new ClusterOptions(TopologyReader.parseText("test", "sites: {a: {}, b: {}, c: {}}"))
                .setHeapBytes(256L << 20)
                .setStorageMemoryBytes(32L << 20);
    }
}
