package io.causalkv.core;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Size limits that clients and nodes both enforce. */
public final class Limits {
    /** Partition key and sort key together. */
    public static final int MAX_KEY_BYTES = 1024;
    /** A keyspace name or a site name, in UTF-8. */
    public static final int MAX_NAME_BYTES = 64;

    public static final int MAX_VALUE_BYTES = 4 << 20;
    public static final int MAX_FRAME_BYTES = 16 << 20;
    public static final int MAX_SCAN_ITEMS = 10_000;

    /** The most items of an atomic batch. */
    public static final int MAX_BATCH_ITEMS = 1024;
    /** An atomic batch of several items, as counted by {@link #computeBatchItemBytes}. */
    public static final int MAX_BATCH_BYTES = 4 << 20;

    /** The conditions and steps of a transaction together. What it writes must also fit an atomic batch. */
    public static final int MAX_TRANSACTION_ELEMENTS = 4096;
    /** The rows, deleted ones included, of a partition that a transaction reads as a whole; also the items that it returns. */
    public static final int MAX_TRANSACTION_READ_ITEMS = 10_000;
    /** The sort keys and values that a transaction contains, reads or returns: two of the largest values, and some more. */
    public static final int MAX_TRANSACTION_BYTES = 9 << 20;

    /** A range that is read from one snapshot, as counted by {@link #computeItemBytes}. */
    public static final int MAX_RANGE_BYTES = 64 << 20;

    public static final int MAX_NODE_ID = 65_535;
    /** A session with this many explicit dots cannot write until the frontier covers some. */
    public static final int MAX_WRITE_DOTS = 256;
    /** The most explicit dots in a request. A scan or a merge of tokens can exceed {@link #MAX_WRITE_DOTS}. */
    public static final int MAX_CONTEXT_DOTS = 16_384;

    /** The most caps in a request. A frontier has one for each group of nodes that failed together. */
    public static final int MAX_CONTEXT_CAPS = 1024;

    /** The most memory of the caps in a request. Each takes a bit for every node id up to its highest. */
    public static final int MAX_CONTEXT_CAP_BYTES = 1 << 20;

    private static final int ITEM_OVERHEAD_BYTES = 128;

    private Limits() {}

    /** Returns the approximate memory of an item of a range. */
    public static int computeItemBytes(int sortKeyBytes, int valueBytes) {
        return ITEM_OVERHEAD_BYTES + sortKeyBytes + valueBytes;
    }

    /** Returns the size of the sort key and the value. */
    public static int computeBatchItemBytes(Key key, byte @Nullable [] value) {
        return key.getEncoded().length - key.getSortKeyOffset() + (value == null ? 0 : value.length);
    }

    public static boolean fitsBatch(int itemCount, long byteCount) {
        return fitsBatch(itemCount, MAX_BATCH_ITEMS, byteCount);
    }

    public static boolean fitsBatch(int itemCount, int maxItemCount, long byteCount) {
        return itemCount == 1 || (itemCount <= maxItemCount && byteCount <= MAX_BATCH_BYTES);
    }

    public static void checkBatchSize(int itemCount, long byteCount) {
        checkBatchSize(itemCount, MAX_BATCH_ITEMS, byteCount);
    }

    public static void checkBatchSize(int itemCount, int maxItemCount, long byteCount) {
        if (!fitsBatch(itemCount, maxItemCount, byteCount)) {
            throw new InvalidInputException(
                    ErrorCode.BATCH_TOO_LARGE,
                    String.format(
                            Locale.ROOT,
                            "the atomic batch has %d items, with %d bytes of sort keys and values; the limits are %d and %d",
                            itemCount,
                            byteCount,
                            maxItemCount,
                            MAX_BATCH_BYTES));
        }
    }

    public static void checkTransactionSize(int elementCount, long byteCount) {
        checkTransactionLimits("has %d conditions and steps", elementCount, MAX_TRANSACTION_ELEMENTS, byteCount);
    }

    public static void checkTransactionReadSize(int itemCount, long byteCount) {
        checkTransactionLimits("reads at least %d items", itemCount, MAX_TRANSACTION_READ_ITEMS, byteCount);
    }

    private static void checkTransactionLimits(String countFormat, int count, int maxCount, long byteCount) {
        if (count > maxCount || byteCount > MAX_TRANSACTION_BYTES) {
            throw new InvalidInputException(
                    ErrorCode.BATCH_TOO_LARGE,
                    String.format(
                            Locale.ROOT,
                            "the transaction " + countFormat
                                    + ", with %d bytes of sort keys and values; the limits are %d and %d",
                            count,
                            byteCount,
                            maxCount,
                            MAX_TRANSACTION_BYTES));
        }
    }

    public static void checkValueSize(int byteCount) {
        if (byteCount > MAX_VALUE_BYTES) {
            throw new InvalidInputException(
                    ErrorCode.VALUE_TOO_LARGE,
                    String.format(Locale.ROOT, "value has %d bytes; the limit is %d", byteCount, MAX_VALUE_BYTES));
        }
    }
}
