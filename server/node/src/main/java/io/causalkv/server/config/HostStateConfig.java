package io.causalkv.server.config;

import java.nio.file.Path;

/**
 * Where a node records its starts and its use of disks, and what the operator declares about them.
 *
 * @param autoCreate whether the node's first start creates its shards without {@code cluster create}
 * @param restored whether the machine has been restored from an image. It applies to one start, so no file has it
 */
public record HostStateConfig(Path directory, boolean autoCreate, boolean restored) {
    /** Inside {@code dataDirectory}, a missing volume looks like a first start, so that creates no shard. */
    public static HostStateConfig createDefault(Path directory, Path dataDirectory) {
        boolean isOnDataVolume = directory
                .toAbsolutePath()
                .normalize()
                .startsWith(dataDirectory.toAbsolutePath().normalize());
        return new HostStateConfig(directory, !isOnDataVolume, false);
    }

    public static Path getDefaultDirectory(Path clusterMapFile) {
        return clusterMapFile.toAbsolutePath().resolveSibling(NodeConfig.MARKER_DIRECTORY_NAME);
    }

    public HostStateConfig withRestored(boolean value) {
        return new HostStateConfig(directory, autoCreate, value);
    }
}
