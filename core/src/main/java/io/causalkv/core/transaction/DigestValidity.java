package io.causalkv.core.transaction;

/**
 * Dates the digest of a partition, and refuses one that is too old. A put and a delete of a new key change the partition's hash
 * only until their tombstone is purged.
 *
 * @param readPosition the evaluation has seen every write up to this position
 * @param purgeHorizon the tombstones up to this position may have been purged
 */
public record DigestValidity(long readPosition, long purgeHorizon) {
    /** For rows of which none is ever purged. */
    public static final DigestValidity UNLIMITED = new DigestValidity(0, 0);

    /** A digest's time is in units of about 0.13 s. */
    private static final int UNIT_BITS = 17;

    /** A digest has this many low bits of its time, which identify it within 19 hours. Its hash covers all bits. */
    private static final int TIME_BITS = 20;

    long createDigest(long partitionHash) {
        return combineHash(partitionHash, getTime());
    }

    /** Returns whether the partition has not been written since {@link #createDigest} returned {@code digest}. */
    boolean matchesDigest(long digest, long partitionHash) {
        int shift = Long.SIZE - TIME_BITS;
        long time = getTime() + ((digest - getTime()) << shift >> shift);
        return time << UNIT_BITS >= purgeHorizon && digest == combineHash(partitionHash, time);
    }

    private long getTime() {
        return Math.max(readPosition, purgeHorizon + (1L << UNIT_BITS) - 1) >> UNIT_BITS;
    }

    private static long combineHash(long partitionHash, long time) {
        return ItemIndex.mixHash(partitionHash, time) >>> TIME_BITS << TIME_BITS | (time & ((1L << TIME_BITS) - 1));
    }
}
