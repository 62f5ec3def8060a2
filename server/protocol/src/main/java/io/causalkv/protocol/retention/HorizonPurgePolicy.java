package io.causalkv.protocol.retention;

import io.causalkv.core.Key;
import io.causalkv.core.PartitionHeader;
import io.causalkv.core.context.Context;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.FeedRetentions;
import io.causalkv.core.map.Shard;
import io.causalkv.protocol.host.VersionStore;
import io.causalkv.protocol.model.GapTable;
import io.causalkv.protocol.model.Row;
import java.util.Map;

/**
 * Permits the removal of the tombstones and expired rows that are at or below the limit of their shard, minus the
 * retention of their keyspace's change feed.
 *
 * @param maxExpiry at most the time of most wall clocks, so that a wrong step of cluster time destroys no value
 */
record HorizonPurgePolicy(
        ClusterMap map,
        FeedRetentions retentions,
        Context frontier,
        GapTable gaps,
        Map<Integer, Long> limitsByShardId,
        long maxExpiry)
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
        Long limit = shard == null ? null : limitsByShardId.get(shard.id());
        // A feed has no reserved rows, and an expired timer must start the deletion of its hash on time.
        long retainedMicros = PartitionHeader.isReservedKey(key)
                ? 0
                : retentions.getRetention(key).getMicros();
        return limit == null ? defaultLimit : limit - retainedMicros;
    }
}
