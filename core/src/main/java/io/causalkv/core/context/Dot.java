package io.causalkv.core.context;

import io.causalkv.core.Key;
import io.causalkv.core.Locator;

/**
 * The identity of a committed write: its origin, its position in that origin's streams, and its key's locator.
 *
 * <p>A <em>shard dot</em> stands for all of the origin's writes to one shard up to the position. It replaces ordinary
 * dots when a context overflows with writes to a shard that has no reachable replica.
 *
 * <p>A <em>partition dot</em> has a sort key hash of 0 and no digest. It is the identity of an atomic batch, and may
 * stand for any key of its partition.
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

    public static Dot forBatch(int origin, long position, Key key) {
        return new Dot(origin, position, Locator.toPartition(key.getLocator()));
    }

    public static Dot forShard(int origin, long position, int shardId) {
        return new Dot(origin, position, ~(long) shardId);
    }

    public boolean isPartitionDot() {
        return !hasDigest() && !isShardDot() && locator == Locator.toPartition(locator);
    }

    /** Returns whether the write can be to a key with {@code keyLocator}. Always false for a shard dot. */
    public boolean matchesLocator(long keyLocator) {
        return locator == keyLocator || (locator == Locator.toPartition(keyLocator) && !hasDigest());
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
