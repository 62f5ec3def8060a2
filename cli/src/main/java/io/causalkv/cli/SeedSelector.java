package io.causalkv.cli;

import io.causalkv.client.model.Address;
import io.causalkv.client.transport.NodeConnection;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.wire.Reply;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Finds a node to ask about the cluster, without waiting for those that are down. */
final class SeedSelector {
    private static final int MAX_PROBED_SEEDS = 32;
    /** How long the other seeds have, after the first available one, to show that they belong to another cluster. */
    private static final long AGREEMENT_TIMEOUT_MILLIS = 1000;

    private SeedSelector() {}

    /**
     * Returns a connection to the first seed that is available, or else to any that answers. Later connections of {@code
     * options} expect its cluster.
     *
     * @throws IllegalArgumentException if the seeds that answer belong to different clusters
     */
    static NodeConnection connectToBestSeed(ConnectionOptions options) throws IOException {
        List<NodeConnection> connections = connectToSeeds(options);
        try {
            NodeConnection best = selectConnection(connections);
            options.setClusterId(best.fetchState().join().clusterId());
            connections.remove(best);
            return best;
        } finally {
            connections.forEach(NodeConnection::close);
        }
    }

    static ClusterMap fetchMap(ConnectionOptions options) throws IOException {
        try (NodeConnection seed = connectToBestSeed(options)) {
            return seed.fetchMap().join();
        }
    }

    /** Throws an {@link IllegalArgumentException} if a seed answers for another cluster than {@code clusterId}. */
    static void checkSeeds(ConnectionOptions options, int clusterId) throws IOException {
        List<NodeConnection> connections = connectToSeeds(options);
        try {
            var seedsByClusterId = new ConcurrentSkipListMap<Integer, String>(Map.of(clusterId, "the first to answer"));
            awaitAgreement(startProbes(connections, seedsByClusterId, _ -> {}), seedsByClusterId);
        } finally {
            connections.forEach(NodeConnection::close);
        }
    }

    private static List<NodeConnection> connectToSeeds(ConnectionOptions options) throws IOException {
        List<Address> seeds = new ArrayList<>(options.getSeedAddresses());
        Collections.shuffle(seeds);
        List<NodeConnection> connections = new ArrayList<>();
        for (Address seed : seeds.subList(0, Math.min(seeds.size(), MAX_PROBED_SEEDS))) {
            connections.add(options.connectToSeed(seed));
        }
        return connections;
    }

    private static List<CompletableFuture<NodeConnection>> startProbes(
            List<NodeConnection> connections,
            Map<Integer, String> seedsByClusterId,
            Consumer<NodeConnection> onAvailable) {
        return connections.stream()
                .map(connection -> connection.fetchState().thenApply((Reply.NodeState state) -> {
                    seedsByClusterId.put(
                            state.clusterId(), connection.getAddress().toString());
                    if (state.available()) {
                        onAvailable.accept(connection);
                    }
                    return connection;
                }))
                .toList();
    }

    private static CompletableFuture<Boolean> combineProbes(List<CompletableFuture<NodeConnection>> probes) {
        return CompletableFuture.allOf(probes.toArray(CompletableFuture<?>[]::new))
                .handle((_, _) -> true);
    }

    private static void awaitAgreement(
            List<CompletableFuture<NodeConnection>> probes, Map<Integer, String> seedsByClusterId) {
        combineProbes(probes)
                .completeOnTimeout(false, AGREEMENT_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                .join();
        if (seedsByClusterId.size() > 1) {
            throw new IllegalArgumentException("the seeds " + seedsByClusterId.values()
                    + " belong to different clusters, with the ids " + seedsByClusterId.keySet());
        }
    }

    private static NodeConnection selectConnection(List<NodeConnection> connections) throws IOException {
        var available = new CompletableFuture<NodeConnection>();
        var seedsByClusterId = new ConcurrentSkipListMap<Integer, String>();
        List<CompletableFuture<NodeConnection>> probes =
                startProbes(connections, seedsByClusterId, available::complete);
        CompletableFuture.anyOf(available, combineProbes(probes)).join();
        awaitAgreement(probes, seedsByClusterId);

        if (available.isDone()) {
            return available.join();
        }
        return probes.stream()
                .filter(probe -> !probe.isCompletedExceptionally())
                .map(CompletableFuture::join)
                .findFirst()
                .orElseThrow(() -> new IOException(String.format(
                        Locale.ROOT,
                        "no node accepted the connection (%d tried; a seed is a native port, not a Redis or HTTP port): %s",
                        probes.size(),
                        probes.getFirst().exceptionNow().getMessage())));
    }
}
