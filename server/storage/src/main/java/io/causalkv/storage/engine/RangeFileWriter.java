package io.causalkv.storage.engine;

import io.causalkv.protocol.model.Row;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import org.rocksdb.EnvOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/** Writes a {@link RangeFile}. It needs no store, and one thread at a time may use it. */
public final class RangeFileWriter implements AutoCloseable {
    private final Path file;
    private final Options options;
    private final EnvOptions fileOptions;
    private final SstFileWriter writer;
    private final RangeFileSummary summary = new RangeFileSummary();

    /** The first row creates or overwrites {@code file}. {@code tableVersion} is one of {@link io.causalkv.storage.table.TableFormat}. */
    public RangeFileWriter(Path file, int tableVersion) throws IOException {
        Database.loadLibrary();
        this.file = file;
        options = DatabaseOptions.createRangeFileOptions(tableVersion);
        fileOptions = new EnvOptions();
        writer = new SstFileWriter(fileOptions, options);
    }

    /** Adds a row whose key is above those of all earlier rows. */
    public void addRow(Row row) throws IOException {
        addEntry(row.key().getEncoded(), EncodedRow.encodeUnverified(row).copyPayload());
    }

    /** Returns the size of the rows so far, before compression. */
    public long getRowBytes() {
        return summary.getRowBytes();
    }

    /** Completes the file, which must have a row, and makes its contents durable. */
    public RangeFile finish() throws IOException {
        if (summary.getRowCount() == 0) {
            throw new IllegalStateException("the range file " + file + " has no row");
        }
        try {
            writer.finish();
        } catch (RocksDBException e) {
            throw translateError(e);
        }
        return summary.describeFile(file);
    }

    /** An unfinished file is left for the caller to delete. */
    @Override
    public void close() {
        writer.close();
        fileOptions.close();
        options.close();
    }

    long getLastLocator() {
        return summary.getLastLocator();
    }

    void addEntry(byte[] key, byte[] payload) throws IOException {
        try {
            if (summary.getRowCount() == 0) {
                writer.open(file.toString());
            }
            writer.merge(key, payload);
        } catch (RocksDBException e) {
            throw translateError(e);
        }
        summary.addRow(key, MemorySegment.ofArray(payload), payload.length);
    }

    private IOException translateError(RocksDBException error) {
        return new IOException("cannot write the range file " + file + ": " + error.getMessage(), error);
    }
}
