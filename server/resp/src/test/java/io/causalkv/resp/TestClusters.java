package io.causalkv.resp;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.cluster.ClusterOptions;
import io.causalkv.cluster.LocalCluster;
import io.causalkv.cluster.NodeInfo;
import io.causalkv.core.Key;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.server.security.SecurityStore;
import io.causalkv.topology.TopologyReader;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import javax.net.ssl.SSLSocketFactory;

/** Starts small clusters. In the one with four sites, each node lacks a quarter of the keys. */
final class TestClusters {
    private static final String TOPOLOGY = """
            name: test
            sites: {a: {region: r}, b: {region: r}, c: {region: r}, d: {region: r}}
            keyspaces: {catalog: {replicas: 3, change_feed_hours: 1}}
            default_keyspace: {replicas: 3}
            round_trip_ms:
              a: {b: 10, c: 20, d: 200}
              b: {c: 20, d: 200}
              c: {d: 200}
            """;

    private static final String THREE_SITE_TOPOLOGY = """
            name: test
            sites: {a: {region: r}, b: {region: r}, c: {region: r}}
            default_keyspace: {replicas: 3}
            round_trip_ms:
              a: {b: 10, c: 60}
              b: {c: 60}
            """;

    private TestClusters() {}

    static ClusterOptions createOptions() {
        return createSmallOptions(TOPOLOGY);
    }

    static ClusterOptions createThreeSiteOptions() {
        return createSmallOptions(THREE_SITE_TOPOLOGY);
    }

    static ClusterOptions createSmallOptions(String topology) {
        return new ClusterOptions(TopologyReader.parseText("test", topology))
                .setHeapBytes(512 << 20)
                .setStorageMemoryBytes(64 << 20);
    }

    static int getPort(LocalCluster cluster, String site) throws IOException {
        return listNodes(cluster, site).getFirst().respPort();
    }

    static List<NodeInfo> listNodes(LocalCluster cluster, String site) throws IOException {
        return cluster.listNodes().stream()
                .filter(node -> node.site().equals(site))
                .toList();
    }

    /** Returns a Redis key of the keyspace {@code threads}. */
    static String findKeyWithoutReplicaAt(ClusterMap map, String site) {
        return listKeysWithoutReplicaAt(map, site).getFirst();
    }

    static List<String> listKeysWithoutReplicaAt(ClusterMap map, String site) {
        return IntStream.range(0, 1000)
                .filter(id -> map
                        .findShard(Key.of("threads", Integer.toString(id)).getLocator())
                        .members()
                        .stream()
                        .noneMatch(
                                member -> map.getSiteOf(member.nodeId()).name().equals(site)))
                .mapToObj(id -> "threads/" + id)
                .toList();
    }

    static SSLSocketFactory createSocketFactory(SecurityStore store) throws IOException {
        SslContext context = SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(store.getNodeFiles().getAuthorityFile().toFile())
                .build();
        return ((JdkSslContext) context).context().getSocketFactory();
    }

    /** Repeats a pipeline on a new connection until no reply is an error, and returns its last reply. */
    static String runUntilSuccess(int port, String... commands) throws Exception {
        var replies = new ArrayList<String>();
        waitUntil(() -> {
            try (var client = new RawClient(port)) {
                replies.clear();
                replies.addAll(client.runPipeline(List.of(commands)));
            }
            return replies.stream().noneMatch(reply -> reply.startsWith("-"));
        });
        return replies.getLast();
    }

    static void waitUntil(Callable<Boolean> condition) throws Exception {
        long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(60);
        while (!condition.call()) {
            assertThat(System.nanoTime()).as("the condition holds within 60 s").isLessThan(deadlineNanos);
            Thread.sleep(20);
        }
    }
}
