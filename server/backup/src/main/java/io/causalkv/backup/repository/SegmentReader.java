package io.causalkv.backup.repository;

import io.causalkv.backup.store.StoreRefusedException;
import io.causalkv.protocol.model.Row;
import io.causalkv.storage.engine.RangeFileReader;
import io.causalkv.storage.io.CorruptStorageException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.LongConsumer;

/** Reads the files of segments through local copies. Thread-safe. */
public record SegmentReader(Repository repository, ScratchSpace scratch) {
    /** Supplies unused paths. */
    public interface ScratchSpace {
        Path createScratchPath() throws IOException;
    }

    public interface RowVisitor {
        void visitRow(Row row) throws IOException;
    }

    /** Reads every row, and passes the count of each file to {@code onRows}. */
    public void verifySegment(Segment segment, LongConsumer onRows) throws IOException {
        for (DataFile file : repository.readIndex(segment).files()) {
            Path copy = downloadFile(file);
            try {
                if (!RangeFileReader.verifyFile(copy).equals(file.contents())) {
                    throw new CorruptStorageException("its rows differ from its index");
                }
            } catch (CorruptStorageException e) {
                throw createDamage(file, e);
            } finally {
                Files.deleteIfExists(copy);
            }
            onRows.accept(file.contents().rowCount());
        }
    }

    /** Passes the rows of {@code file} to {@code visitor}, in key order. */
    public void readRows(DataFile file, RowVisitor visitor) throws IOException {
        Path copy = downloadFile(file);
        try (var reader = new RangeFileReader(copy)) {
            for (Row row = reader.readRow(); row != null; row = reader.readRow()) {
                visitor.visitRow(row);
            }
        } catch (CorruptStorageException e) {
            throw createDamage(file, e);
        } finally {
            Files.deleteIfExists(copy);
        }
    }

    /** Returns a checked copy, which the caller must delete. */
    public Path downloadFile(DataFile file) throws IOException {
        Path copy = scratch.createScratchPath();
        try {
            repository.downloadFile(file, copy);
            return copy;
        } catch (IOException | RuntimeException e) {
            Files.deleteIfExists(copy);
            throw e;
        }
    }

    private IOException createDamage(DataFile file, CorruptStorageException cause) throws IOException {
        return new StoreRefusedException(
                repository.getStore(file.region()).describeObject(file.name()) + " is damaged: " + cause.getMessage(),
                cause);
    }
}
