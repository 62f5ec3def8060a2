package io.causalkv.storage.engine;

import io.causalkv.core.Key;
import io.causalkv.protocol.model.Row;
import io.causalkv.storage.io.CorruptStorageException;
import io.causalkv.storage.table.TableFooter;
import io.causalkv.storage.table.TableFormat;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;

/**
 * Reads the rows of a {@link RangeFile} in key order, and checks each block. It needs no store, and one thread at a time may
 * use it. Damage is reported as a {@link CorruptStorageException}.
 */
public final class RangeFileReader implements AutoCloseable {
    /** Sees each row of a file, without a copy of its value. */
    interface HeaderVisitor {
        /** {@code header} has the fields that precede the value, and is valid only during the call. */
        void visitRow(byte[] key, MemorySegment header, SstFileReaderIterator entry) throws IOException;
    }

    private static final int READ_AHEAD_BYTES = 1 << 20;

    private final Path file;
    private final Options options;
    private final ReadOptions readOptions;
    private final SstFileReader reader;
    private final SstFileReaderIterator entries;

    public RangeFileReader(Path file) throws IOException {
        Database.loadLibrary();
        if (TableFooter.isOutOfBounds(file)) {
            throw new CorruptStorageException("the footer of the range file " + file + " is damaged");
        }
        this.file = file;
        options = DatabaseOptions.createRangeFileOptions(TableFormat.LEVEL_6_VERSION);
        reader = new SstFileReader(options);
        try {
            reader.open(file.toString());
        } catch (RocksDBException e) {
            reader.close();
            options.close();
            throw translateError(e);
        }
        readOptions =
                new ReadOptions().setTotalOrderSeek(true).setFillCache(false).setReadaheadSize(READ_AHEAD_BYTES);
        entries = reader.newIterator(readOptions);
        entries.seekToFirst();
    }

    /** Reads all of {@code file}, and returns the description that its writer has returned if no byte has changed. */
    public static RangeFile verifyFile(Path file) throws IOException {
        return verifyFile(file, (_, _, _) -> {});
    }

    /** Returns the next row, or null at the end. */
    public @Nullable Row readRow() throws IOException {
        if (!hasEntry()) {
            return null;
        }
        Row row = RowCodec.readRow(Key.fromEncoded(entries.key()), entries.value());
        entries.next();
        return row;
    }

    @Override
    public void close() {
        entries.close();
        readOptions.close();
        reader.close();
        options.close();
    }

    static RangeFile verifyFile(Path file, HeaderVisitor visitor) throws IOException {
        var summary = new RangeFileSummary();
        ByteBuffer buffer = ByteBuffer.allocateDirect(RowCodec.HEADER_BYTES);
        MemorySegment header = MemorySegment.ofBuffer(buffer);
        try (var source = new RangeFileReader(file)) {
            for (SstFileReaderIterator entry = source.entries; source.hasEntry(); entry.next()) {
                byte[] key = entry.key();
                int payloadBytes = entry.value(buffer.clear());
                // Other keys would replace the indexes or the metadata of a store that ingests the file.
                if (key.length <= Long.BYTES || key[0] < 0 || payloadBytes < RowCodec.PLAIN_HEADER_BYTES) {
                    throw new CorruptStorageException(file + " has an entry that is not a row");
                }
                summary.addRow(key, header, payloadBytes);
                visitor.visitRow(key, header, entry);
            }
        }
        if (summary.getRowCount() == 0) {
            throw new CorruptStorageException("the range file " + file + " has no row");
        }
        return summary.describeFile(file);
    }

    private boolean hasEntry() throws IOException {
        if (entries.isValid()) {
            return true;
        }
        try {
            entries.status();
            return false;
        } catch (RocksDBException e) {
            throw translateError(e);
        }
    }

    private CorruptStorageException translateError(RocksDBException error) {
        return new CorruptStorageException("cannot read the range file " + file + ": " + error.getMessage(), error);
    }
}
