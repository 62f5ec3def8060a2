package io.causalkv.audit.fault;

import io.causalkv.audit.check.Findings;
import io.causalkv.audit.check.Rule;
import io.causalkv.audit.history.HistoryClock;
import io.causalkv.audit.history.Item;
import io.causalkv.audit.traffic.ClusterAccess;
import io.causalkv.audit.traffic.Dataset;
import io.causalkv.audit.transaction.TransactionTraffic;
import io.causalkv.client.model.Address;
import io.causalkv.core.Key;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Site;
import io.causalkv.server.admin.AdminClient;
import io.causalkv.server.admin.DumpEntry;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Examines the nodes through their administrative commands, which bypass sessions and emulated faults. */
final class ClusterProbe {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final long SLOW_POLL_MILLIS = 1000;

    private final MapSource mapSource;
    private final ClusterAccess access;
    private final List<Dataset> datasets;
    private final Findings findings;

    /** Supplies the current map. */
    interface MapSource {
        ClusterMap getMap() throws IOException;
    }

    ClusterProbe(MapSource mapSource, ClusterAccess access, List<Dataset> datasets, Findings findings) {
        this.mapSource = mapSource;
        this.access = access;
        this.datasets = datasets;
        this.findings = findings;
    }

    /** Returns the replicas' sites by cohort and partition, and checks that no two replicas share a failure group. */
    List<List<List<String>>> listReplicaSites() throws IOException {
        ClusterMap map = mapSource.getMap();
        return datasets.stream()
                .map(dataset -> IntStream.range(0, Dataset.PARTITION_COUNT)
                        .mapToObj(
                                partition -> listReplicaSites(map, dataset.getKey(partition * Item.KEYS_PER_PARTITION)))
                        .toList())
                .toList();
    }

    List<List<String>> listLedgerReplicaSites() throws IOException {
        ClusterMap map = mapSource.getMap();
        return TransactionTraffic.listPartitionKeys().stream()
                .map(key -> listReplicaSites(map, key))
                .toList();
    }

    private List<String> listReplicaSites(ClusterMap map, Key key) {
        List<Site> sites = listReplicaIds(map, key).stream().map(map::getSiteOf).toList();
        List<String> groups = sites.stream()
                .flatMap(site -> Stream.concat(Stream.of(site.name()), site.failureGroups().stream())
                        .distinct())
                .toList();
        if (Set.copyOf(groups).size() < groups.size()) {
            findings.addViolation(
                    Rule.WEAK_ACKNOWLEDGMENT,
                    HistoryClock.readMicros(),
                    "replicas of %s share a group: %s".formatted(key, groups));
        }
        return sites.stream().map(Site::name).toList();
    }

    /** Returns whether any replica has a value or a tombstone of any key. */
    boolean containsAnyKey() throws IOException, InterruptedException {
        try {
            return fetchReplicas(listKeys()).values().stream()
                    .flatMap(entries -> entries.values().stream())
                    .anyMatch(Optional::isPresent);
        } catch (ExecutionException e) {
            throw new IOException(String.valueOf(e.getCause()), e);
        }
    }

    ReplicaComparison createComparison() {
        return new ReplicaComparison(listKeys());
    }

    /**
     * Polls until all nodes are available and {@code comparison} has converged. A poll counts only if it ends by {@code
     * deadlineMicros}.
     *
     * @return the last difference, or an empty result if there is none
     */
    Optional<String> waitForConvergence(ReplicaComparison comparison, long deadlineMicros)
            throws IOException, InterruptedException {
        boolean allAvailable = false;
        while (comparison.findDifference().isPresent() && HistoryClock.readMicros() < deadlineMicros) {
            long startMicros = HistoryClock.readMicros();
            try {
                if (!allAvailable) {
                    // Until this succeeds, lookups would be discarded, and would slow down the recovering nodes.
                    fetchReplicas(List.of());
                    allAvailable = true;
                }
                var replicas = fetchReplicas(comparison.getPendingKeys());
                if (HistoryClock.readMicros() <= deadlineMicros) {
                    comparison.addPoll(replicas);
                }
            } catch (ExecutionException e) {
                allAvailable = false;
                comparison.addFailedPoll(String.valueOf(e.getCause()));
            }
            long pollMillis = (HistoryClock.readMicros() - startMicros) / 1000;
            if (pollMillis > SLOW_POLL_MILLIS) {
                FaultControl.logEvent(String.format(Locale.ROOT, "a poll of the replicas took %d ms", pollMillis));
            }
            if (comparison.findDifference().isPresent()) {
                Thread.sleep(POLL_INTERVAL);
            }
        }
        return comparison.findDifference();
    }

    /** Asks all nodes at once, so that a poll takes as long as the slowest node and not as all of them together. */
    private Map<Key, Map<Integer, Optional<DumpEntry>>> fetchReplicas(Collection<Key> keys)
            throws IOException, InterruptedException, ExecutionException {
        ClusterMap map = mapSource.getMap();
        Map<Integer, List<Key>> keysByNodeId = new HashMap<>();
        map.getNodes().forEach(node -> keysByNodeId.put(node.id(), new ArrayList<>()));
        keys.forEach(key -> listReplicaIds(map, key)
                .forEach(nodeId ->
                        Objects.requireNonNull(keysByNodeId.get(nodeId)).add(key)));
        Map<Integer, Future<Map<Key, Optional<DumpEntry>>>> replies = new TreeMap<>();
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            keysByNodeId.forEach((nodeId, heldKeys) ->
                    replies.put(nodeId, executor.submit(() -> fetchEntries(map, nodeId, heldKeys))));
        }
        Map<Key, Map<Integer, Optional<DumpEntry>>> replicas = new HashMap<>();
        for (var reply : replies.entrySet()) {
            reply.getValue()
                    .get()
                    .forEach((key, entry) ->
                            replicas.computeIfAbsent(key, _ -> new TreeMap<>()).put(reply.getKey(), entry));
        }
        return replicas;
    }

    private Map<Key, Optional<DumpEntry>> fetchEntries(ClusterMap map, int nodeId, List<Key> keys) throws IOException {
        try (AdminClient client = access.connectAdminClient(Address.of(map.getNode(nodeId)))) {
            var status = client.fetchStatus();
            if (!status.available()) {
                throw new IOException(String.format(
                        Locale.ROOT,
                        "node %d at %s is not available",
                        nodeId,
                        map.getSiteOf(nodeId).name()));
            }
            boolean isBatching = status.metrics().getOrDefault("poll_interval_micros", 0L) > 0;
            findings.incrementCount("polls of a node that was " + (isBatching ? "batching" : "not batching"));
            Map<Key, Optional<DumpEntry>> entries = new HashMap<>();
            keys.forEach(key -> entries.put(key, Optional.empty()));
            client.fetchEntries(keys).forEach(entry -> entries.put(entry.key(), Optional.of(entry)));
            return entries;
        }
    }

    List<Key> listKeys() {
        return datasets.stream()
                .flatMap(dataset -> IntStream.range(0, Dataset.KEY_COUNT).mapToObj(dataset::getKey))
                .toList();
    }

    static List<Integer> listReplicaIds(ClusterMap map, Key key) {
        return Objects.requireNonNull(map.findShard(key.getLocator())).members().stream()
                .map(Member::nodeId)
                .toList();
    }
}
