package io.causalkv.storage.engine;

import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/** Adds entries to a new table file, in ascending key order. */
final class TableWriter {
    private final SstFileWriter writer;

    TableWriter(SstFileWriter writer) {
        this.writer = writer;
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

    void deleteEntry(byte[] key) throws RocksDBException {
        writer.delete(key);
    }
}
