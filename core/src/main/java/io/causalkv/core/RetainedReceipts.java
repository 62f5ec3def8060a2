package io.causalkv.core;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * From feature level 6, a receipt outlasts the expiry and the deletion of its hash. Reads no longer show it then, but transactions
 * find it: first in its masked row, and after that is replaced, at a reserved sort key. See journal/bugs/hash_expiry_ends_receipt.md.
 */
public final class RetainedReceipts {
    /** Starts the value of a receipt. Its first byte occurs in no UTF-8 text, and its last is the format's version. */
    public static final int RECEIPT_MAGIC = 0xFF524301;

    private static final byte[] SORT_KEY_PREFIX = HexFormat.of().parseHex("ffff9d41c7e20804");
    private static final int DIGEST_BYTES = 16;
    private static final int SORT_KEY_BYTES = SORT_KEY_PREFIX.length + DIGEST_BYTES;

    private RetainedReceipts() {}

    public static boolean isReceipt(byte @Nullable [] value) {
        return value != null
                && value.length >= Integer.BYTES
                && value[0] == (byte) (RECEIPT_MAGIC >>> 24)
                && ByteBuffer.wrap(value).getInt() == RECEIPT_MAGIC;
    }

    /** Returns an empty value, or only the magic number if {@code value} is a receipt. */
    public static byte[] truncateValue(byte[] value) {
        return Arrays.copyOf(value, isReceipt(value) ? Integer.BYTES : 0);
    }

    /** Returns whether a receipt at {@code key} is a field whose partition key leaves room for the reserved sort key. */
    public static boolean canRetain(Key key) {
        return PartitionHeader.isFieldKey(key) && key.getPartitionKeyLength() + SORT_KEY_BYTES <= Limits.MAX_KEY_BYTES;
    }

    /** Returns whether the state {@code value} of {@code key} must outlast its hash. */
    public static boolean mustRetain(Key key, byte @Nullable [] value) {
        return isReceipt(value) && canRetain(key);
    }

    /** Returns the reserved key for the receipt at {@code receiptKey}, for which {@link #canRetain} must hold. */
    public static Key createRetainedKey(Key receiptKey) {
        try {
            byte[] digest = MessageDigest.getInstance("SHA-256").digest(receiptKey.getSortKey());
            return receiptKey.withSortKey(ByteBuffer.allocate(SORT_KEY_BYTES)
                    .put(SORT_KEY_PREFIX)
                    .put(digest, 0, DIGEST_BYTES)
                    .array());
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every Java platform has SHA-256", e);
        }
    }

    public static boolean isRetainedKey(Key key) {
        return isRetainedSortKey(key.getEncoded(), key.getSortKeyOffset());
    }

    /** The sort key is the part of {@code bytes} from {@code offset}. */
    static boolean isRetainedSortKey(byte[] bytes, int offset) {
        return bytes.length - offset == SORT_KEY_BYTES
                && Arrays.equals(
                        bytes, offset, offset + SORT_KEY_PREFIX.length, SORT_KEY_PREFIX, 0, SORT_KEY_PREFIX.length);
    }
}
