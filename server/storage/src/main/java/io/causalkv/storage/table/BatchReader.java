package io.causalkv.storage.table;

import io.causalkv.storage.io.AsyncReader;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rocksdb.LiveFileMetaData;

/** Reads a batch of keys with one submission to the disk for each step of their searches. Thread-safe. */
public final class BatchReader implements AutoCloseable {
    public static final int MAX_BATCH_SIZE = AsyncReader.MAX_READ_COUNT;

    /** The read of one key. */
    public interface Request {
        byte[] getEngineKey();

        /** Receives the value, which is valid only during the call, or null if the key has none. */
        void acceptValue(@Nullable MemorySegment value);
    }

    private final Supplier<List<LiveFileMetaData>> liveFiles;
    private final ManifestReader manifest;
    private final long cacheBytes;
    private final int maxOpenTables;
    /** Fair, so that neither a refresh nor a purge waits behind more than one batch. */
    private final ReentrantLock lock = new ReentrantLock(true);

    private final Arena arena = Arena.ofShared();
    private @Nullable AsyncReader reader;
    private @Nullable PartitionCache cache;
    private @Nullable OpenTables openTables;
    private TableSet tables;
    private volatile boolean available = true;

    /** The reader takes its resources at the first read. The database must have nothing in its memtable. */
    public BatchReader(
            Supplier<List<LiveFileMetaData>> liveFiles, ManifestReader manifest, long cacheBytes, int maxOpenTables) {
        this.maxOpenTables = maxOpenTables;
        this.tables = new TableSet(liveFiles.get(), manifest);
        this.manifest = manifest;
        this.liveFiles = liveFiles;
        this.cacheBytes = Math.max(cacheBytes, AsyncReader.MAX_READ_BYTES);
    }

    /** Returns false once it is known that {@link #readValues} completes no request. */
    public boolean isAvailable() {
        return available;
    }

    /**
     * Makes the reads that start later use the database's current files, and closes the others. It must follow every
     * write. Reads continue while it lists the files.
     */
    public synchronized void refreshTables() {
        var current = new TableSet(liveFiles.get(), manifest);
        List<String> deletedPaths = tables.listPathsMissingFrom(current);
        lock.lock();
        try {
            tables = current;
            if (openTables != null) {
                deletedPaths.forEach(openTables::closeTable);
            }
        } finally {
            lock.unlock();
        }
    }

    /** Completes those of up to {@link #MAX_BATCH_SIZE} requests that it can. The caller reads the others from RocksDB. */
    public void readValues(List<? extends Request> requests) {
        lock.lock();
        try {
            if (cache == null) {
                cache = new PartitionCache(arena, cacheBytes);
                if (NativeHashes.areAvailable() && ZstdBlocks.isAvailable()) {
                    reader = AsyncReader.tryCreateReader();
                    AsyncReader metadataReader = AsyncReader.tryCreateReader();
                    openTables = metadataReader == null ? null : new OpenTables(metadataReader, maxOpenTables);
                }
                available = reader != null && openTables != null;
            }
            if (reader != null && openTables != null) {
                searchKeys(requests, reader, openTables, cache);
                openTables.closeExcessTables();
            }
        } finally {
            lock.unlock();
        }
    }

    /** No read may be in progress. */
    @Override
    public void close() {
        if (openTables != null) {
            openTables.close();
        }
        if (reader != null) {
            reader.close();
        }
        arena.close();
    }

    private void searchKeys(
            List<? extends Request> requests, AsyncReader source, OpenTables files, PartitionCache partitions) {
        var searches = new ArrayList<KeySearch>(requests.size());
        for (Request request : requests) {
            searches.add(new KeySearch(request, tables, files, partitions));
        }
        searches.removeIf(search -> !search.needsBlock());
        while (!searches.isEmpty()) {
            searches.forEach(search -> search.addRead(source));
            source.executeReads();
            for (int index = 0; index < searches.size(); index++) {
                searches.get(index).handleRead(source.getResult(index));
            }
            searches.removeIf(search -> !search.needsBlock());
        }
    }
}
