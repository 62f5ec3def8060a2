package io.causalkv.storage.cache;

/**
 * Remembers the keys that recently missed the cache, so that a full cache admits a row only at its second miss. Under
 * skewed traffic most missed keys are not read again soon, and each would displace a row that is.
 */
final class AdmissionFilter {
    /** About half as many keys as the cache holds rows of 1 KiB. The hit ratio is flat around this size. */
    private static final int CACHE_BYTES_PER_SLOT = 2048;

    private static final int MAX_SLOT_COUNT = 4 << 20;

    /** A fingerprint of the last key of each slot. A collision admits a row early, which is harmless. */
    private final byte[] fingerprints;

    AdmissionFilter(long cacheBytes) {
        fingerprints = new byte[Math.clamp(cacheBytes / CACHE_BYTES_PER_SLOT, 1, MAX_SLOT_COUNT)];
    }

    /** Records a miss of the key with the positive {@code hash}, and returns whether an earlier one is remembered. */
    boolean recordMiss(int hash) {
        int slot = (int) (((long) hash * fingerprints.length) >>> (Integer.SIZE - 1));
        byte previous = fingerprints[slot];
        fingerprints[slot] = (byte) (hash | 1);
        return previous == fingerprints[slot];
    }
}
