package io.causalkv.server.hoststate;

import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.FeatureLevels;
import io.causalkv.core.wire.ClusterMapCodec;
import io.causalkv.storage.io.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A copy of the node's newest map beside the {@link FirstStartMarker}, from feature level 6: the encoded map and its CRC-32C. A
 * cluster that has lost all its volumes would otherwise return to its first failure groups, regions and shards.
 */
public final class SavedMapFile {
    private static final Logger LOGGER = LoggerFactory.getLogger(SavedMapFile.class);

    private final Path file;
    private final Executor blockingExecutor;
    private final @Nullable ClusterMap savedMap;

    // Writes run one after another.
    private CompletableFuture<Void> lastWrite = CompletableFuture.completedFuture(null);
    private volatile @Nullable ClusterMap newestMap;

    /**
     * Reads the file. Blocks.
     *
     * @param loggedMap that of the node's volume, or null if it is empty
     */
    public SavedMapFile(Path markerFile, @Nullable ClusterMap loggedMap, Executor blockingExecutor) throws IOException {
        file = markerFile.resolveSibling(markerFile.getFileName() + "-map");
        this.blockingExecutor = blockingExecutor;
        ClusterMap saved = readMap();
        if (saved != null
                && loggedMap != null
                && saved.getEpoch() > loggedMap.getEpoch()
                && !FeatureLevels.hasLevel6(loggedMap)) {
            // An operator may have undone the upgrade with snapshots, and nodes of the earlier release may run.
            Files.delete(file);
            saved = null;
        }
        savedMap = saved;
        newestMap = saved;
    }

    /** Returns the map that the node should install at its start, or null. */
    public @Nullable ClusterMap findMap() {
        return savedMap;
    }

    /** Starts to write {@code map}, unless it is the first map or the file has a later one. */
    public void saveMap(ClusterMap map) {
        ClusterMap previous = newestMap;
        if (FeatureLevels.hasLevel6(map) && map.getEpoch() > (previous == null ? 0 : previous.getEpoch())) {
            newestMap = map;
            lastWrite = lastWrite.thenRunAsync(() -> writeMap(map), blockingExecutor);
        }
    }

    private @Nullable ClusterMap readMap() {
        if (Files.notExists(file)) {
            return null;
        }
        try {
            byte[] contents = Files.readAllBytes(file);
            byte[] encoded = Arrays.copyOf(contents, Math.max(0, contents.length - Integer.BYTES));
            if (!Arrays.equals(contents, appendChecksum(encoded))) {
                throw new IOException("the checksum is wrong");
            }
            return ClusterMapCodec.fromBytes(encoded);
        } catch (IOException | IllegalArgumentException e) {
            LOGGER.warn("event=saved_map_unreadable file={} cause=\"{}\"", file, e.toString());
            return null;
        }
    }

    @SuppressWarnings("ReferenceEquality") // A later map has replaced any other.
    private void writeMap(ClusterMap map) {
        if (map != newestMap) {
            return;
        }
        try {
            Disk.replaceFile(file, appendChecksum(ClusterMapCodec.toBytes(map)));
        } catch (IOException e) {
            LOGGER.warn("event=map_not_saved file={} epoch={} cause=\"{}\"", file, map.getEpoch(), e.toString());
        }
    }

    private static byte[] appendChecksum(byte[] encoded) {
        var checksum = new CRC32C();
        checksum.update(encoded);
        return ByteBuffer.allocate(encoded.length + Integer.BYTES)
                .put(encoded)
                .putInt((int) checksum.getValue())
                .array();
    }
}
