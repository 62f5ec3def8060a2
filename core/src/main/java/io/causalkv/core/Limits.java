package io.causalkv.core;

import java.util.Locale;

/** Size limits that clients and nodes both enforce. */
public final class Limits {
    /** Partition key and sort key together. */
    public static final int MAX_KEY_BYTES = 1024;
    /** A keyspace name or a site name, in UTF-8. */
    public static final int MAX_NAME_BYTES = 64;

    public static final int MAX_VALUE_BYTES = 4 << 20;
    public static final int MAX_FRAME_BYTES = 16 << 20;
    public static final int MAX_SCAN_ITEMS = 10_000;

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

    public static void checkValueSize(int byteCount) {
        if (byteCount > MAX_VALUE_BYTES) {
            throw new InvalidInputException(
                    ErrorCode.VALUE_TOO_LARGE,
                    String.format(Locale.ROOT, "value has %d bytes; the limit is %d", byteCount, MAX_VALUE_BYTES));
        }
    }
}
