package io.causalkv.bench.admin;

import io.causalkv.client.model.Address;
import io.causalkv.client.transport.Endpoint;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Node;
import io.causalkv.server.admin.AdminClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Administrative access to the nodes of a running cluster. Thread-safe. */
public final class TargetCluster {
    private static final Duration MAP_TIMEOUT = Duration.ofSeconds(30);

    private final ClusterAccess access;
    private volatile ClusterMap map;

    @FunctionalInterface
    public interface NodeCall<T> {
        T callNode(Node node, AdminClient client) throws IOException;
    }

    /** The outcomes of a call to several nodes. Each node is in one of the two maps. */
    public record Replies<T>(Map<Node, T> results, Map<Node, IOException> failures) {}

    private TargetCluster(ClusterAccess access, ClusterMap map) {
        this.access = access;
        this.map = map;
    }

    /** Fetches the cluster map from the first seed that answers. */
    public static TargetCluster connect(ClusterAccess access) throws IOException {
        IOException failure = new IOException("no seed address was given");
        for (Address seed : access.seeds()) {
            try (AdminClient client = access.connectNode(Endpoint.ofSeed(Endpoint.ANY_CLUSTER, seed), MAP_TIMEOUT)) {
                return new TargetCluster(access, client.fetchMap());
            } catch (IOException e) {
                failure =
                        new IOException("cannot fetch the cluster map from %s: %s".formatted(seed, e.getMessage()), e);
            }
        }
        throw failure;
    }

    public ClusterAccess getAccess() {
        return access;
    }

    /** Returns the newest map that was fetched. */
    public ClusterMap getMap() {
        return map;
    }

    /** Fetches the map of a node that has reported {@code epoch}, unless a map as new is known. */
    public void refreshMap(AdminClient client, int epoch) throws IOException {
        if (epoch > map.getEpoch()) {
            installMap(client.fetchMap());
        }
    }

    public AdminClient connectNode(Node node, Duration timeout) throws IOException {
        return access.connectNode(Endpoint.ofNode(map.getClusterId(), node), timeout);
    }

    /** Calls all {@code nodes} concurrently. {@code timeout} applies to each connection attempt and each reply. */
    public <T> Replies<T> callNodes(Collection<Node> nodes, Duration timeout, NodeCall<T> call)
            throws InterruptedException {
        var replies = new Replies<T>(new ConcurrentHashMap<>(), new ConcurrentHashMap<>());
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Future<?>> calls = new ArrayList<>();
            for (Node node : nodes) {
                calls.add(executor.submit(() -> {
                    try (AdminClient client = connectNode(node, timeout)) {
                        replies.results().put(node, call.callNode(node, client));
                    } catch (IOException e) {
                        replies.failures().put(node, e);
                    }
                }));
            }
            try {
                for (Future<?> future : calls) {
                    future.get();
                }
            } catch (ExecutionException e) {
                throw new IllegalStateException("a call to a node failed: " + e.getCause(), e);
            } finally {
                executor.shutdownNow();
            }
        }
        return replies;
    }

    /** Calls every node of the map, and fails if one does. {@code purpose} completes "cannot ... of node N". */
    public <T> Collection<T> callAllNodes(String purpose, Duration timeout, NodeCall<T> call)
            throws IOException, InterruptedException {
        Replies<T> replies = callNodes(map.getNodes(), timeout, call);
        if (!replies.failures().isEmpty()) {
            Map.Entry<Node, IOException> failure =
                    replies.failures().entrySet().iterator().next();
            throw new IOException(
                    "cannot %s of node %s: %s"
                            .formatted(
                                    purpose,
                                    formatNode(failure.getKey()),
                                    failure.getValue().getMessage()),
                    failure.getValue());
        }
        return replies.results().values();
    }

    /** Returns {@code SITE/INDEX}. */
    public String formatNode(Node node) {
        return map.getSites().get(node.siteId()).name() + "/" + node.index();
    }

    private synchronized void installMap(ClusterMap candidate) {
        if (candidate.getEpoch() > map.getEpoch()) {
            map = candidate;
        }
    }
}
