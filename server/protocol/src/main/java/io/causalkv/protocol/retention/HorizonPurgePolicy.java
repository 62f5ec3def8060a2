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
import org.jspecify.annotations.Nullable;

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
        Map<Integer, ShardLimits> limitsByShardId,
        long maxExpiry)
        implements VersionStore.PurgePolicy {
    /**
     * @param settledPosition as {@code purgeLimit}, but no backup lowers it: a sweep writes tombstones, which the backup's hold keeps
     * @param timerLimit the time up to which timers are due. It advances even while a replica is down
     * @param hasAllRows false while the replica may lack fields that a partition tombstone masks
     */
    record ShardLimits(long purgeLimit, long settledPosition, long timerLimit, boolean hasAllRows) {}

    @Override
    public boolean canPurge(Row tombstone) {
        ShardLimits limits = findLimits(tombstone.key());
        return limits != null
                && tombstone.position() <= computePurgeLimit(limits, tombstone.key())
                && (limits.hasAllRows || !PartitionHeader.isTombstoneKey(tombstone.key()))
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
        ShardLimits limits = findLimits(key);
        if (limits == null) {
            return maxExpiry;
        }
        return Math.min(
                maxExpiry,
                PartitionHeader.isTimerKey(key) || PartitionHeader.isTombstoneKey(key)
                        ? limits.timerLimit
                        : computePurgeLimit(limits, key));
    }

    @Override
    public VersionStore.DueTimer createDueTimer(Key reservedKey) {
        ShardLimits limits = findLimits(reservedKey);
        return new VersionStore.DueTimer(
                reservedKey.toPartition(), getMaxExpiry(reservedKey), limits == null ? 0 : limits.settledPosition);
    }

    private @Nullable ShardLimits findLimits(Key key) {
        Shard shard = map.findShard(key.getLocator());
        return shard == null ? null : limitsByShardId.get(shard.id());
    }

    /** A feed has no reserved rows. */
    private long computePurgeLimit(ShardLimits limits, Key key) {
        long retainedMicros = PartitionHeader.isReservedKey(key)
                ? 0
                : retentions.getRetention(key).getMicros();
        return limits.purgeLimit - retainedMicros;
    }
}
