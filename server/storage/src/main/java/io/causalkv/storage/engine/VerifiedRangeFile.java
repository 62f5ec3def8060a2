package io.causalkv.storage.engine;

import io.causalkv.core.Versioned;
import io.causalkv.storage.table.TableFooter;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.rocksdb.EnvOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReaderIterator;
import org.rocksdb.SstFileWriter;

/**
 * A durable range file whose blocks have been checked, with the copies of its tombstones and its entries of the {@link
 * ExpiryIndex}. Any thread may create one, so that the engine's writer thread only has to link the files.
 */
public final class VerifiedRangeFile {
    /** Index entries above this size move from the heap to a table. */
    private static final int MAX_BUFFERED_BYTES = 8 << 20;

    private static final int ENTRY_OVERHEAD_BYTES = 80;

    private record IndexEntry(byte[] key, byte[] value) {}

    private final List<Path> tables = new ArrayList<>();
    private final List<IndexEntry> indexEntries = new ArrayList<>();
    private final RangeFile description;
    private long bufferedBytes;
    private int tombstoneCount;
    private int expiryCount;

    /** Takes ownership of {@code file}, which it deletes if it throws. It creates further files beside it. */
    public VerifiedRangeFile(Path file) throws IOException {
        tables.add(file);
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            description = RangeFileReader.verifyFile(file, this::indexRow);
            channel.force(true);
        } catch (IOException e) {
            deleteFiles();
            throw e;
        }
    }

    public RangeFile getDescription() {
        return description;
    }

    /** Returns the range file, followed by tables of index entries. */
    List<Path> getTables() {
        return tables;
    }

    int getTombstoneCount() {
        return tombstoneCount;
    }

    int getExpiryCount() {
        return expiryCount;
    }

    /** Adds the index entries that are not in {@link #getTables}. */
    void writeIndexEntries(TableWriter table) throws RocksDBException {
        indexEntries.sort(Comparator.comparing(IndexEntry::key, Arrays::compareUnsigned));
        for (IndexEntry entry : indexEntries) {
            if (entry.key()[0] == EngineKeys.EXPIRY_PREFIX) {
                ExpiryIndex.addEntry(table, entry.key());
            } else {
                table.mergeEntry(entry.key(), entry.value());
            }
        }
    }

    /** Deletes the files instead of ingesting them. */
    public void deleteFiles() throws IOException {
        for (Path table : tables) {
            Files.deleteIfExists(table);
        }
    }

    private void indexRow(byte[] key, MemorySegment header, SstFileReaderIterator entry) throws IOException {
        if (RowCodec.isTombstone(header)) {
            tombstoneCount++;
            addIndexEntry(EngineKeys.Range.TOMBSTONES.addPrefix(key), entry.value());
        }
        long expiry = ExpiryIndex.findExpiry(header, () -> key);
        if (expiry != Versioned.NO_EXPIRY) {
            expiryCount++;
            long timeMicros = ExpiryIndex.computeInitialTime(expiry, RowCodec.readPosition(header, 0));
            addIndexEntry(ExpiryIndex.encodeEntry(timeMicros, key), new byte[0]);
        }
    }

    private void addIndexEntry(byte[] key, byte[] value) throws IOException {
        indexEntries.add(new IndexEntry(key, value));
        bufferedBytes += ENTRY_OVERHEAD_BYTES + key.length + value.length;
        if (bufferedBytes < MAX_BUFFERED_BYTES) {
            return;
        }
        Path table = Path.of(tables.getFirst() + ".index-" + tables.size());
        tables.add(table);
        try (Options options = DatabaseOptions.createRangeFileOptions(TableFooter.readVersion(tables.getFirst()));
                var fileOptions = new EnvOptions();
                var writer = new SstFileWriter(fileOptions, options)) {
            writer.open(table.toString());
            writeIndexEntries(new TableWriter(writer, false));
            writer.finish();
        } catch (RocksDBException e) {
            throw new IOException("cannot write " + table + ": " + e.getMessage(), e);
        }
        indexEntries.clear();
        bufferedBytes = 0;
    }
}
