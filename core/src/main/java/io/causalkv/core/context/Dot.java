package io.causalkv.core.context;

import io.causalkv.core.Key;

/**
 * The identity of a committed write: its origin, its position in that origin's streams, and its key's locator.
 *
 * <p>A <em>shard dot</em> stands for all of the origin's writes to one shard up to the position. It replaces ordinary
 * dots when a context overflows with writes to a shard that has no reachable replica.
 *
 * @param digest the {@link SortKeyDigest} of the key, which may be unknown
 */
public record Dot(int origin, long position, long locator, long digest) implements Comparable<Dot> {
    public Dot(int origin, long position, long locator) {
        this(origin, position, locator, SortKeyDigest.UNKNOWN);
    }

    public static Dot forWrite(int origin, long position, Key key) {
        return new Dot(origin, position, key.getLocator(), SortKeyDigest.computeDigest(key, position));
    }

    public static Dot forShard(int origin, long position, int shardId) {
        return new Dot(origin, position, ~(long) shardId);
    }

    public boolean isShardDot() {
        return locator < 0;
    }

    /** Returns the shard of a shard dot. */
    public int getShardId() {
        return (int) ~locator;
    }

    public boolean hasDigest() {
        return digest != SortKeyDigest.UNKNOWN;
    }

    public Dot removeDigest() {
        return hasDigest() ? new Dot(origin, position, locator) : this;
    }

    /** Returns whether the write is to no other key of the partition than {@code key}. */
    public boolean namesKey(Key key) {
        return locator == key.getLocator() && digest == SortKeyDigest.computeDigest(key, position);
    }

    /** Returns false if the digest proves that the write is not to {@code key}. */
    public boolean mayNameKey(Key key) {
        return !hasDigest() || isShardDot() || namesKey(key);
    }

    @Override
    public int compareTo(Dot other) {
        if (position != other.position) {
            return Long.compare(position, other.position);
        }
        if (origin != other.origin) {
            return Integer.compare(origin, other.origin);
        }
        return locator != other.locator ? Long.compare(locator, other.locator) : Long.compare(digest, other.digest);
    }
}
