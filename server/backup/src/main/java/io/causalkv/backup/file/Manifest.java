package io.causalkv.backup.file;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * The contents of {@code manifest.json}, which is written last: a directory without one is not a backup.
 *
 * @param clusterId in hexadecimal
 * @param cutPosition in microseconds of cluster time
 * @param regionsByKeyspace the regions to which the cluster restricted those of the backup's keyspaces that had any
 * @param itemCount the number of values. The parts also have the tombstones that were not purged yet
 * @param purgeHorizons by shard id, a bound on the deletes of which the backup has no tombstone. Empty in format version 1
 * @param settledPosition the backup has every write up to it. That is below the cut if a node was down. 0 before format version 3
 */
public record Manifest(
        int formatVersion,
        String clusterId,
        long cutPosition,
        long itemCount,
        List<Part> parts,
        Map<String, List<String>> regionsByKeyspace,
        List<Long> purgeHorizons,
        long settledPosition) {
    static final int FORMAT_VERSION = 3;

    /** The last one that the releases below feature level 6 read. */
    static final int FORMAT_VERSION_WITHOUT_POSITION = 2;

    /**
     * A file with the items of some shards, in key order.
     *
     * @param homes the sites that its keys name as their home
     */
    public record Part(String name, long itemCount, long byteCount, String sha256, List<String> homes) {}

    public static Manifest createManifest(
            int clusterId,
            long cutPosition,
            List<Part> parts,
            Map<String, List<String>> regionsByKeyspace,
            List<Long> purgeHorizons) {
        return new Manifest(
                FORMAT_VERSION_WITHOUT_POSITION,
                formatClusterId(clusterId),
                cutPosition,
                sumItemCounts(parts),
                parts,
                regionsByKeyspace,
                purgeHorizons,
                0);
    }

    public Manifest withSettledPosition(long position) {
        return new Manifest(
                FORMAT_VERSION, clusterId, cutPosition, itemCount, parts, regionsByKeyspace, purgeHorizons, position);
    }

    public static String formatClusterId(int clusterId) {
        return String.format(Locale.ROOT, "%08x", clusterId);
    }

    /** Returns a text that no other backup has. */
    public String formatBackupId() {
        return clusterId + "." + cutPosition;
    }

    /** Returns a digest of the contents of all parts, in order. */
    public long computePartsDigest() {
        MessageDigest digest = Sha256.createDigest();
        parts.forEach(part -> digest.update(part.sha256.getBytes(StandardCharsets.UTF_8)));
        return Sha256.finishAsLong(digest);
    }

    static long sumItemCounts(List<Part> parts) {
        return parts.stream().mapToLong(Part::itemCount).sum();
    }
}
