package io.causalkv.protocol.backup;

import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.LocatorSet;
import io.causalkv.core.map.Shard;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What the exports of one backup and its predecessors have read, from which the next one continues.
 *
 * @param shards by shard id
 * @param nextGeneration above the generation of every shard
 */
public record BackupChain(List<ShardProgress> shards, Dependencies dependencies, long nextGeneration) {
    public static final BackupChain EMPTY = new BackupChain(List.of(), Dependencies.NONE, 1);

    /**
     * A shard's rows are those of a sequence of scans, followed by any number of cuts.
     *
     * @param generation changes when the scans start again, which voids the earlier exports of the shard
     * @param cursor null before the first scan
     * @param nextLocator where the next scan begins, or {@link LocatorSet#NONE} after the last
     * @param purgeHorizon the exports may lack the tombstones up to it
     */
    public record ShardProgress(long generation, @Nullable SettledCursor cursor, long nextLocator, long purgeHorizon) {
        public boolean isScanned() {
            return nextLocator == LocatorSet.NONE;
        }
    }

    /** Returns whether the backup includes what an export with {@code generation} has read of {@code shardId}. */
    public boolean includesExport(long generation, int shardId) {
        return shards.get(shardId).generation == generation;
    }

    /** Returns this chain with the shards that {@code map} has added. One that was split off continues from its parent. */
    public BackupChain followMap(ClusterMap map) {
        var followed = new ArrayList<>(shards);
        for (Shard shard : map.getShards().stream().skip(shards.size()).toList()) {
            followed.add(
                    shard.parentId() == Shard.NO_PARENT
                            ? new ShardProgress(nextGeneration, null, 0, 0)
                            : followed.get(shard.parentId()));
        }
        return new BackupChain(List.copyOf(followed), dependencies, nextGeneration + 1);
    }

    /** Returns this chain without the exports of {@code shardId}. */
    public BackupChain restartShard(int shardId) {
        return replaceShard(shardId, new ShardProgress(nextGeneration, null, 0, 0), dependencies, nextGeneration + 1);
    }

    /** Returns the position up to which a complete backup has every write of the shards whose ids pass {@code shardFilter}. */
    public long findSettledPosition(IntPredicate shardFilter) {
        return IntStream.range(0, shards.size())
                .filter(shardFilter)
                .mapToLong(shardId ->
                        Objects.requireNonNull(shards.get(shardId).cursor).findMinPosition())
                .min()
                .orElse(0);
    }

    /** Returns the position above which {@code nodeId} must keep its tombstones for the next cuts. */
    public long findHoldPosition(ClusterMap map, int nodeId) {
        long position = Long.MAX_VALUE;
        for (Shard shard : map.getShards()) {
            if (shard.findMember(nodeId) != null) {
                SettledCursor cursor = shard.id() < shards.size() ? shards.get(shard.id()).cursor : null;
                position = Math.min(position, cursor == null ? 0 : cursor.findMinPosition());
            }
        }
        return position == Long.MAX_VALUE ? dependencies.limits().getTimestamp() : position;
    }

    BackupChain addExport(ExportRequest request, ExportResult result) {
        ShardProgress progress = shards.get(request.shardId());
        SettledCursor cursor = request.cursor() == null && progress.cursor != null
                ? progress.cursor.intersectWith(result.cursor())
                : result.cursor();
        return replaceShard(
                request.shardId(),
                new ShardProgress(
                        progress.generation,
                        cursor,
                        result.nextLocator(),
                        Math.max(progress.purgeHorizon, result.purgeHorizon())),
                dependencies.uniteWith(result.dependencies()),
                nextGeneration);
    }

    private BackupChain replaceShard(
            int shardId, ShardProgress progress, Dependencies newDependencies, long newNextGeneration) {
        var changed = new ArrayList<>(shards);
        changed.set(shardId, progress);
        return new BackupChain(changed, newDependencies, newNextGeneration);
    }
}
