package io.causalkv.backup;

import io.causalkv.backup.file.BackupBlocks;
import io.causalkv.backup.file.BackupDirectory;
import io.causalkv.backup.file.Item;
import io.causalkv.backup.file.Manifest;
import io.causalkv.backup.hold.ClusterHolds;
import io.causalkv.backup.load.BlockSource;
import io.causalkv.backup.load.BulkLoader;
import io.causalkv.backup.load.LoadState;
import io.causalkv.backup.load.LoadTarget;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Node;
import io.causalkv.core.map.Shard;
import io.causalkv.protocol.message.PurgeHold;
import io.causalkv.server.admin.AdminClient;
import io.causalkv.server.admin.LostShards;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import tools.jackson.databind.JsonNode;

/**
 * Fills the lost shards of a running cluster from one of its backups, and accepts the loss of the writes after that.
 * The items keep their versions, so every newer write or delete that has survived, or is made meanwhile, wins.
 *
 * @param target with the admin right on all keyspaces
 */
public record LostShardRestorer(LoadTarget target) {
    private static final long OLDEST_TIMESTAMP = 1;

    /** Returns the ids of the restored shards once they serve reads again. */
    public List<Integer> restoreShards(BackupDirectory directory) throws IOException {
        Manifest manifest = directory.readManifest();
        if (!manifest.clusterId().equals(Manifest.formatClusterId(target.map().getClusterId()))) {
            throw new IllegalArgumentException(
                    "the backup was taken from another cluster (" + manifest.clusterId() + ")");
        }
        var lostShards = new LostShards(target.map(), target.connector());
        List<Integer> shardIds = selectShards(lostShards.listShardIds());
        BackupRestorer.verifyBackup(directory, target.progress());
        lostShards.reopenShards(shardIds);
        // The horizon of a lost shard stands still.
        Map<Integer, Long> horizonsByShard = fetchMaxByShard(shardIds, "purge_horizon");
        try (ClusterHolds holds = target.connectToHolds()) {
            PurgeHold hold = openHold(holds, manifest);
            // What an earlier run wrote may have been lost again, so its progress does not count.
            target.readState(hold.name()).deleteState();
            LoadState state = target.readState(hold.name());
            new BulkLoader(target, holds, hold, state).loadPart(openSource(directory, manifest, horizonsByShard), 0);
            state.deleteState();
        }
        lostShards.acceptLoss(shardIds);
        return shardIds;
    }

    /** Leaves out shards with damaged ranges. Their lost rows are below the purge horizon, where no write is safe. */
    private List<Integer> selectShards(List<Integer> reportedIds) throws IOException {
        Set<Integer> lostIds = new TreeSet<>(reportedIds);
        Map<Integer, Long> lostRangeCounts = fetchMaxByShard(reportedIds, "lost_range_count");
        lostRangeCounts.values().removeIf(count -> count == 0);
        Set<Integer> damagedIds = lostRangeCounts.keySet();
        lostIds.removeAll(damagedIds);
        if (lostIds.isEmpty()) {
            throw new IllegalArgumentException(
                    damagedIds.isEmpty()
                            ? "no node reports a lost shard"
                            : "shards " + damagedIds
                                    + " have key ranges that are damaged on every replica, which a restore cannot"
                                    + " fill. Accept their loss, or restore into a new cluster");
        }
        return List.copyOf(lostIds);
    }

    /** Returns the highest value of a field of {@code ReplicaDiagnostics} among the replicas of each shard. */
    private Map<Integer, Long> fetchMaxByShard(List<Integer> shardIds, String fieldName) throws IOException {
        List<Node> members = shardIds.stream()
                .flatMap(shardId -> target.map().getShards().get(shardId).members().stream())
                .filter(Member::isServing)
                .map(member -> target.map().getNode(member.nodeId()))
                .distinct()
                .toList();
        var maxByShard = new TreeMap<Integer, Long>();
        for (Node member : members) {
            try (AdminClient admin = AdminClient.connect(target.connector().apply(member))) {
                for (JsonNode replica : admin.fetchStatus().diagnostics().required("replicas")) {
                    maxByShard.merge(
                            replica.requiredAt("/status/shard_id").asInt(),
                            replica.required(fieldName).asLong(),
                            Math::max);
                }
            }
        }
        maxByShard.keySet().retainAll(shardIds);
        if (maxByShard.size() < shardIds.size()) {
            throw new IOException("the members of shards " + shardIds + " have changed; run the command again");
        }
        return maxByShard;
    }

    private static PurgeHold openHold(ClusterHolds holds, Manifest manifest) throws IOException {
        String namePrefix = "lost-shards." + manifest.formatBackupId() + ".";
        for (PurgeHold hold : holds.listHolds()) {
            if (hold.isActive() && hold.name().startsWith(namePrefix)) {
                return hold;
            }
        }
        return holds.createHold(ClusterHolds.createUniqueName(namePrefix), OLDEST_TIMESTAMP, manifest.cutPosition(), 1);
    }

    private BlockSource openSource(BackupDirectory directory, Manifest manifest, Map<Integer, Long> horizonsByShard)
            throws IOException {
        // A survivor has each version up to its purge horizon, a newer one, or has purged the delete that followed it.
        Predicate<Item> mayBeLost = item -> {
            Shard shard = target.map().findShard(item.key().getLocator());
            return shard != null
                    && item.version().timestamp() > horizonsByShard.getOrDefault(shard.id(), Long.MAX_VALUE);
        };
        var blocks = new BackupBlocks(directory, manifest);
        return new BlockSource(
                blocks.getBlockCount(),
                index -> blocks.readBlock(index).stream()
                        .filter(mayBeLost)
                        .map(item -> item.toValue(item.version()))
                        .toList());
    }
}
