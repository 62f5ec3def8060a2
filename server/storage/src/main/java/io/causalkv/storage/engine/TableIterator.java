package io.causalkv.storage.engine;

import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;

/** A RocksDB iterator with the native objects that must outlive it. */
final class TableIterator implements AutoCloseable {
    private final Slice upperBound;
    private final ReadOptions options;
    private final RocksIterator iterator;

    /** Iterates below {@code endKey}, and takes ownership of {@code options}. */
    TableIterator(RocksDB database, ReadOptions options, byte[] endKey) {
        this.upperBound = new Slice(endKey);
        this.options = options.setIterateUpperBound(upperBound);
        this.iterator = database.newIterator(options);
    }

    RocksIterator getIterator() {
        return iterator;
    }

    @Override
    public void close() {
        iterator.close();
        options.close();
        upperBound.close();
    }
}
