package io.causalkv.core.context;

import io.causalkv.core.Key;

/** The 48 bits by which a {@link Dot} tells its key from the others of the partition. Part of the token and disk formats. */
public final class SortKeyDigest {
    /** The digest of a dot that may stand for any key with its locator. */
    public static final long UNKNOWN = 0;

    public static final long MAX_VALUE = (1L << 48) - 1;

    /** The most common sort key has the shortest encoding. */
    private static final long EMPTY_SORT_KEY = 1;

    private SortKeyDigest() {}

    /** The write's {@code position} seeds the hash, so that nobody can prepare two sort keys with one digest. */
    public static long computeDigest(Key key, long position) {
        byte[] encoded = key.getEncoded();
        int index = key.getSortKeyOffset();
        if (index == encoded.length) {
            return EMPTY_SORT_KEY;
        }
        long hash = mixBits(mixBits(position) + encoded.length - index);
        while (index < encoded.length) {
            long word = 0;
            for (int end = Math.min(index + Long.BYTES, encoded.length); index < end; index++) {
                word = word << Byte.SIZE | (encoded[index] & 0xFF);
            }
            hash = mixBits(hash ^ word);
        }
        return Math.max(hash & MAX_VALUE, EMPTY_SORT_KEY + 1);
    }

    /** Returns false if two dots with {@code digest} and one locator stand for the same keys, whatever their positions. */
    public static boolean dependsOnPosition(long digest) {
        return digest > EMPTY_SORT_KEY;
    }

    /** Returns {@code digest}, or one constant for all those that {@link #dependsOnPosition depend on the position}. */
    public static long removePosition(long digest) {
        return dependsOnPosition(digest) ? MAX_VALUE : digest;
    }

    /** The 64-bit finalizer of MurmurHash3. */
    private static long mixBits(long value) {
        long mixed = (value ^ value >>> 33) * 0xFF51AFD7ED558CCDL;
        mixed = (mixed ^ mixed >>> 33) * 0xC4CEB9FE1A85EC53L;
        return mixed ^ mixed >>> 33;
    }
}
