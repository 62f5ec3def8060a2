package io.causalkv.storage.table;

import io.causalkv.storage.io.AsyncReader;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rocksdb.LiveFileMetaData;

/**
 * Reads a batch of keys with one submission to the disk for each step of their searches. It does not call RocksDB, and so
 * continues while that is reopened. Thread-safe: concurrent batches wait for the disk and decompress blocks independently.
 */
public final class BatchReader implements AutoCloseable {
    public static final int MAX_BATCH_SIZE = AsyncReader.MAX_READ_COUNT;

    /** The read of one key. */
    public interface Request {
        byte[] getEngineKey();

        /** Returns the sequence number of an open RocksDB snapshot, to read the key's value in that snapshot. */
        default long getMaxSequence() {
            return Long.MAX_VALUE;
        }

        /** Receives the value, which is valid only during the call, or null if the key has none. */
        void acceptValue(@Nullable MemorySegment value);
    }

    private final long cacheBytes;
    private final long maxBorrowedBytes;
    private final Predicate<byte[]> isKeyWithheld;
    /** Also the lock for itself, its tables and their cached partitions. */
    private final OpenTables openTables;

    private final Deque<BlockFetcher> idleFetchers = new ConcurrentLinkedDeque<>();
    private volatile boolean available = NativeHashes.areAvailable() && ZstdBlocks.isAvailable();
    private volatile boolean hasFetcher;

    /**
     * The reader takes its resources at the first read, which must follow {@link #refreshTables}.
     *
     * @param maxBorrowedBytes the most by which the cache of indexes and filters may exceed {@code cacheBytes}
     * @param isKeyWithheld is evaluated after the search for a key, and leaves the key to RocksDB
     */
    public BatchReader(long cacheBytes, long maxBorrowedBytes, int maxOpenTables, Predicate<byte[]> isKeyWithheld) {
        this.cacheBytes = Math.max(cacheBytes, AsyncReader.MAX_READ_BYTES);
        this.maxBorrowedBytes = maxBorrowedBytes;
        this.openTables =
                new OpenTables(new PartitionCache(this.cacheBytes, this.cacheBytes + maxBorrowedBytes), maxOpenTables);
        this.isKeyWithheld = isKeyWithheld;
    }

    /** Returns false once it is known that {@link #readValues} completes no request. */
    public boolean isAvailable() {
        return available;
    }

    /**
     * Makes the reads that start later use the database's current files, and closes the others. It must follow every
     * write, and the database must have nothing in its memtable. Reads continue while it lists the files.
     */
    public synchronized void refreshTables(Supplier<List<LiveFileMetaData>> liveFiles, ManifestReader manifest) {
        var current = new TableSet(liveFiles.get(), manifest);
        List<TableSet.FileIdentity> deletedFiles = openTables.getTables().listFilesMissingFrom(current);
        synchronized (openTables) {
            openTables.replaceTables(current, deletedFiles);
        }
    }

    /** Returns how much memory the cache should borrow, so that a read of an open table needs only its data block. */
    public long computeMissingCacheBytes() {
        synchronized (openTables) {
            // The entries of deleted tables stay until they are overwritten.
            return Math.clamp(
                    openTables.getIndexBytes() / 4 * 5 + openTables.getDictionaryBytes() - cacheBytes,
                    0,
                    maxBorrowedBytes);
        }
    }

    /** Adds memory that another cache has given up. {@code borrowedBytes} is the total so far. */
    public void setBorrowedCacheBytes(long borrowedBytes) {
        synchronized (openTables) {
            openTables.getCache().growTo(cacheBytes + borrowedBytes - openTables.getDictionaryBytes());
        }
    }

    /** Makes the reads that start later open the files with {@code fileNames} again. */
    public void reopenTables(Set<String> fileNames) {
        synchronized (openTables) {
            openTables.closeTablesNamed(fileNames);
        }
    }

    /**
     * Completes those of up to {@link #MAX_BATCH_SIZE} requests that it can, and returns the number of disk reads. The caller
     * reads the others from RocksDB. Adjacent requests that need the same block share its read.
     */
    public int readValues(List<? extends Request> requests) {
        BlockFetcher fetcher = acquireFetcher();
        if (fetcher == null) {
            return 0;
        }
        try {
            long startCount = fetcher.getReadCount();
            searchKeys(requests, fetcher);
            return (int) (fetcher.getReadCount() - startCount);
        } finally {
            idleFetchers.push(fetcher);
        }
    }

    /** No read may be in progress. */
    @Override
    public void close() {
        openTables.close();
        for (BlockFetcher fetcher; (fetcher = idleFetchers.poll()) != null; ) {
            fetcher.close();
        }
    }

    private @Nullable BlockFetcher acquireFetcher() {
        BlockFetcher fetcher = idleFetchers.poll();
        if (fetcher == null && available) {
            fetcher = BlockFetcher.tryCreateFetcher();
            if (fetcher != null) {
                hasFetcher = true;
            } else if (!hasFetcher) {
                available = false;
            }
        }
        return fetcher;
    }

    private void searchKeys(List<? extends Request> requests, BlockFetcher fetcher) {
        var searches = new ArrayList<KeySearch>(requests.size());
        synchronized (openTables) {
            for (Request request : requests) {
                searches.add(new KeySearch(request, openTables, isKeyWithheld));
            }
            searches.removeIf(search -> !search.advanceToNextRead(fetcher));
            openTables.closeExcessTables();
        }
        while (!searches.isEmpty()) {
            searches.forEach(search -> search.addRead(fetcher));
            fetcher.executeReads();
            searches.forEach(search -> search.handleRead(fetcher));
            synchronized (openTables) {
                searches.removeIf(search -> !search.advanceToNextRead(fetcher));
            }
        }
    }
}
