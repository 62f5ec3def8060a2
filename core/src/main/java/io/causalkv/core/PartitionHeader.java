package io.causalkv.core;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * The expiry of all <em>fields</em> of a partition, which are its items with a sort key, including those written later. It
 * is stored in two ordinary rows at reserved sort keys; see journal/expiry.md.
 *
 * <p>The <em>header</em> row is permanent. The <em>timer</em> row is written in the same batch and expires at {@code
 * expiry}, so a snapshot that has the header and lacks the timer shows that the fields have expired.
 *
 * @param clearedThrough the fields that were written at or before this time count as deleted
 * @param writeTime that of the header row
 */
public record PartitionHeader(long clearedThrough, long expiry, long writeTime) {
    public static final PartitionHeader NONE = new PartitionHeader(0, Versioned.NO_EXPIRY, 0);

    /**
     * The expiry of an imported header until its confirmation. It never passes, and readers see no expiry. Like any other, it makes the put
     * into an empty hash end it by a transaction, whose result the confirmation cannot replace.
     */
    public static final long UNCONFIRMED_EXPIRY = Versioned.NO_EXPIRY - 1;

    // None is valid UTF-8, and all sort after every text.
    private static final byte[] HEADER_SORT_KEY = HexFormat.of().parseHex("ffff9d41c7e20801");
    private static final byte[] TIMER_SORT_KEY = HexFormat.of().parseHex("ffff9d41c7e20802");
    private static final byte[] TOMBSTONE_SORT_KEY = HexFormat.of().parseHex("ffff9d41c7e20803");
    private static final int VALUE_BYTES = 2 * Long.BYTES;

    /** Returns whether the partition key of {@code key} is short enough for the reserved sort keys. */
    public static boolean fitsPartition(Key key) {
        return key.getPartitionKeyLength() + HEADER_SORT_KEY.length <= Limits.MAX_KEY_BYTES;
    }

    public static Key createHeaderKey(Key key) {
        return key.withSortKey(HEADER_SORT_KEY);
    }

    public static Key createTimerKey(Key key) {
        return key.withSortKey(TIMER_SORT_KEY);
    }

    /** Returns the key of the partition tombstone of feature level 6, which deletes every field with a lower version. */
    public static Key createTombstoneKey(Key key) {
        return key.withSortKey(TOMBSTONE_SORT_KEY);
    }

    public static boolean isTombstoneKey(Key key) {
        return hasSortKey(key, TOMBSTONE_SORT_KEY);
    }

    public static boolean isHeaderKey(Key key) {
        return hasSortKey(key, HEADER_SORT_KEY);
    }

    public static boolean isTimerKey(Key key) {
        return hasSortKey(key, TIMER_SORT_KEY);
    }

    public static boolean isReservedKey(Key key) {
        return isHeaderKey(key) || isTimerKey(key) || isTombstoneKey(key) || RetainedReceipts.isRetainedKey(key);
    }

    public static boolean isReservedSortKey(byte[] sortKey) {
        return Arrays.equals(sortKey, HEADER_SORT_KEY)
                || Arrays.equals(sortKey, TIMER_SORT_KEY)
                || Arrays.equals(sortKey, TOMBSTONE_SORT_KEY)
                || RetainedReceipts.isRetainedSortKey(sortKey, 0);
    }

    public static boolean isFieldKey(Key key) {
        return key.getSortKeyOffset() < key.getEncoded().length && !isReservedKey(key);
    }

    /** Returns {@link #NONE} unless {@code value} is that of a header row. */
    public static PartitionHeader decodeHeader(@Nullable Version version, byte @Nullable [] value) {
        if (version == null || value == null || value.length != VALUE_BYTES) {
            return NONE;
        }
        ByteBuffer fields = ByteBuffer.wrap(value);
        return new PartitionHeader(fields.getLong(), fields.getLong(), version.getWriteTime());
    }

    /** Returns the value of a header row, or null if such a header would have no effect. */
    public static byte @Nullable [] encodeHeader(long clearedThrough, long expiry) {
        return clearedThrough == 0 && expiry == Versioned.NO_EXPIRY
                ? null
                : ByteBuffer.allocate(VALUE_BYTES)
                        .putLong(clearedThrough)
                        .putLong(expiry)
                        .array();
    }

    public boolean hasExpiry() {
        return expiry != Versioned.NO_EXPIRY;
    }

    /** Returns the state after the expiry, if there is one. A field that is written after the expiry is permanent. */
    public PartitionHeader applyExpiry() {
        return hasExpiry()
                ? new PartitionHeader(
                        Math.max(clearedThrough, Math.max(expiry - 1, writeTime)), Versioned.NO_EXPIRY, writeTime)
                : this;
    }

    /** Returns whether {@code version} of {@code key} counts as deleted. */
    public boolean clearsItem(Key key, Version version) {
        return clearsWriteTime(version.getWriteTime()) && isFieldKey(key);
    }

    public boolean clearsWriteTime(long fieldWriteTime) {
        return clearedThrough > 0 && fieldWriteTime <= clearedThrough;
    }

    private static boolean hasSortKey(Key key, byte[] sortKey) {
        byte[] encoded = key.getEncoded();
        return Arrays.equals(encoded, key.getSortKeyOffset(), encoded.length, sortKey, 0, sortKey.length);
    }
}
