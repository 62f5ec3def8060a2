package io.causalkv.bench.verify;

import io.causalkv.bench.admin.TargetCluster;
import io.causalkv.bench.data.Dataset;
import io.causalkv.bench.plan.RunClock;
import io.causalkv.bench.plan.RunPlan;
import io.causalkv.checker.history.History;
import io.causalkv.checker.history.Recorder;
import io.causalkv.core.Locator;
import io.causalkv.core.Version;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Node;
import io.causalkv.core.map.Shard;
import io.causalkv.core.wire.Reply;
import io.causalkv.server.admin.AdminClient;
import io.causalkv.server.admin.DumpEntry;
import io.causalkv.server.admin.ShardDigest;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Reads the contents of all replicas, to find out when they agree and what they hold at the end of a run. */
public final class ReplicaReader {
    /** How long after a heal, or after the load, replicas may differ before the run reports them as divergent. */
    private static final long CONVERGENCE_TIMEOUT_MICROS = 180_000_000;
    /** Under load, younger versions may still be on their way to a replica. */
    private static final long REPLICATION_ALLOWANCE_MICROS = 1_000_000;
    /** A younger version may belong to a write that its client still retried while the replicas were read. */
    private static final long RETRY_ALLOWANCE_MICROS = 10_000_000;
    /** Replicas are polled with a sample of about this many keys, which costs the nodes little. */
    private static final int POLLED_KEY_COUNT = 10_000;
    /** Agreement is then confirmed with all keys, up to about this many. */
    private static final int CONFIRMED_KEY_COUNT = 1_500_000;

    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
    private static final Duration STATE_TIMEOUT = Duration.ofSeconds(10);
    /** A node that loses power during a dump sends no reset, so only this ends the wait for its page. */
    private static final Duration PAGE_TIMEOUT = Duration.ofSeconds(30);
    /** A node reads all its rows before it answers. */
    private static final Duration DIGEST_TIMEOUT = Duration.ofMinutes(10);

    private final TargetCluster cluster;
    private final Dataset dataset;
    private final RunClock clock;

    private enum ComparisonResult {
        EQUAL,
        DIFFERENT,
        /** A node did not answer, or only recent versions differ. */
        INCONCLUSIVE
    }

    private interface EntryConsumer {
        void acceptEntry(int keyId, int replicaCount, DumpEntry entry);
    }

    public ReplicaReader(TargetCluster cluster, Dataset dataset, RunClock clock) {
        this.cluster = cluster;
        this.dataset = dataset;
        this.clock = clock;
    }

    /** Compares the replicas from {@code healMicros} until they agree. The result is empty after a timeout. */
    public Optional<Convergence> measureConvergence(long healMicros) throws InterruptedException {
        clock.sleepUntil(healMicros);
        double differedSeconds = 0;
        while (clock.getMicros() < healMicros + CONVERGENCE_TIMEOUT_MICROS) {
            double startSeconds = getSecondsSince(healMicros);
            ComparisonResult result = compareReplicas(healMicros, POLLED_KEY_COUNT);
            if (result == ComparisonResult.EQUAL) {
                startSeconds = getSecondsSince(healMicros);
                result = compareReplicas(healMicros, CONFIRMED_KEY_COUNT);
            }
            if (result == ComparisonResult.EQUAL) {
                return Optional.of(new Convergence(differedSeconds, startSeconds, getSecondsSince(healMicros)));
            }
            if (result == ComparisonResult.DIFFERENT) {
                differedSeconds = startSeconds;
            }
            Thread.sleep(POLL_INTERVAL);
        }
        return Optional.empty();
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
            return dumpNode(map, nodes, node, client, Locator.PARTITION_HASH_COUNT, (keyId, replicaCount, entry) -> {
                Version version = entry.version();
                if (entry.tombstone()) {
                    recorder.recordReplicaTombstone(node.id(), replicaCount, keyId, version.timestamp(), version.id());
                } else {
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

    private double getSecondsSince(long timeMicros) {
        return (double) (clock.getMicros() - timeMicros) / RunClock.MICROS_PER_SECOND;
    }

    private ComparisonResult compareReplicas(long healMicros, int maxKeyCount) throws InterruptedException {
        ClusterMap map = cluster.getMap();
        Set<Node> nodes = listReplicaNodes(map);
        var states = cluster.callNodes(nodes, STATE_TIMEOUT, (node, client) -> client.fetchState());
        long clusterTime = states.results().values().stream()
                .mapToLong(Reply.NodeState::timeMicros)
                .max()
                .orElse(0);
        if (!states.failures().isEmpty() || clusterTime == 0) {
            return ComparisonResult.INCONCLUSIVE;
        }
        var comparison = new ReplicaComparison(
                clusterTime - Math.min(REPLICATION_ALLOWANCE_MICROS, clock.getMicros() - healMicros));
        int hashBound = (int) Math.min(
                Locator.PARTITION_HASH_COUNT,
                (long) Locator.PARTITION_HASH_COUNT * maxKeyCount / dataset.getKeyCount());
        var dumps = cluster.callNodes(
                nodes,
                PAGE_TIMEOUT,
                (node, client) -> dumpNode(map, nodes, node, client, hashBound, comparison::addEntry));
        if (!dumps.failures().isEmpty()) {
            return ComparisonResult.INCONCLUSIVE;
        }
        if (comparison.countDifferentKeys() == 0) {
            return ComparisonResult.EQUAL;
        }
        return comparison.hasDifferenceUpTo(clusterTime - RETRY_ALLOWANCE_MICROS)
                ? ComparisonResult.DIFFERENT
                : ComparisonResult.INCONCLUSIVE;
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
    private Node dumpNode(
            ClusterMap map, Set<Node> nodes, Node node, AdminClient client, int hashBound, EntryConsumer consumer)
            throws IOException {
        int[] replicaCounts = map.getShards().stream()
                .mapToInt(shard -> !isReplica(shard, node)
                        ? 0
                        : (int) shard.members().stream()
                                .filter(member -> member.isServing() && nodes.contains(map.getNode(member.nodeId())))
                                .count())
                .toArray();
        client.dumpEntries(-1, hashBound, entry -> {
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

    private static Set<Node> listReplicaNodes(ClusterMap map) {
        return map.getShards().stream()
                .flatMap(shard -> shard.members().stream())
                .filter(Member::isServing)
                .map(member -> map.getNode(member.nodeId()))
                .collect(Collectors.toUnmodifiableSet());
    }
}
