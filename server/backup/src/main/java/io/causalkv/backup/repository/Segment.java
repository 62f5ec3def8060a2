package io.causalkv.backup.repository;

import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.UUID;

/**
 * The objects of one export of one shard, which has at least one row. They are in the directory {@code name}: a {@link
 * SegmentIndex}, and its files.
 *
 * @param shardCount that of the map under which it was read. It has no rows of the other shards of that map
 * @param generation see {@link io.causalkv.protocol.backup.BackupChain.ShardProgress}
 * @param incremental whether it has a cut's changes, and not a scan's key range
 * @param rowCount includes tombstones
 * @param rowBytes the size before compression
 * @param homesByKeyspace the keyspaces of its rows, and the sites that their keys name as their home
 */
public record Segment(
        String name,
        int shardId,
        int shardCount,
        long generation,
        boolean incremental,
        int fileCount,
        long rowCount,
        long rowBytes,
        long storedBytes,
        Map<String, Set<String>> homesByKeyspace) {
    static final String DIRECTORY = "data";

    /** Returns a new name for a segment that is first written for backup {@code backupNumber}. */
    public static String createName(long backupNumber) {
        return getDirectory(backupNumber) + "/" + UUID.randomUUID();
    }

    static String getDirectory(long backupNumber) {
        return String.format(Locale.ROOT, "%s/%08d", DIRECTORY, backupNumber);
    }

    static String getIndexName(String segmentName) {
        return segmentName + "/index.json.gz";
    }

    boolean isWrittenFor(long backupNumber) {
        return name.startsWith(getDirectory(backupNumber) + "/");
    }
}
