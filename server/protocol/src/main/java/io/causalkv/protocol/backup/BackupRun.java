package io.causalkv.protocol.backup;

import io.causalkv.core.context.Context;
import io.causalkv.core.context.Dot;
import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Shard;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Coordinates one backup, as a state machine: the caller runs its {@link Task}s on the nodes, and keeps the rows of those
 * that succeed. The newest version of each key among the exports of the {@link #getChain chain} is the backup.
 *
 * <p>It first scans the shards that the chain lacks, each part at any replica. It then repeats <em>rounds</em>, with one
 * cut of every shard at a common position, until one is causally closed. A round that fails shortens the next.
 */
public final class BackupRun {
    /** Bounds the time from the start of a round to its position. */
    static final long MAX_LEAD_MICROS = 16_000_000;

    private static final long RETRY_DELAY_MICROS = 500_000;

    /**
     * The cluster as one node has described it.
     *
     * @param map at least as new as the node's at {@code timeMicros}
     */
    public record ClusterView(ClusterMap map, NodeSet liveNodes, long timeMicros) {}

    public record Task(int nodeId, long generation, ExportRequest request) {}

    /**
     * A backup with every write that was acknowledged before its run, unless only {@code incompleteOrigins} and other
     * unreachable nodes have that write or its dependencies.
     */
    public record Cut(long position, List<Integer> incompleteOrigins) {}

    private record Source(int shardId, int nodeId) {}

    private final long scanBytes;
    private final Map<Integer, Task> tasksByShardId = new TreeMap<>();
    private final Map<Integer, Source> lastSourcesByShardId = new HashMap<>();
    private final Map<Source, Integer> failureCounts = new HashMap<>();
    private final Set<Source> expiredSources = new HashSet<>();
    private final Set<Integer> failedShardIds = new HashSet<>();

    private BackupChain chain;
    private ClusterMap map;
    private long leadMicros;
    private boolean wasRoundLate;
    private long retryAtMicros;
    private long lastCutPosition;
    private @Nullable CutCheck round;
    private @Nullable Cut cut;
    private @Nullable String problem;

    /**
     * @param map no older than that of {@code chain}
     * @param leadMicros above the time that a task takes to reach a node, plus the amount by which the position of an
     *     acknowledged write can be ahead of the time of a view
     * @param scanBytes the size of one scan, which a failure repeats
     */
    public BackupRun(BackupChain chain, ClusterMap map, long leadMicros, long scanBytes) {
        this.chain = chain.followMap(map);
        this.map = map;
        this.leadMicros = leadMicros;
        this.scanBytes = scanBytes;
    }

    public BackupChain getChain() {
        return chain;
    }

    /** Returns a map with the shards of {@link #getChain}. */
    public ClusterMap getMap() {
        return map;
    }

    /** Returns null until the backup is complete. */
    public @Nullable Cut getCut() {
        return cut;
    }

    /** Returns the cause of the last failure, or null if there was none. */
    public @Nullable String getProblem() {
        return problem;
    }

    public boolean hasRunningTasks() {
        return !tasksByShardId.isEmpty();
    }

    /** Returns the tasks to start now. Each must end in {@link #handleResult} or {@link #handleFailure}. */
    public List<Task> startTasks(ClusterView view) {
        finishRoundIfEnded(view);
        if (round != null || cut != null || !followMap(view.map)) {
            return List.of();
        }
        if (view.timeMicros >= retryAtMicros) {
            failedShardIds.clear();
            retryAtMicros = view.timeMicros + RETRY_DELAY_MICROS;
        }
        restartExpiredShards(view);
        if (chain.shards().stream().allMatch(BackupChain.ShardProgress::isScanned)) {
            return failedShardIds.isEmpty() ? startRound(view) : List.of();
        }
        return startScans(view);
    }

    /** Checks the cuts of a round whose tasks have all ended, and starts none. */
    public void finishRoundIfEnded(ClusterView view) {
        if (round != null && !hasRunningTasks()) {
            finishRound(round, view);
        }
    }

    public void handleResult(Task task, ExportResult result) {
        tasksByShardId.remove(task.request.shardId());
        chain = chain.addExport(task.request, result);
        if (round != null && result.coverage() != null) {
            round.coveragesByShardId().put(task.request.shardId(), result.coverage());
        }
    }

    public void handleFailure(Task task, ExportException failure) {
        var source = new Source(task.request.shardId(), task.nodeId);
        tasksByShardId.remove(source.shardId);
        failureCounts.merge(source, 1, Integer::sum);
        failedShardIds.add(source.shardId);
        switch (failure.getKind()) {
            case UNAVAILABLE -> {}
            case LATE -> wasRoundLate = true;
            case PURGED -> expiredSources.add(source);
            case RESET -> expiredSources.addAll(listSources(map.getShards().get(source.shardId)));
        }
        problem = failure.getMessage();
    }

    /** Returns false while a split waits for the running tasks, which also read the keys of the new shard. */
    private boolean followMap(ClusterMap latestMap) {
        if (latestMap.getEpoch() > map.getEpoch()) {
            if (latestMap.getShards().size() > map.getShards().size() && hasRunningTasks()) {
                return false;
            }
            map = latestMap;
            chain = chain.followMap(map);
        }
        return true;
    }

    private void restartExpiredShards(ClusterView view) {
        for (int shardId :
                expiredSources.stream().map(Source::shardId).distinct().toList()) {
            List<Source> liveSources = listSources(map.getShards().get(shardId)).stream()
                    .filter(source -> view.liveNodes.contains(source.nodeId))
                    .toList();
            if (!liveSources.isEmpty() && expiredSources.containsAll(liveSources)) {
                chain = chain.restartShard(shardId);
                expiredSources.removeIf(source -> source.shardId == shardId);
            }
        }
    }

    /** Each node runs one scan at a time. */
    private List<Task> startScans(ClusterView view) {
        var busyNodeIds = new HashSet<Integer>();
        tasksByShardId.values().forEach(task -> busyNodeIds.add(task.nodeId));
        var tasks = new ArrayList<Task>();
        for (Shard shard : map.getShards()) {
            BackupChain.ShardProgress progress = chain.shards().get(shard.id());
            if (progress.isScanned() || tasksByShardId.containsKey(shard.id()) || failedShardIds.contains(shard.id())) {
                continue;
            }
            listBestSources(shard, view).stream()
                    .filter(source -> !busyNodeIds.contains(source.nodeId))
                    .findFirst()
                    .ifPresent(source -> {
                        busyNodeIds.add(source.nodeId);
                        tasks.add(addTask(
                                source,
                                new ExportRequest(
                                        shard.id(), shard.rangeEpoch(), progress.nextLocator(), scanBytes, null, 0)));
                    });
        }
        return tasks;
    }

    private List<Task> startRound(ClusterView view) {
        if (map.getShards().stream()
                .anyMatch(shard -> listBestSources(shard, view).isEmpty())) {
            return List.of();
        }
        lastCutPosition = Math.max(lastCutPosition, view.timeMicros + leadMicros);
        round = new CutCheck(map, lastCutPosition, new TreeMap<>());
        var taskCountsByNodeId = new HashMap<Integer, Integer>();
        var tasks = new ArrayList<Task>();
        for (Shard shard : map.getShards()) {
            Source source = listBestSources(shard, view).stream()
                    .min(Comparator.comparingInt(candidate -> taskCountsByNodeId.getOrDefault(candidate.nodeId, 0)))
                    .orElseThrow();
            taskCountsByNodeId.merge(source.nodeId, 1, Integer::sum);
            SettledCursor cursor = chain.shards().get(shard.id()).cursor();
            tasks.add(
                    addTask(source, new ExportRequest(shard.id(), shard.rangeEpoch(), 0, 0, cursor, lastCutPosition)));
        }
        return tasks;
    }

    private void finishRound(CutCheck check, ClusterView view) {
        Map<Integer, ShardCoverage> coverages = check.coveragesByShardId();
        if (coverages.size() == map.getShards().size()) {
            if (view.timeMicros < check.cutPosition()
                    || coverages.values().stream().anyMatch(coverage -> coverage.epoch() > view.map.getEpoch())) {
                return;
            }
            CutCheck.Defect defect = check.findDefect(chain.dependencies(), view.map);
            if (defect == null) {
                acceptCut(check);
                return;
            }
            problem = defect.message();
            failedShardIds.add(defect.shardId());
            Source source = lastSourcesByShardId.get(defect.shardId());
            if (source != null) {
                failureCounts.merge(source, 1, Integer::sum);
            }
        }
        round = null;
        retryAtMicros = view.timeMicros + RETRY_DELAY_MICROS;
        leadMicros = wasRoundLate ? Math.min(MAX_LEAD_MICROS, 2 * leadMicros) : leadMicros;
        wasRoundLate = false;
    }

    private void acceptCut(CutCheck check) {
        cut = new Cut(check.cutPosition(), check.listIncompleteOrigins());
        round = null;
        if (!check.hasGap()) {
            // No frontier can cover less than this again, so limits can stand for the dots.
            Dependencies all = chain.dependencies();
            long maxPosition =
                    all.dots().stream().mapToLong(Dot::position).max().orElse(0);
            var limits = new Dependencies(all.limits().uniteWith(Context.of(0, maxPosition)), List.of());
            chain = new BackupChain(chain.shards(), limits, chain.nextGeneration());
        }
    }

    /** Returns the live replicas of {@code shard} that have failed least often. */
    private List<Source> listBestSources(Shard shard, ClusterView view) {
        List<Source> sources = listSources(shard).stream()
                .filter(source -> view.liveNodes.contains(source.nodeId) && !expiredSources.contains(source))
                .toList();
        if (sources.isEmpty()) {
            problem = "no replica of shard " + shard.id() + " is serving";
        }
        int minCount = sources.stream()
                .mapToInt(source -> failureCounts.getOrDefault(source, 0))
                .min()
                .orElse(0);
        return sources.stream()
                .filter(source -> failureCounts.getOrDefault(source, 0) == minCount)
                .toList();
    }

    private static List<Source> listSources(Shard shard) {
        return shard.members().stream()
                .filter(Member::isServing)
                .map(member -> new Source(shard.id(), member.nodeId()))
                .toList();
    }

    private Task addTask(Source source, ExportRequest request) {
        var task = new Task(source.nodeId, chain.shards().get(source.shardId).generation(), request);
        tasksByShardId.put(source.shardId, task);
        lastSourcesByShardId.put(source.shardId, source);
        return task;
    }
}
