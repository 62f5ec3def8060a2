package io.causalkv.protocol.transfer;

import io.causalkv.protocol.model.Row;
import it.unimi.dsi.fastutil.HashCommon;

/**
 * The digest of consecutive rows, of their keys and versions. A key decides whether a group ends with it, so two replicas form
 * the same groups wherever they have the same rows.
 */
final class RowGroup {
    private static final int MEAN_ROW_COUNT = 16;

    /** Bounds the rows that a source holds until it knows whether to send them. */
    private static final int MAX_BYTES = 128 << 10;

    private long digest;
    private long byteCount;

    /** Returns whether the group ends with {@code row}. */
    boolean addRow(Row row) {
        long keyHash = 0;
        for (byte value : row.key().getEncoded()) {
            keyHash = (keyHash ^ value) * 0x9E3779B97F4A7C15L + 1;
        }
        keyHash = HashCommon.murmurHash3(keyHash);
        mixValue(keyHash);
        mixValue(row.version().timestamp());
        mixValue(row.version().id());
        mixValue(row.version().revision());
        byteCount += row.getByteCount();
        return keyHash % MEAN_ROW_COUNT == 0 || byteCount >= MAX_BYTES;
    }

    boolean isEmpty() {
        return byteCount == 0;
    }

    /** Returns the digest, and begins the next group. */
    long takeDigest() {
        long result = digest;
        digest = 0;
        byteCount = 0;
        return result;
    }

    private void mixValue(long value) {
        digest = HashCommon.murmurHash3(digest + 1) ^ value;
    }
}
