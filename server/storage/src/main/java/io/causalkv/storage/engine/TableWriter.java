package io.causalkv.storage.engine;

import io.causalkv.core.Key;
import java.util.ArrayList;
import java.util.List;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/** Adds entries to a new table file, in ascending key order. */
final class TableWriter {
    private final SstFileWriter writer;

    private final boolean hasStagedRows;
    private final List<byte[]> deletedStagedKeys = new ArrayList<>();

    TableWriter(SstFileWriter writer, boolean hasStagedRows) {
        this.writer = writer;
        this.hasStagedRows = hasStagedRows;
    }

    /** Adds a row. An unverified row becomes a merge operand, which loses to a newer version without a read now. */
    void addRow(EncodedRow row) throws RocksDBException {
        if (row.verified()) {
            writer.put(row.key().asByteBuffer(), row.payload().asByteBuffer());
        } else {
            writer.merge(row.copyKey(), row.copyPayload());
        }
    }

    void mergeEntry(byte[] key, byte[] payload) throws RocksDBException {
        writer.merge(key, payload);
    }

    void putEntry(byte[] key, byte[] value) throws RocksDBException {
        writer.put(key, value);
    }

    /** Deletes the row of {@code key}, and at the end of the table its staged entry. */
    void deleteRow(Key key) throws RocksDBException {
        writer.delete(key.getEncoded());
        if (hasStagedRows) {
            deletedStagedKeys.add(EngineKeys.Range.STAGED_ROWS.addPrefix(key.getEncoded()));
        }
    }

    void finishTable() throws RocksDBException {
        for (byte[] key : deletedStagedKeys) {
            writer.delete(key);
        }
        writer.finish();
    }

    void deleteEntry(byte[] key) throws RocksDBException {
        writer.delete(key);
    }
}
