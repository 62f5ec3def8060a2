package io.causalkv.resp;

import io.causalkv.core.Key;
import io.causalkv.core.wire.Fields;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cursors of HSCAN. Clients parse a cursor as a 64-bit integer or as a double, so it cannot hold a field. It is a
 * digest of the last field returned, and each node caches the fields of the cursors that it has issued.
 */
final class ScanCursors {
    /** Starts a scan, and reports its end. */
    static final long NONE = 0;

    /** Every other cursor has this as its highest bit, so a double represents it exactly. */
    private static final long MARKER_BIT = 1L << 52;

    private static final int MAX_CACHED_COUNT = 4096;

    private final LinkedHashMap<Long, Key> fieldByCursor = new LinkedHashMap<>();
    private final MessageDigest digest;

    ScanCursors() {
        try {
            digest = MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JDK has SHA-256", e);
        }
    }

    static long parseCursor(byte[] argument) {
        String digits = Arguments.toName(argument);
        long cursor = digits.matches("[0-9]{1,18}") ? Long.parseLong(digits) : -1;
        if (cursor != NONE && Long.highestOneBit(cursor) != MARKER_BIT) {
            throw Fields.createMalformed("invalid cursor");
        }
        return cursor;
    }

    static RespValue createReply(long nextCursor, List<RespValue> elements) {
        return RespValue.ofArray(List.of(RespValue.ofText(Long.toString(nextCursor)), RespValue.ofArray(elements)));
    }

    long computeCursor(Key field) {
        return MARKER_BIT | (ByteBuffer.wrap(digest.digest(field.getEncoded())).getLong() & (MARKER_BIT - 1));
    }

    long issueCursor(Key field) {
        long cursor = computeCursor(field);
        fieldByCursor.putLast(cursor, field);
        if (fieldByCursor.size() > MAX_CACHED_COUNT) {
            fieldByCursor.pollFirstEntry();
        }
        return cursor;
    }

    /** Returns the cursor's field in the partition of {@code hash}, or null if it is not cached. */
    @Nullable
    Key findField(Key hash, long cursor) {
        Key field = fieldByCursor.get(cursor);
        return field != null && field.isInSamePartition(hash) ? field : null;
    }
}
