package io.causalkv.protocol;

import org.jspecify.annotations.Nullable;

/**
 * What one replica would answer now.
 *
 * @param readable whether it would serve every key of the shard to a session that has seen the node's frontier
 * @param writable whether it would coordinate a write
 * @param lost whether it refuses keys because no replica may have their newest writes
 * @param voter whether it would vote on a transaction; null if that is unknown, as from release 0.4.0
 */
public record ShardCondition(
        int shardId,
        boolean readable,
        boolean writable,
        boolean lost,
        @Nullable Boolean voter) {
    public ShardCondition(int shardId, boolean readable, boolean writable, boolean lost) {
        this(shardId, readable, writable, lost, null);
    }
}
