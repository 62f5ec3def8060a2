package io.causalkv.core;

import java.util.Arrays;
import java.util.HexFormat;

/** The key of the tombstone that the deletion of a whole partition leaves, so that older imported items lose to it. */
public final class PartitionTombstoneKeys {
    /** Not valid UTF-8, so it is no text key, and neither is any prefix of it. */
    private static final byte[] SORT_KEY = HexFormat.of().parseHex("fffe9d41c7e2086b");

    private PartitionTombstoneKeys() {}

    /** Returns that key for the partition of {@code key}. Its sort key is cut to the room that is left. */
    public static Key createKey(Key key) {
        int freeBytes = Limits.MAX_KEY_BYTES - key.getPartitionKey().length;
        return key.withSortKey(Arrays.copyOf(SORT_KEY, Math.min(SORT_KEY.length, freeBytes)));
    }

    /** Returns false for an empty sort key, since the tombstone then also deletes an item. */
    public static boolean isTombstoneKey(Key key) {
        byte[] sortKey = key.getSortKey();
        return sortKey.length > 0 && sortKey[0] == SORT_KEY[0] && key.equals(createKey(key));
    }
}
