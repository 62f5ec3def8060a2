package io.causalkv.backup.file;

import java.util.List;

/**
 * The contents of {@code manifest.json}, which is written last: a directory without one is not a backup.
 *
 * @param clusterId in hexadecimal
 * @param cutPosition in microseconds of cluster time
 */
public record Manifest(int formatVersion, String clusterId, long cutPosition, long itemCount, List<Part> parts) {
    static final int FORMAT_VERSION = 1;

    /**
     * A file with the items of some shards, in key order.
     *
     * @param homes the sites that its keys name as their home
     */
    public record Part(String name, long itemCount, long byteCount, String sha256, List<String> homes) {}

    public static Manifest createManifest(int clusterId, long cutPosition, List<Part> parts) {
        return new Manifest(FORMAT_VERSION, formatClusterId(clusterId), cutPosition, sumItemCounts(parts), parts);
    }

    public static String formatClusterId(int clusterId) {
        return "%08x".formatted(clusterId);
    }

    static long sumItemCounts(List<Part> parts) {
        return parts.stream().mapToLong(Part::itemCount).sum();
    }
}
