package io.causalkv.protocol.retention;

import io.causalkv.core.Key;
import io.causalkv.core.context.Context;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Shard;
import io.causalkv.protocol.host.VersionStore;
import io.causalkv.protocol.model.GapTable;
import io.causalkv.protocol.model.Row;
import java.util.Map;

/**
 * Permits the removal of the tombstones and expired rows that are at or below the limit of their shard.
 *
 * @param maxExpiry at most the time of most wall clocks, so that a wrong step of cluster time destroys no value
 */
record HorizonPurgePolicy(
        ClusterMap map, Context frontier, GapTable gaps, Map<Integer, Long> limitsByShardId, long maxExpiry)
        implements VersionStore.PurgePolicy {
    @Override
    public boolean canPurge(Row tombstone) {
        return tombstone.position() <= findLimit(tombstone.key(), -1)
                && tombstone.residualDots().stream()
                        .allMatch(dot -> frontier.coversByLimit(dot) && !gaps.containsDot(dot));
    }

    @Override
    public long getMaxExpiry() {
        return maxExpiry;
    }

    /** A shard that has left this node sets no limit, so that the store drops its index entries. */
    @Override
    public long getMaxExpiry(Key key) {
        return Math.min(maxExpiry, findLimit(key, maxExpiry));
    }

    private long findLimit(Key key, long defaultLimit) {
        Shard shard = map.findShard(key.getLocator());
        return shard == null ? defaultLimit : limitsByShardId.getOrDefault(shard.id(), defaultLimit);
    }
}
