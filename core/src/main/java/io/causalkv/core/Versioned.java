package io.causalkv.core;

import org.jspecify.annotations.Nullable;

/** A state of a key. Of two such states, every replica, cache and client keeps the one that supersedes the other. */
public interface Versioned {
    Version version();

    /** Returns whether this state replaces {@code other}, which is null if the key has no state. */
    default boolean supersedes(@Nullable Versioned other) {
        return other == null || version().isNewerThan(other.version());
    }
}
