package io.causalkv.core;

import org.jspecify.annotations.Nullable;

/** A state of a key. Of two such states, every replica, cache and client keeps the one that supersedes the other. */
public interface Versioned {
    /** The {@link #expiry} of a state that never expires. */
    long NO_EXPIRY = Long.MAX_VALUE;

    Version version();

    /** Returns null for a tombstone. */
    byte @Nullable [] value();

    /** Returns the cluster time, in microseconds, from which this state counts as a tombstone with the same version. */
    long expiry();

    /** Returns whether a reader whose view has reached {@code timestamp} gets a value. */
    default boolean isLive(long timestamp) {
        return value() != null && timestamp < expiry();
    }

    /** Returns whether this state replaces {@code other}, which is null if the key has no state. */
    default boolean supersedes(@Nullable Versioned other) {
        return other == null || version().isNewerThan(other.version());
    }
}
