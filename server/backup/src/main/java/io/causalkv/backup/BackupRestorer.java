package io.causalkv.backup;

import static io.causalkv.topology.placement.PlacementReport.formatNode;

import io.causalkv.backup.file.BackupBlocks;
import io.causalkv.backup.file.BackupDirectory;
import io.causalkv.backup.file.ItemConsumer;
import io.causalkv.backup.file.Manifest;
import io.causalkv.backup.hold.ClusterHolds;
import io.causalkv.backup.load.BlockSource;
import io.causalkv.backup.load.BulkLoader;
import io.causalkv.backup.load.LoadState;
import io.causalkv.backup.load.LoadTarget;
import io.causalkv.core.Version;
import io.causalkv.core.map.Node;
import io.causalkv.protocol.message.PurgeHold;
import io.causalkv.server.admin.AdminClient;
import io.causalkv.server.admin.LostShards;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Verifies a backup, and writes it into a new cluster. That cluster has another id, so it refuses the tokens of the old
 * one, which may depend on writes after the cut.
 *
 * <p>A restore is an import that begins only in an empty cluster, so it loses to every write and delete of that
 * cluster. Its {@link PurgeHold} records which backup it writes.
 *
 * @param target with the admin right on all keyspaces
 */
public record BackupRestorer(LoadTarget target) {
    private static final String HOLD_PREFIX = "backup.";
    private static final int MAX_CONCURRENT_NODES = 64;

    /** Reads every item, and throws {@link IOException} if anything is missing or damaged. */
    public static Manifest verifyBackup(BackupDirectory directory, Progress progress) throws IOException {
        return verifyBackup(directory, progress, _ -> {});
    }

    static Manifest verifyBackup(BackupDirectory directory, Progress progress, ItemConsumer visitor)
            throws IOException {
        Manifest manifest = directory.readManifest();
        var itemCount = new AtomicLong();
        directory.readItems(manifest, item -> {
            visitor.acceptItem(item);
            progress.reportProgress("Verifying", itemCount.incrementAndGet(), manifest.itemCount());
        });
        return manifest;
    }

    /**
     * Returns when every item is saved, and visible to new sessions at all live sites. It writes nothing unless the whole
     * backup is intact.
     *
     * @param resume whether to continue a restore of this backup; if that has finished, nothing is written
     */
    public Manifest restoreBackup(BackupDirectory directory, boolean resume) throws IOException {
        Manifest manifest = directory.readManifest();
        checkCompatible(manifest);
        String namePrefix = HOLD_PREFIX + manifest.formatBackupId() + ".";
        try (ClusterHolds holds = target.connectToHolds()) {
            PurgeHold earlier = findEarlierRestore(holds, namePrefix, resume);
            PurgeHold hold = earlier != null ? earlier : beginRestore(holds, namePrefix);
            LoadState state = target.readState("restore").bindToHold(hold);
            if (hold.isActive()) {
                try {
                    checkBackup(directory, state);
                } catch (IOException | IllegalArgumentException e) {
                    if (earlier == null) {
                        holds.cancelHold(hold);
                    }
                    throw e;
                }
                new BulkLoader(target, holds, hold, state).loadPart(openSource(directory, manifest, hold), 0);
            }
            state.deleteState();
        }
        return manifest;
    }

    private void checkCompatible(Manifest manifest) {
        if (manifest.clusterId().equals(Manifest.formatClusterId(target.map().getClusterId()))) {
            throw new IllegalArgumentException("the backup was taken from this cluster (" + manifest.clusterId()
                    + "). Restore it into a new one, which refuses the sessions that have seen later writes,"
                    + " or add --lost-shards");
        }
        List<String> missingHomes = manifest.parts().stream()
                .flatMap(part -> part.homes().stream())
                .distinct()
                .filter(home -> target.map().findSite(home) == null)
                .toList();
        if (!missingHomes.isEmpty()) {
            throw new IllegalArgumentException("the backup has keys whose homes are not sites of this cluster: "
                    + String.join(", ", missingHomes));
        }
        Residency.checkRestrictions(manifest.regionsByKeyspace(), target.map(), target.relocatableKeyspaces());
    }

    /** Returns the restore to continue, or null if the cluster has had none but cancelled ones. */
    private static @Nullable PurgeHold findEarlierRestore(ClusterHolds holds, String namePrefix, boolean resume)
            throws IOException {
        PurgeHold earlier = null;
        for (PurgeHold hold : holds.listHolds()) {
            if (hold.name().startsWith(HOLD_PREFIX) && (hold.isActive() || hold.isFinished())) {
                if (!hold.name().startsWith(namePrefix)) {
                    throw new IllegalArgumentException("the cluster is not empty: it has a restore of another backup ("
                            + hold.name() + "). Restore this one into a new cluster");
                }
                earlier = hold;
            }
        }
        if (earlier != null && !resume) {
            throw new IllegalArgumentException("the cluster is not empty: a restore of this backup "
                    + (earlier.isActive() ? "has begun. To continue it, add --resume" : "has finished"));
        }
        return earlier;
    }

    private PurgeHold beginRestore(ClusterHolds holds, String namePrefix) throws IOException {
        long timestamp = holds.findTimestampBefore(target.startNanos());
        List<Integer> lostShardIds = new LostShards(target.map(), target.connector()).listShardIds();
        if (!lostShardIds.isEmpty()) {
            throw new IllegalArgumentException("the cluster is not new: it has lost data in shards " + lostShardIds);
        }
        List<Callable<Node>> checks = target.map().getNodes().stream()
                .<Callable<Node>>map(node -> () -> checkNodeIsEmpty(node))
                .toList();
        ParallelTasks.runTasks(checks, MAX_CONCURRENT_NODES);
        return holds.createHold(ClusterHolds.createUniqueName(namePrefix), timestamp, timestamp, 1);
    }

    private Node checkNodeIsEmpty(Node node) throws IOException {
        try (AdminClient admin = AdminClient.connect(target.connector().apply(node))) {
            admin.dumpEntries(entry -> {
                throw new IllegalArgumentException("the cluster is not empty: %s holds %s%s. Restore into a new cluster"
                        .formatted(
                                formatNode(target.map(), node.id()),
                                entry.tombstone() ? "the deletion of " : "",
                                entry.key()));
            });
        }
        return node;
    }

    private void checkBackup(BackupDirectory directory, LoadState state) throws IOException {
        if (!state.hasWritingBegun()) {
            Manifest manifest = verifyBackup(directory, target.progress(), item -> target.checkKey(item.key()));
            state.setCheck(LoadState.Check.forItemCount(manifest.itemCount()));
        }
    }

    private static BlockSource openSource(BackupDirectory directory, Manifest manifest, PurgeHold hold)
            throws IOException {
        var blocks = new BackupBlocks(directory, manifest);
        return new BlockSource(
                blocks.getBlockCount(),
                index -> blocks.readBlock(index).stream()
                        .map(item -> item.toValue(
                                new Version(hold.minTimestamp(), item.version().id())))
                        .toList());
    }
}
