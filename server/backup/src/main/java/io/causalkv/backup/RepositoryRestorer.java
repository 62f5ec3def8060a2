package io.causalkv.backup;

import io.causalkv.backup.hold.ClusterHolds;
import io.causalkv.backup.load.LoadTarget;
import io.causalkv.backup.repository.BackupContents;
import io.causalkv.backup.repository.BackupContents.UsedSegment;
import io.causalkv.backup.repository.BackupSummary;
import io.causalkv.backup.repository.Repository;
import io.causalkv.backup.store.StoreRefusedException;
import io.causalkv.backup.task.ClusterTasks;
import io.causalkv.backup.task.TaskSpec;
import io.causalkv.core.Key;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.FeatureLevels;
import io.causalkv.core.map.Member;
import io.causalkv.protocol.model.PurgeHold;
import java.io.IOException;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Gatherers;

/**
 * Restores one backup of a repository. Every node downloads the files of its own replicas, and ingests them with their
 * versions, so no row crosses the WAN twice and every write of the new cluster wins. A node whose replicas change, or that
 * restarts, begins again. The restore ends when no node has had to since all had finished.
 */
public final class RepositoryRestorer {
    private static final int SEGMENTS_PER_TASK = 256;
    private static final Duration RETRY_DELAY = Duration.ofMillis(250);

    /** A node needs some time to learn of the hold, and to settle the backup's time. */
    private static final Duration MIN_RETRY_TIMEOUT = Duration.ofSeconds(10);

    private interface NodeAction {
        void run(int nodeId) throws IOException;
    }

    private record RetryPolicy(ClusterTasks cluster, RestoreHolds holds, PurgeHold hold) {
        /** Throws if {@code failure} is final. */
        void waitForRetry(RetryDeadline deadline, IOException failure) throws IOException {
            deadline.recordFailure(System.nanoTime());
            holds.checkNotCancelled(hold);
            if (failure instanceof StoreRefusedException || deadline.hasPassed(System.nanoTime())) {
                throw failure;
            }
            Futures.sleep(RETRY_DELAY);
            cluster.refreshMap();
        }
    }

    private final LoadTarget target;
    private final BackupSummary backup;
    private final Set<String> keyspaces;
    private final BackupContents contents;
    private final TaskSpec.Target source;
    private final Map<Integer, NodeRestore> nodesById = new ConcurrentHashMap<>();
    private final AtomicLong rowCount = new AtomicLong();
    private long totalRowCount;

    /** {@code keyspaces} are those to restore, or none for all. */
    public RepositoryRestorer(LoadTarget target, Repository repository, BackupSummary backup, Set<String> keyspaces)
            throws IOException {
        this.target = target;
        this.backup = backup;
        this.keyspaces = new TreeSet<>(keyspaces);
        contents = repository.readContents(backup);
        source = new TaskSpec.Target(
                repository.getAddress(), repository.readIdentity().id());
    }

    /** Returns when every replica has its rows durably. With {@code resume}, it continues a restore of the same rows. */
    public void restoreBackup(boolean resume) throws IOException {
        checkCompatible();
        String restoreId = formatIdPrefix(backup)
                + (keyspaces.isEmpty()
                        ? ""
                        : HexFormat.of().toHexDigits(keyspaces.toString().hashCode()));
        try (ClusterHolds holds = target.connectToHolds();
                var cluster = new ClusterTasks(target.map(), target.connector())) {
            var restoreHolds = new RestoreHolds(target, holds, restoreId, !keyspaces.isEmpty());
            PurgeHold hold = restoreHolds.openHold(resume, (name, timestamp) -> {
                waitUntilCutHasPassed(holds);
                checkEmpty(cluster);
                return PurgeHold.createIngestion(
                        name,
                        target.user(),
                        Math.max(timestamp, backup.cutPosition()),
                        FeatureLevels.hasLevel6(target.map()) ? keyspaces : Set.of());
            });
            if (!hold.isFinished()) {
                var policy = new RetryPolicy(cluster, restoreHolds, hold);
                try {
                    checkNoFields(cluster, holds, hold, restoreHolds.isNew(hold), policy);
                    ingestOnAllNodes(cluster, hold.name(), policy);
                } catch (RestoreCancelledException e) {
                    throw e;
                } catch (IOException e) {
                    throw new IOException(e.getMessage() + ". The restore is unfinished; continue it with --resume", e);
                }
            }
            // Also for a finished restore, since nodes that share no shard with the others may have missed its end.
            if (!holds.publishHold(hold.withFinishedPart(0)).isFinished()) {
                throw new IOException("no node has recorded the end of the restore; run it again with --resume");
            }
        }
    }

