package io.causalkv.core.context;

import org.jspecify.annotations.Nullable;

/**
 * What the node that issued a context knew of restarts. It had checked the context against the gaps up to {@code gapEnd}.
 *
 * @param clockEpochMicros the cluster time at which that time last started from wall clocks, or 0 if it is unknown
 * @param gapEnd the highest end of an open gap with unverified limits, or 0
 */
public record Stamp(long clockEpochMicros, long gapEnd) {
    /** That of a context inside a node, and of one from an earlier release. */
    public static final Stamp NONE = new Stamp(0, 0);

    /** That of a union of contexts with different stamps, which only its operands describe. */
    public static final Stamp MIXED = new Stamp(0, 1);

    /** Replaces stamps for which there is no room. It makes a node assume a dependency on every gap that the context has passed. */
    public static final Stamp OLDEST = new Stamp(1, 0);

    /** Returns a stamp that names no clock epoch. It differs from {@link #NONE} and {@link #MIXED} even if {@code gapEnd} is 0. */
    public static Stamp createWithoutClockEpoch(long gapEnd) {
        return new Stamp(0, Math.max(gapEnd, MIXED.gapEnd + 1));
    }

    /** Returns whether the stamp is known to be from before cluster time started again at {@code currentOriginMicros}. */
    public boolean precedesClockEpoch(long currentOriginMicros) {
        return clockEpochMicros > 0 && clockEpochMicros < currentOriginMicros;
    }

    /** Each request compares several stamps. The generated method calls method handles, which are slow until they are optimized. */
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Stamp stamp && clockEpochMicros == stamp.clockEpochMicros && gapEnd == stamp.gapEnd;
    }

    @Override
    public int hashCode() {
        return Long.hashCode(31 * clockEpochMicros + gapEnd);
    }
}
