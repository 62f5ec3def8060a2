package io.causalkv.server.admin;

/**
 * An element of the result of the command {@code digest}. Replicas of a shard that hold the same values have equal
 * digests. Tombstones are left out, because replicas purge them at different times.
 *
 * @param hash an order-independent hash of the keys, versions and value checksums
 */
public record ShardDigest(int shardId, long keyCount, long hash) {
    public static final String COMMAND = "digest";
}