    /** Returns the backup of the cluster's unfinished restore if {@code repository} has it, and otherwise the newest. */
    public static BackupSummary findResumedBackup(LoadTarget target, Repository repository) throws IOException {
        BackupSummary newest = repository.findBackup(null);
        Optional<PurgeHold> restore;
        try (ClusterHolds holds = target.connectToHolds()) {
            restore = holds.listHolds().stream()
                    .filter(hold -> hold.isIngestion() && hold.isActive())
                    .findFirst();
        }
        for (long number :
                restore.isEmpty() ? List.<Long>of() : repository.listNumbers().reversed()) {
            BackupSummary backup = repository.readSummary(number);
            if (restore.get().name().contains(formatIdPrefix(backup))) {
                return backup;
            }
        }
        return newest;
    }

    private static String formatIdPrefix(BackupSummary backup) {
        return backup.clusterId() + "." + backup.cutPosition() + ".r";
    }

    private void checkCompatible() {
        ClusterMap map = target.map();
        if (!FeatureLevels.hasLevel5(map)) {
            throw new IllegalArgumentException(FeatureLevels.describeMissingLevel5("a repository", map));
        }
        // The files enter the stores as they are, and a lower level would not apply a hash's tombstone.
        int backupLevel = contents.map().getProperties().featureLevel();
        if (backupLevel > map.getProperties().featureLevel()) {
            throw new IllegalArgumentException("the backup has feature level " + backupLevel
                    + ", and the cluster is at level " + map.getProperties().featureLevel()
                    + "; upgrade every node, then run 'causalkv topology upgrade'");
        }
        Map<String, Set<String>> homesByKeyspace = contents.collectHomesByKeyspace();
        for (String keyspace : keyspaces) {
            if (!homesByKeyspace.containsKey(keyspace)) {
                throw new IllegalArgumentException("the backup has no items of keyspace '%s'; its keyspaces are %s"
                        .formatted(keyspace, homesByKeyspace.keySet()));
            }
        }
        homesByKeyspace.keySet().removeIf(keyspace -> !keyspaces.isEmpty() && !keyspaces.contains(keyspace));
        BackupRestorer.checkCompatible(
                target,
                backup.clusterId(),
                homesByKeyspace.values().stream().flatMap(Set::stream).toList(),
                Residency.findRestrictions(contents.map(), homesByKeyspace.keySet()));
        homesByKeyspace.keySet().forEach(keyspace -> target.checkKeyspace(Key.of(keyspace, "*")));
    }

    private Duration getRetryTimeout() {
        return Collections.max(List.of(target.retryTimeout(), MIN_RETRY_TIMEOUT));
    }

    /** The rows keep their versions, so a write must not pass for a later one before every clock of this cluster is above them. */
    private void waitUntilCutHasPassed(ClusterHolds holds) throws IOException {
        Duration lead =
                Duration.of(backup.cutPosition() - holds.findTimestampBefore(System.nanoTime()), ChronoUnit.MICROS);
        if (lead.compareTo(getRetryTimeout()) > 0) {
            throw new IllegalArgumentException(
                    "the backup's time is " + lead.toSeconds()
                            + " s ahead of this cluster's, so its rows would replace new writes. Correct the clocks, or restore it later");
        }
        if (lead.isPositive()) {
            Futures.sleep(lead);
        }
    }

    /** Also shows that every node is up, and can read the repository. */
    private void checkEmpty(ClusterTasks cluster) throws IOException {
        runOnAllNodes(
                target.map(), nodeId -> cluster.runTask(nodeId, new TaskSpec.CheckEmpty(source, keyspaces), _ -> {}));
    }

    /** The nodes refuse fields only since they know {@code hold}, and a restored expiry could delete one from after {@link #checkEmpty}. */
    private void checkNoFields(
            ClusterTasks cluster, ClusterHolds holds, PurgeHold hold, boolean isNew, RetryPolicy policy)
            throws IOException {
        if (!FeatureLevels.hasLevel6(target.map())) {
            return;
        }
        var spec = new TaskSpec.CheckNoFields(hold.name(), backup.cutPosition());
        var deadline = new RetryDeadline(getRetryTimeout());
        while (true) {
            try {
                holds.waitUntilWritesAreVisible();
                runOnAllNodes(cluster.getMap(), nodeId -> cluster.runTask(nodeId, spec, _ -> {}));
                return;
            } catch (InterruptedException _) {
                throw Futures.createInterruption();
            } catch (IllegalArgumentException e) {
                if (isNew) {
                    holds.cancelHold(hold);
                }
                throw e;
            } catch (IOException e) {
                policy.waitForRetry(deadline, e);
            }
        }
    }

