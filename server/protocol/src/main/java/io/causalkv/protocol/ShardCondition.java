package io.causalkv.protocol;

/**
 * What one replica would answer now.
 *
 * @param readable whether it would serve every key of the shard to a session that has seen the node's frontier
 * @param writable whether it would coordinate a write
 * @param lost whether it refuses keys because no replica may have their newest writes
 */
public record ShardCondition(int shardId, boolean readable, boolean writable, boolean lost) {}
