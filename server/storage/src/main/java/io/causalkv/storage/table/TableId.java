package io.causalkv.storage.table;

import io.causalkv.core.wire.Fields;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * RocksDB's unique id of a table. The manifest stores it, and three of the table's properties determine it.
 *
 * @param sessionBits the lower 64 bits of the id of the session that wrote the table
 * @param fileBits the table's original file number, XOR a hash of the database id and the other bits of the session id
 */
public record TableId(long sessionBits, long fileBits) {
    private static final String DATABASE_PROPERTY = "rocksdb.creating.db.identity";
    private static final String SESSION_PROPERTY = "rocksdb.creating.session.identity";
    private static final String FILE_NUMBER_PROPERTY = "rocksdb.original.file.number";
    private static final int SESSION_RADIX = 36;
    // A session id is two numbers. The second has its lowest 62 bits.
    private static final int HIGH_DIGIT_COUNT = 8;
    private static final int LOW_DIGIT_COUNT = 12;
    private static final int LOW_BIT_COUNT = 62;

    /** Returns null if {@code properties} have no identity. It moves their cursors. */
    static @Nullable TableId computeId(Map<String, Block> properties) {
        Block database = properties.get(DATABASE_PROPERTY);
        Block session = properties.get(SESSION_PROPERTY);
        Block fileNumber = properties.get(FILE_NUMBER_PROPERTY);
        if (session == null || fileNumber == null) {
            return null;
        }
        String digits = new String(session.copyBytes(), StandardCharsets.US_ASCII);
        long highBits = Long.parseLong(digits.substring(0, HIGH_DIGIT_COUNT), SESSION_RADIX);
        long lowBits = Long.parseLong(digits.substring(HIGH_DIGIT_COUNT), SESSION_RADIX);
        long databaseHash = NativeHashes.computeIdHash(
                database == null ? new byte[0] : database.copyBytes(), highBits >>> (Long.SIZE - LOW_BIT_COUNT));
        return new TableId((highBits << LOW_BIT_COUNT) | lowBits, databaseHash ^ fileNumber.readVarint());
    }

    /** Returns properties from which {@link #computeId} and RocksDB derive this id. */
    Map<String, ByteBuf> createProperties() {
        String session = formatDigits(sessionBits >>> LOW_BIT_COUNT, HIGH_DIGIT_COUNT)
                + formatDigits(sessionBits & ((1L << LOW_BIT_COUNT) - 1), LOW_DIGIT_COUNT);
        ByteBuf fileNumber = Unpooled.buffer();
        Fields.writeVarLong(fileNumber, fileBits ^ NativeHashes.computeIdHash(new byte[0], 0));
        return Map.of(
                SESSION_PROPERTY,
                Unpooled.copiedBuffer(session, StandardCharsets.US_ASCII),
                FILE_NUMBER_PROPERTY,
                fileNumber);
    }

    private static String formatDigits(long value, int digitCount) {
        String digits = Long.toString(value, SESSION_RADIX).toUpperCase(Locale.ROOT);
        return "0".repeat(digitCount - digits.length()) + digits;
    }
}