    private void ingestOnAllNodes(ClusterTasks cluster, String holdName, RetryPolicy policy) throws IOException {
        var hasChanged = new AtomicBoolean(true);
        while (hasChanged.getAndSet(false)) {
            ClusterMap map = cluster.getMap();
            Map<Integer, List<UsedSegment>> segmentsByNodeId = assignSegments(map);
            totalRowCount = segmentsByNodeId.values().stream()
                    .flatMap(List::stream)
                    .mapToLong(used -> used.segment().rowCount())
                    .sum();
            runOnAllNodes(map, nodeId -> {
                NodeRestore node = nodesById.computeIfAbsent(nodeId, _ -> new NodeRestore(cluster, holdName, nodeId));
                if (!node.confirmOrRestore(map, segmentsByNodeId.getOrDefault(nodeId, List.of()), policy)) {
                    hasChanged.set(true);
                }
            });
            hasChanged.compareAndSet(false, cluster.fetchView().map().getEpoch() != map.getEpoch());
        }
    }

    /** Returns, by node id, the segments that may have rows of the node's replicas. */
    private Map<Integer, List<UsedSegment>> assignSegments(ClusterMap map) {
        Map<Integer, Set<Integer>> overlaps = ShardOverlaps.findOverlaps(contents.map(), map);
        Map<Integer, List<UsedSegment>> segmentsByNodeId = new HashMap<>();
        for (UsedSegment used : contents.listUsedSegments()) {
            if (keyspaces.isEmpty()
                    || !Collections.disjoint(
                            keyspaces, used.segment().homesByKeyspace().keySet())) {
                used.shardIds().stream()
                        .flatMap(id -> overlaps.getOrDefault(id, Set.of()).stream())
                        .flatMap(id -> map.getShards().get(id).members().stream())
                        .filter(Member::isParticipant)
                        .map(Member::nodeId)
                        .distinct()
                        .forEach(id -> segmentsByNodeId
                                .computeIfAbsent(id, _ -> new ArrayList<>())
                                .add(used));
            }
        }
        return segmentsByNodeId;
    }

    private static void runOnAllNodes(ClusterMap map, NodeAction action) throws IOException {
        List<Callable<Integer>> tasks = map.findParticipantIds().stream()
                .<Callable<Integer>>mapToObj(nodeId -> () -> {
                    action.run(nodeId);
                    return nodeId;
                })
                .toList();
        ParallelTasks.runTasks(tasks, tasks.size());
    }

    /** The progress of one node. */
    private final class NodeRestore {
        private final ClusterTasks cluster;
        private final String holdName;
        private final int nodeId;

        /** Identifies the replicas of the last attempt; see {@link TaskSpec.Ingest}. */
        private long replicasId;

        private boolean isFinished;
        private long nodeRowCount;
        private long maxNodeRowCount;
        private final RetryDeadline deadline = new RetryDeadline(getRetryTimeout());

        NodeRestore(ClusterTasks cluster, String holdName, int nodeId) {
            this.cluster = cluster;
            this.holdName = holdName;
            this.nodeId = nodeId;
        }

        /** Returns true if the node has had all its rows since an earlier call. Otherwise it sends them. */
        boolean confirmOrRestore(ClusterMap map, List<UsedSegment> segments, RetryPolicy policy) throws IOException {
            deadline.recordProgress();
            while (cluster.getMap().getEpoch() == map.getEpoch()) {
                try {
                    return tryRestore(map, segments);
                } catch (IOException e) {
                    policy.waitForRetry(deadline, e);
                }
            }
            return false;
        }

        private boolean tryRestore(ClusterMap map, List<UsedSegment> segments) throws IOException {
            long currentId = ingestSegments(map, List.of());
            if (currentId == replicasId && isFinished) {
                return true;
            }
            maxNodeRowCount = currentId == replicasId ? maxNodeRowCount : 0;
            replicasId = currentId;
            isFinished = false;
            countRows(-nodeRowCount);
            for (List<UsedSegment> batch : segments.stream()
                    .gather(Gatherers.windowFixed(SEGMENTS_PER_TASK))
                    .toList()) {
                if (ingestSegments(map, batch) != replicasId) {
                    return false;
                }
            }
            isFinished = true;
            return false;
        }

        private long ingestSegments(ClusterMap map, List<UsedSegment> segments) throws IOException {
            var spec = new TaskSpec.Ingest(
                    source,
                    holdName,
                    map.getEpoch(),
                    backup.cutPosition(),
                    segments,
                    segments.stream().anyMatch(UsedSegment::partial) ? contents.map() : null,
                    keyspaces,
                    target.maxItemsPerSecond());
            return cluster.runTask(nodeId, spec, this::countRows).number();
        }

        private void countRows(long count) {
            nodeRowCount += count;
            if (nodeRowCount > maxNodeRowCount) {
                maxNodeRowCount = nodeRowCount;
                deadline.recordProgress();
            }
            target.progress().reportProgress("Restoring", rowCount.addAndGet(count), totalRowCount);
        }
    }
}
