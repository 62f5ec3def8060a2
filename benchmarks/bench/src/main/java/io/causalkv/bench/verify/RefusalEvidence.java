package io.causalkv.bench.verify;

import io.causalkv.bench.admin.TargetCluster;
import io.causalkv.bench.plan.FaultPeriod;
import io.causalkv.bench.plan.LatencyBudget;
import io.causalkv.bench.plan.RunClock;
import io.causalkv.bench.plan.RunPlan;
import io.causalkv.checker.FaultTimeline;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Node;
import io.causalkv.core.map.Shard;
import io.causalkv.core.map.Site;
import io.causalkv.server.admin.DumpEntry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * What the checker needs to judge failed operations: the workload's faults, and the versions that replicas held.
 *
 * <p>A refused key is looked up at its replicas a second or two later. A replica's version only grows, so this is an
 * upper bound on what it could have returned, and so is the resulting count of avoidable refusals.
 */
public final class RefusalEvidence implements FaultTimeline {
    private static final int MAX_KEYS_PER_ROUND = 4096;
    private static final int MAX_OBSERVATIONS = 4_000_000;
    private static final Duration TIMEOUT = Duration.ofSeconds(2);
    private static final Duration ROUND_INTERVAL = Duration.ofMillis(250);

    private final RunPlan plan;
    private final TargetCluster cluster;
    /** Each map, by the time at which it was first seen. */
    private final NavigableMap<Long, ClusterMap> mapsByStartMicros = new TreeMap<>();

    private final Set<Integer> pendingKeyIds = ConcurrentHashMap.newKeySet();
    /** By key id, in time order. */
    private final Map<Integer, List<Observation>> observations = new HashMap<>();

    private final Map<Route, Boolean> writableByRoute = new HashMap<>();
    private int observationCount;

    private record Route(int mapEpoch, FaultPeriod period, int siteId, int shardId) {}

    private record Observation(
            int nodeId, long timeMicros, @Nullable Version version) {}

    public RefusalEvidence(RunPlan plan, TargetCluster cluster) {
        this.plan = plan;
        this.cluster = cluster;
        mapsByStartMicros.put(Long.MIN_VALUE, plan.map());
    }

    /** Queues the keys whose reads failed in {@code second}, unless no part of that second is judged. Thread-safe. */
    public void addRefusedKeys(int second, int[] keyIds) {
        long startMicros = second * RunClock.MICROS_PER_SECOND;
        long lastMicros = startMicros + RunClock.MICROS_PER_SECOND - 1;
        if (isJudged(startMicros, startMicros) || isJudged(lastMicros, lastMicros)) {
            for (int index = 0; index < keyIds.length && pendingKeyIds.size() < MAX_KEYS_PER_ROUND; index++) {
                pendingKeyIds.add(keyIds[index]);
            }
        }
    }

    /** Looks up queued keys until the thread is interrupted. Join that thread before judging. */
    public void collectEvidence(RunClock clock) {
        try {
            while (observationCount < MAX_OBSERVATIONS) {
                Thread.sleep(ROUND_INTERVAL);
                recordMap(cluster.getMap(), clock.getMicros());
                List<Integer> keyIds = List.copyOf(pendingKeyIds);
                keyIds.forEach(pendingKeyIds::remove);
                lookUpKeys(keyIds, clock.getMicros());
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** Judges the operations that end from {@code nowMicros} on by {@code map}, if it is newer. */
    private void recordMap(ClusterMap map, long nowMicros) {
        if (map.getEpoch() > getMapAt(nowMicros).getEpoch()) {
            mapsByStartMicros.put(nowMicros, map);
        }
    }

    @Override
    public boolean isJudged(long startMicros, long endMicros) {
        return plan.schedule().isJudged(startMicros, endMicros);
    }

    @Override
    public boolean isWritable(int site, int key, long startMicros, long endMicros) {
        ClusterMap map = getMapAt(endMicros);
        FaultPeriod period = plan.schedule().getPeriodAt(startMicros);
        Shard shard = getShard(map, key);
        return writableByRoute.computeIfAbsent(
                new Route(map.getEpoch(), period, site, shard.id()),
                _ -> LatencyBudget.computeBudget(map, period, findUsableSite(map, period, site), shard)
                        .writable());
    }

    @Override
    public Holding findNewestReachable(int site, int key, long startMicros, long endMicros) {
        ClusterMap map = getMapAt(endMicros);
        FaultPeriod period = plan.schedule().getPeriodAt(startMicros);
        List<Node> replicas = period.findReachableReplicas(map, findUsableSite(map, period, site), getShard(map, key));
        if (replicas.isEmpty()) {
            return new Holding.Unreachable();
        }
        Version newest = null;
        for (Node replica : replicas) {
            Observation observation = observations.getOrDefault(key, List.of()).stream()
                    .filter(each -> each.nodeId == replica.id() && each.timeMicros >= endMicros)
                    .findFirst()
                    .orElse(null);
            if (observation == null) {
                return new Holding.Unknown();
            }
            if (observation.version != null && (newest == null || observation.version.isNewerThan(newest))) {
                newest = observation.version;
            }
        }
        return newest == null ? new Holding.Absent() : new Holding.Version(newest.timestamp(), newest.id());
    }

    private void lookUpKeys(List<Integer> keyIds, long nowMicros) throws InterruptedException {
        ClusterMap map = cluster.getMap();
        FaultPeriod period = plan.schedule().getPeriodAt(nowMicros);
        Map<Node, List<Integer>> keyIdsByNode = new HashMap<>();
        for (int keyId : keyIds) {
            for (Member member : getShard(map, keyId).members()) {
                if (member.isServing() && !period.isNodeDown(member.nodeId())) {
                    keyIdsByNode
                            .computeIfAbsent(map.getNode(member.nodeId()), node -> new ArrayList<>())
                            .add(keyId);
                }
            }
        }
        var replies = cluster.callNodes(keyIdsByNode.keySet(), TIMEOUT, (node, client) -> {
            List<Key> keys = keyIdsByNode.getOrDefault(node, List.of()).stream()
                    .map(plan.dataset()::createKey)
                    .toList();
            return client.fetchEntries(keys);
        });
        replies.results().forEach((node, entries) -> {
            Map<Integer, Version> versions = new HashMap<>();
            for (DumpEntry entry : entries) {
                versions.put(plan.dataset().findKeyId(entry.key()), entry.version());
            }
            for (int keyId : keyIdsByNode.getOrDefault(node, List.of())) {
                observations
                        .computeIfAbsent(keyId, _ -> new ArrayList<>())
                        .add(new Observation(node.id(), nowMicros, versions.get(keyId)));
                observationCount++;
            }
        });
    }

    private ClusterMap getMapAt(long timeMicros) {
        return Objects.requireNonNull(mapsByStartMicros.floorEntry(timeMicros)).getValue();
    }

    private Shard getShard(ClusterMap map, int keyId) {
        return RunPlan.getShard(map, plan.dataset().createKey(keyId));
    }

    private static Site findUsableSite(ClusterMap map, FaultPeriod period, int siteId) {
        return map.getSites().get(period.findUsableSite(siteId));
    }
}
