package io.causalkv.storage.table;

import io.causalkv.storage.io.AsyncReader;
import io.causalkv.storage.io.DescriptorLimit;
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

    /** Each open table takes a file descriptor and about 10 KiB of heap. A larger store is left to RocksDB. */
    private static final int MAX_TABLE_COUNT = DescriptorLimit.getMaxOpenTables();

    /** The read of one key. */
    public interface Request {
        byte[] getEngineKey();

        /** Receives the value, which is valid only during the call, or null if the key has none. */
        void acceptValue(@Nullable MemorySegment value);
    }

    private final Supplier<List<LiveFileMetaData>> liveFiles;
    private final long cacheBytes;
    private final ReentrantLock lock = new ReentrantLock();
    private final Arena arena = Arena.ofShared();
    private @Nullable AsyncReader reader;
    private @Nullable PartitionCache cache;
    private TableSet tables = new TableSet();
    private volatile boolean stale = true;
    private volatile boolean available = true;

    /** The reader takes its resources at the first read. The database must have nothing in its memtable. */
    public BatchReader(Supplier<List<LiveFileMetaData>> liveFiles, long cacheBytes) {
        this.liveFiles = liveFiles;
        this.cacheBytes = Math.max(cacheBytes, AsyncReader.MAX_READ_BYTES);
    }

    /** Returns false once it is known that {@link #readValues} completes no request. */
    public boolean isAvailable() {
        return available;
    }

    /** Makes the reads that start later use the database's current files. It must follow every write. */
    public void invalidateTables() {
        stale = true;
    }

    /** Closes the files that compaction has deleted, so that an idle reader does not keep their disk space. */
    public void closeDeletedTables() {
        if (lock.tryLock()) {
            try {
                if (reader != null) {
                    refreshTables(reader);
                }
            } finally {
                lock.unlock();
            }
        }
    }

    /** Completes those of up to {@link #MAX_BATCH_SIZE} requests that it can. The caller reads the others from RocksDB. */
    public void readValues(List<? extends Request> requests) {
        lock.lock();
        try {
            if (cache == null) {
                cache = new PartitionCache(arena, cacheBytes);
                reader = NativeHashes.areAvailable() ? AsyncReader.tryCreateReader() : null;
                available = reader != null;
            }
            if (reader != null) {
                refreshTables(reader);
                if (available) {
                    searchKeys(requests, reader, cache);
                }
            }
        } finally {
            lock.unlock();
        }
    }

    /** No read may be in progress. */
    @Override
    public void close() {
        if (reader != null) {
            closeTables(reader, tables);
            reader.close();
        }
        arena.close();
    }

    private void searchKeys(List<? extends Request> requests, AsyncReader source, PartitionCache partitions) {
        var searches = new ArrayList<KeySearch>(requests.size());
        for (Request request : requests) {
            searches.add(new KeySearch(request, tables, partitions));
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

    private void refreshTables(AsyncReader source) {
        if (!stale) {
            return;
        }
        // Cleared before the listing, so that a write in between is not missed.
        stale = false;
        List<LiveFileMetaData> files = liveFiles.get();
        available = files.size() <= MAX_TABLE_COUNT;
        TableSet previous = tables;
        tables = new TableSet(
                available ? files : List.of(),
                previous,
                (file, fileBytes) -> TableFile.tryOpenTable(source, file, fileBytes));
        closeTables(source, previous);
    }

    private static void closeTables(AsyncReader source, TableSet set) {
        set.listOpenTables().forEach(table -> source.closeFile(table.descriptor()));
    }
}
