package io.causalkv.backup;

import io.causalkv.backup.repository.BackupContents;
import io.causalkv.backup.repository.BackupSummary;
import io.causalkv.backup.repository.Repository;
import io.causalkv.backup.repository.RepositoryAddress;
import io.causalkv.backup.repository.Routes;
import io.causalkv.backup.repository.Segment;
import io.causalkv.backup.store.StoreRefusedException;
import io.causalkv.backup.task.ClusterTasks;
import io.causalkv.backup.task.TaskSpec;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.FeatureLevels;
import io.causalkv.protocol.backup.BackupChain;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Adds one backup to a repository. The nodes write the rows that have changed since the newest backup there.
 *
 * @param retention for how long the nodes keep the deletes that the next backup needs
 * @param relocatableKeyspaces the restricted keyspaces that may be stored outside their regions
 */
public record RepositoryBackup(
        ClusterTasks cluster,
        Repository repository,
        BackupOptions options,
        Duration retention,
        Set<String> relocatableKeyspaces) {
    /**
     * A shard is scanned again once its increments are larger than its scans and than this, or are too many. That bounds the
     * work of a restore, and lets a prune free the older segments.
     */
    private static final long MIN_RESCAN_BYTES = 64 << 20;

    private static final int MAX_INCREMENT_COUNT = 1000;

    /** Continues an unfinished backup if there is one. With {@code isFull}, it uses no object of an earlier backup. */
    public BackupSummary takeBackup(boolean isFull) throws IOException {
        while (true) {
            try {
                return runAttempt(isFull);
            } catch (BackupDriver.RestrictionsChangedException _) {
                // The next attempt plans its routes again, and continues the draft.
            }
        }
    }

    private BackupSummary runAttempt(boolean isFull) throws IOException {
        ClusterMap map = cluster.fetchView().map();
        if (!FeatureLevels.hasLevel5(map)) {
            throw new IllegalArgumentException(FeatureLevels.describeMissingLevel5("a repository", map));
        }
        List<Long> numbers = repository.listNumbers();
        long number = numbers.isEmpty() ? 1 : numbers.getLast() + 1;
        Repository.Draft draft = repository.findDraft(number);
        BackupSummary previous = null;
        BackupContents earlier = draft != null && (draft.full() || !isFull) ? draft.contents() : null;
        BackupContents base = draft == null ? null : draft.contents();
        try {
            previous = numbers.isEmpty() ? null : repository.readSummary(numbers.getLast());
            if (earlier == null && previous != null) {
                // A full backup uses its regional stores too.
                BackupContents previousContents = repository.readContents(previous);
                earlier = isFull ? null : previousContents;
                base = base == null ? previousContents : base;
            }
        } catch (StoreRefusedException e) {
            if (!isFull) {
                throw new IOException(e.getMessage() + ". A backup with --full does not need it", e);
            }
        }
        Routes routes =
                Routes.planRoutes(map, repository.getAddress().urlsByRegion().keySet(), relocatableKeyspaces);
        long repositoryId = repository.initializeStores(map.getClusterId()).id();
        var destination = new RepositoryDestination(
                repositoryId,
                number,
                isFull || previous == null || (draft != null && draft.full()),
                Routes.findRestrictions(map));
        var hold = new ChainHold(cluster, repositoryId, retention, previous == null ? 0 : previous.cutPosition());
        try {
            BackupDriver.Result result =
                    new BackupDriver(cluster, hold, destination, options).runBackup(planStart(earlier, map, routes));
            if (FeatureLevels.hasLevel6(cluster.getMap())) {
                repository.raiseFormatVersion();
            }
            BackupSummary summary = repository.commitBackup(number, result.contents(), result.cut());
            hold.advanceHolds(result.contents(), summary.cutPosition());
            return summary;
        } catch (Repository.SupersededException e) {
            BackupSummary newest = repository.findBackup(null);
            hold.advanceHolds(repository.readContents(newest), newest.cutPosition());
            throw e;
        } catch (IOException | RuntimeException e) {
            base = destination.savedDraft != null ? destination.savedDraft : base;
            if (base == null) {
                hold.releaseHolds();
            } else {
                hold.resetHolds(base);
            }
            throw e;
        }
    }

    /** Returns what the backup keeps of {@code earlier}. */
    private BackupContents planStart(@Nullable BackupContents earlier, ClusterMap map, Routes routes) {
        var regionalUrls = new TreeMap<>(repository.getAddress().urlsByRegion());
        regionalUrls.remove(RepositoryAddress.MAIN_REGION);
        // After a reset of the control plane, a shard id may name other keys.
        if (earlier == null
                || earlier.map().getEpoch() > map.getEpoch()
                || !earlier.map()
                        .getProperties()
                        .resets()
                        .equals(map.getProperties().resets())) {
            return new BackupContents(map, BackupChain.EMPTY, List.of(), routes, regionalUrls);
        }
        BackupChain chain = earlier.chain();
        for (int shardId : listShardsToRescan(earlier, routes, regionalUrls)) {
            chain = chain.restartShard(shardId);
        }
        return new BackupContents(earlier.map(), chain, earlier.segments(), routes, regionalUrls);
    }

    static Set<Integer> listShardsToRescan(BackupContents earlier, Routes routes, Map<String, String> regionalUrls) {
        var shardIds = new TreeSet<Integer>();
        var sizesByShardId = new HashMap<Integer, ShardSize>();
        for (BackupContents.UsedSegment used : earlier.listUsedSegments()) {
            Segment segment = used.segment();
            used.shardIds()
                    .forEach(id -> sizesByShardId
                            .computeIfAbsent(id, _ -> new ShardSize())
                            .addSegment(segment));
            // The backup must not depend on rows that a new restriction or URL has left in the wrong store. A file
            // names its
            // region, so it would also follow a later change of that region's URL.
            if (segment.homesByKeyspace().keySet().stream().anyMatch(keyspace -> {
                String region = routes.findRegion(keyspace);
                return !region.equals(earlier.routes().findRegion(keyspace))
                        || !Objects.equals(
                                regionalUrls.get(region), earlier.regionalUrls().get(region));
            })) {
                shardIds.addAll(used.shardIds());
            }
        }
        sizesByShardId.forEach((shardId, size) -> {
            if (size.incrementBytes > Math.max(size.scanBytes, MIN_RESCAN_BYTES)
                    || size.incrementCount > MAX_INCREMENT_COUNT + shardId % MAX_INCREMENT_COUNT) {
                shardIds.add(shardId);
            }
        });
        return shardIds;
    }

    private static final class ShardSize {
        private long scanBytes;
        private long incrementBytes;
        private int incrementCount;

        void addSegment(Segment segment) {
            if (segment.incremental()) {
                incrementBytes += segment.storedBytes();
                incrementCount++;
            } else {
                scanBytes += segment.storedBytes();
            }
        }
    }

    private final class RepositoryDestination implements BackupDriver.Destination {
        private final long repositoryId;
        private final long number;
        private final boolean isFull;
        private final Map<String, List<String>> restrictions;
        private @Nullable BackupContents savedDraft;

        RepositoryDestination(long repositoryId, long number, boolean isFull, Map<String, List<String>> restrictions) {
            this.restrictions = restrictions;
            this.repositoryId = repositoryId;
            this.number = number;
            this.isFull = isFull;
        }

        @Override
        public TaskSpec.Target getTarget() {
            return new TaskSpec.Target(repository.getAddress(), repositoryId);
        }

        @Override
        public Map<String, List<String>> getRestrictions() {
            return restrictions;
        }

        @Override
        public ClusterTasks.ObjectReceiver getReceiver() {
            return ClusterTasks.ObjectReceiver.NONE;
        }

        @Override
        public String createSegmentName() {
            return Segment.createName(number);
        }

        @Override
        public void saveDraft(BackupContents contents) throws IOException {
            repository.writeDraft(number, new Repository.Draft(isFull, contents));
            savedDraft = contents;
        }
    }
}
