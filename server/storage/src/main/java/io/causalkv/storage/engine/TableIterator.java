package io.causalkv.storage.engine;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;

/**
 * A RocksDB iterator with the native objects that must outlive it. It may include the {@link StagedRows}, under their row keys. It
 * then moves only in the direction of its last seek.
 */
final class TableIterator implements AutoCloseable {
    private static final EngineKeys.Range STAGED = EngineKeys.Range.STAGED_ROWS;

    private final List<AbstractNativeReference> resources = new ArrayList<>();
    private final RocksIterator main;
    private final @Nullable RocksIterator staged;

    /** The current keys of the two iterators, which are kept only if there are two. */
    private byte @Nullable [] mainKey;

    private byte @Nullable [] stagedKey;

    /** 1 if ascending, and -1 if descending. */
    private int direction = 1;

    /** Negative if {@link #main} has the current key, positive if {@link #staged} has it, and 0 if both do. */
    private int order;

    private boolean failed;

    /** Iterates below {@code endKey}, and takes ownership of {@code options}. */
    TableIterator(RocksDB database, ReadOptions options, byte[] endKey, boolean includesStagedRows) {
        resources.add(options);
        Snapshot instant = includesStagedRows && options.snapshot() == null ? database.getSnapshot() : null;
        if (instant != null) {
            options.setSnapshot(instant);
        }
        main = own(database.newIterator(options.setIterateUpperBound(own(new Slice(endKey)))));
        staged = !includesStagedRows
                ? null
                : own(database.newIterator(own(new ReadOptions(options))
                        .setIterateLowerBound(own(new Slice(STAGED.getSeekKey(0))))
                        .setIterateUpperBound(own(new Slice(STAGED.addPrefix(endKey))))));
        if (instant != null) {
            database.releaseSnapshot(instant); // The iterators keep their tables.
        }
    }

    void seek(byte[] key) {
        main.seek(key);
        followSeek(1, other -> other.seek(STAGED.addPrefix(key)));
    }

    void seekForPrev(byte[] key) {
        main.seekForPrev(key);
        followSeek(-1, other -> other.seekForPrev(STAGED.addPrefix(key)));
    }

    void next() {
        step(RocksIterator::next);
    }

    void prev() {
        step(RocksIterator::prev);
    }

    /** Returns false at the end, and after an error. */
    boolean isValid() {
        return staged == null ? main.isValid() : !failed && (mainKey != null || stagedKey != null);
    }

    byte[] key() {
        return staged == null ? main.key() : Objects.requireNonNull(order <= 0 ? mainKey : stagedKey);
    }

    byte[] value() {
        if (staged == null || order < 0) {
            return main.value();
        }
        return order > 0 ? staged.value() : RowCodec.selectNewer(main.value(), staged.value());
    }

    /** Fills {@code prefix} with the first bytes of the value. */
    void value(byte[] prefix) {
        if (staged == null || order < 0) {
            main.value(prefix);
        } else {
            byte[] value = value();
            System.arraycopy(value, 0, prefix, 0, Math.min(value.length, prefix.length));
        }
    }

    /** Throws if the iterator has stopped at an error. */
    void status() throws RocksDBException {
        main.status();
        if (staged != null) {
            staged.status();
        }
    }

    @Override
    public void close() {
        resources.reversed().forEach(AbstractNativeReference::close);
    }

    private <T extends AbstractNativeReference> T own(T resource) {
        resources.add(resource);
        return resource;
    }

    private void followSeek(int newDirection, Consumer<RocksIterator> seek) {
        if (staged != null) {
            seek.accept(staged);
            direction = newDirection;
            mainKey = readKey(main, 0);
            stagedKey = readKey(staged, 1);
            compareKeys();
        }
    }

    private void step(Consumer<RocksIterator> move) {
        if (staged == null) {
            move.accept(main);
            return;
        }
        if (order <= 0) {
            move.accept(main);
            mainKey = readKey(main, 0);
        }
        if (order >= 0) {
            move.accept(staged);
            stagedKey = readKey(staged, 1);
        }
        compareKeys();
    }

    private void compareKeys() {
        order = stagedKey == null ? -1 : mainKey == null ? 1 : direction * Arrays.compareUnsigned(mainKey, stagedKey);
    }

    private byte @Nullable [] readKey(RocksIterator iterator, int prefixLength) {
        if (iterator.isValid()) {
            byte[] key = iterator.key();
            return prefixLength == 0 ? key : Arrays.copyOfRange(key, prefixLength, key.length);
        }
        try {
            iterator.status();
        } catch (RocksDBException e) {
            failed = true; // The other iterator must not continue alone. The method status reports the error.
        }
        return null;
    }
}
