package io.causalkv.cluster;

import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.server.config.NodeConfig;
import io.causalkv.storage.io.StorageConfig;
import java.time.Duration;

/** Customizers of a node's configuration with which a test waits seconds for the purge of a tombstone, instead of a minute. */
public final class EarlyPurges {
    public static final long MAX_VERSION_AGE_MICROS = 5_000_000;

    private EarlyPurges() {}

    public static NodeConfig purgeTombstonesEarly(NodeConfig config) {
        return purgeTombstonesEarly(
                config,
                config.protocol().transferChunkBytes(),
                config.protocol().transferWindowChunks());
    }

    public static NodeConfig purgeTombstonesEarly(NodeConfig config, int transferChunkBytes, int transferWindowChunks) {
        ProtocolConfig protocol = config.protocol();
        StorageConfig storage = config.storage();
        return config.withProtocol(new ProtocolConfig(
                        protocol.tickMicros(),
                        protocol.failureTimeoutMicros(),
                        MAX_VERSION_AGE_MICROS,
                        protocol.maxClockAheadMicros(),
                        protocol.readWaitMicros(),
                        protocol.maxUnsettledBytes(),
                        protocol.maxPendingReads(),
                        protocol.shortContextDots(),
                        protocol.overflowContextDots(),
                        transferChunkBytes,
                        transferWindowChunks))
                .withStorage(new StorageConfig(
                        storage.rowCacheBytes(),
                        storage.indexCacheBytes(),
                        storage.segmentBytes(),
                        storage.checkpointBytes(),
                        Duration.ofMillis(500),
                        storage.changeIndexBytes(),
                        storage.minFreeDiskBytes(),
                        storage.readerCount(),
                        storage.leveledCompaction()));
    }
}
