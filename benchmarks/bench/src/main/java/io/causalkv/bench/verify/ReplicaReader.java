package io.causalkv.bench.verify;

import io.causalkv.bench.admin.TargetCluster;
import io.causalkv.bench.data.Dataset;
import io.causalkv.bench.plan.RunPlan;
import io.causalkv.checker.history.History;
import io.causalkv.checker.history.Recorder;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Node;
import io.causalkv.core.map.Shard;
import io.causalkv.server.admin.AdminClient;
import io.causalkv.server.admin.DumpEntry;
import io.causalkv.server.admin.ShardDigest;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.DoubleAdder;
import java.util.stream.Collectors;

/** Reads the contents of all replicas, a sample during a run and everything at its end. */
public final class ReplicaReader {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
    private static final Duration STATE_TIMEOUT = Duration.ofSeconds(10);
    /** A node that loses power during a dump sends no reset, so only this ends the wait for its page. */
    private static final Duration PAGE_TIMEOUT = Duration.ofSeconds(30);
    /** A node reads all its rows before it answers. */
    private static final Duration DIGEST_TIMEOUT = Duration.ofMinutes(10);

    private static final int SAMPLE_KEY_COUNT = 10_000;

    private final TargetCluster cluster;
    private final Dataset dataset;
    private final DoubleAdder logicalBytes = new DoubleAdder();

    private interface EntryConsumer {
        void acceptEntry(int keyId, int replicaCount, DumpEntry entry);
    }

    public ReplicaReader(TargetCluster cluster, Dataset dataset) {
        this.cluster = cluster;
        this.dataset = dataset;
    }

    /** After the load, waits until the digests of all replicas agree, or until {@code timeout} has passed. */
    public void awaitEqualDigests(Duration timeout) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (!compareDigests() && System.nanoTime() < deadlineNanos) {
            Thread.sleep(POLL_INTERVAL);
        }
    }

    /** Records every key of every replica for the checker, and returns a description of each node that failed. */
    public List<String> recordContents(History history) throws InterruptedException {
        ClusterMap map = cluster.getMap();
        var states = cluster.callNodes(listReplicaNodes(map), STATE_TIMEOUT, (node, client) -> client.fetchState());
        Set<Node> nodes = states.results().keySet();
        var dumps = cluster.callNodes(nodes, PAGE_TIMEOUT, (node, client) -> {
            Recorder recorder = history.createRecorder();
            return dumpNode(map, nodes, node, client, (keyId, replicaCount, entry) -> {
                Version version = entry.version();
                if (entry.tombstone()) {
                    recorder.recordReplicaTombstone(node.id(), replicaCount, keyId, version.timestamp(), version.id());
                } else {
                    logicalBytes.add(entry.key().getEncoded().length
                            + dataset.getKeyspaceOf(keyId).getLoad().valueSize().computeMeanBytes());
                    recorder.recordReplicaValue(
                            node.id(), replicaCount, keyId, version.timestamp(), version.id(), entry.valueChecksum());
                }
            });
        });
        List<String> problems = new ArrayList<>();
        for (Map<Node, IOException> failures : List.of(states.failures(), dumps.failures())) {
            failures.forEach((node, failure) -> problems.add(
                    "cannot read the contents of node %s: %s".formatted(cluster.formatNode(node), failure)));
        }
        return problems;
    }

    /** Returns the key and value bytes that {@link #recordContents} has found, with each value at its keyspace's mean size. */
    public double getLogicalBytes() {
        return logicalBytes.sum();
    }

    /**
     * Reads and discards a sample. The first lookup makes a node load classes, and after a heal that would count as
     * convergence time.
     */
    public boolean warmUpLookups() throws InterruptedException {
        return readSample(cluster.getMap(), new ReplicaComparison(0));
    }

    /**
     * Adds random keys to {@code comparison}, and returns false if a node failed. They are looked up, because a dump waits for
     * the node's flush, which after a large catch-up takes many seconds.
     */
    boolean readSample(ClusterMap map, ReplicaComparison comparison) throws InterruptedException {
        Map<Node, List<Key>> keysByNode = new HashMap<>();
        listReplicaNodes(map).forEach(node -> keysByNode.put(node, new ArrayList<>()));
        ThreadLocalRandom.current()
                .ints(SAMPLE_KEY_COUNT, 0, dataset.getKeyCount())
                .distinct()
                .mapToObj(dataset::createKey)
                .forEach(key -> listServingNodes(map, key)
                        .forEach(node ->
                                Objects.requireNonNull(keysByNode.get(node)).add(key)));
        var lookups = cluster.callNodes(keysByNode.keySet(), PAGE_TIMEOUT, (node, client) -> {
            for (DumpEntry entry : client.fetchEntries(Objects.requireNonNull(keysByNode.get(node)))) {
                comparison.addEntry(
                        dataset.findKeyId(entry.key()),
                        listServingNodes(map, entry.key()).size(),
                        entry);
            }
            return true;
        });
        return lookups.failures().isEmpty();
    }

    private static List<Node> listServingNodes(ClusterMap map, Key key) {
        return RunPlan.getShard(map, key).members().stream()
                .filter(member -> member.isServing())
                .map(member -> map.getNode(member.nodeId()))
                .toList();
    }

    private boolean compareDigests() throws InterruptedException {
        ClusterMap map = cluster.getMap();
        Set<Node> nodes = listReplicaNodes(map);
        if (!cluster.callNodes(nodes, STATE_TIMEOUT, (node, client) -> client.fetchState())
                .failures()
                .isEmpty()) {
            return false;
        }
        var replies = cluster.callNodes(nodes, DIGEST_TIMEOUT, (node, client) -> client.fetchDigests());
        Map<Integer, ShardDigest> firstDigests = new HashMap<>();
        return replies.failures().isEmpty()
                && replies.results().entrySet().stream()
                        .allMatch(reply -> reply.getValue().stream()
                                .filter(digest ->
                                        digest.shardId() < map.getShards().size()
                                                && isReplica(map.getShards().get(digest.shardId()), reply.getKey()))
                                .allMatch(digest ->
                                        digest.equals(firstDigests.computeIfAbsent(digest.shardId(), id -> digest))));
    }

    /** Passes on the dataset's keys that {@code node} should hold. Only replicas among {@code nodes} are counted. */
    private Node dumpNode(ClusterMap map, Set<Node> nodes, Node node, AdminClient client, EntryConsumer consumer)
            throws IOException {
        int[] replicaCounts = map.getShards().stream()
                .mapToInt(shard -> !isReplica(shard, node)
                        ? 0
                        : (int) shard.members().stream()
                                .filter(member -> member.isServing() && nodes.contains(map.getNode(member.nodeId())))
                                .count())
                .toArray();
        client.dumpEntries(entry -> {
            int keyId = dataset.findKeyId(entry.key());
            int replicaCount = keyId == Dataset.NO_KEY
                    ? 0
                    : replicaCounts[RunPlan.getShard(map, entry.key()).id()];
            if (replicaCount > 0) {
                consumer.acceptEntry(keyId, replicaCount, entry);
            }
        });
        return node;
    }

    private static boolean isReplica(Shard shard, Node node) {
        Member member = shard.findMember(node.id());
        return member != null && member.isServing();
    }

    static Set<Node> listReplicaNodes(ClusterMap map) {
        return map.getShards().stream()
                .flatMap(shard -> shard.members().stream())
                .filter(Member::isServing)
                .map(member -> map.getNode(member.nodeId()))
                .collect(Collectors.toUnmodifiableSet());
    }
}
