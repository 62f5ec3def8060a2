package io.causalkv.protocol.backup;

import io.causalkv.core.context.Dot;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Shard;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the exports of a backup are causally closed.
 *
 * @param map the one whose shards were exported
 * @param coveragesByShardId of all its shards, from cuts at {@code cutPosition}
 */
record CutCheck(ClusterMap map, long cutPosition, Map<Integer, ShardCoverage> coveragesByShardId) {
    /** The exports may depend on a write of {@code shardId} that they lack. */
    record Defect(int shardId, String message) {}

    /** {@code latestMap} must have been in force after the cut. Returns null if the exports are closed. */
    @Nullable
    Defect findDefect(Dependencies dependencies, ClusterMap latestMap) {
        if (dependencies.limits().getTimestamp() > cutPosition
                || dependencies.dots().stream().anyMatch(dot -> dot.position() > cutPosition)) {
            return new Defect(-1, "a replica has exported writes after the cut");
        }
        for (Shard shard : latestMap.getShards()) {
            int shardId = findExportedShardId(latestMap, shard.id());
            for (Member member : shard.members()) {
                if (member.hasStream()
                        && member.startPosition() < cutPosition
                        && !getCoverage(shardId).hasStreamOf(member)) {
                    return createDefect(shardId, member.nodeId());
                }
            }
        }
        for (Shard shard : map.getShards()) {
            OptionalInt origin = getCoverage(shard.id()).findUncoveredOrigin(dependencies.limits());
            if (origin.isPresent()) {
                return createDefect(shard.id(), origin.getAsInt());
            }
        }
        for (Dot dot : dependencies.dots()) {
            for (Shard shard : listShards(dot, latestMap)) {
                if (!getCoverage(shard.id()).coversDot(dot)) {
                    return createDefect(shard.id(), dot.origin());
                }
            }
        }
        return null;
    }

    /** Returns the origins that may have committed writes before the cut that the exports lack. */
    List<Integer> listIncompleteOrigins() {
        return coveragesByShardId.values().stream()
                .flatMap(coverage -> coverage.limitBounds().stream())
                .map(ShardCoverage.LimitBound::origin)
                .distinct()
                .sorted()
                .toList();
    }

    boolean hasGap() {
        return coveragesByShardId.values().stream()
                .flatMap(coverage -> coverage.streams().stream())
                .anyMatch(stream -> stream.gaplessPosition() < cutPosition);
    }

    private List<Shard> listShards(Dot dot, ClusterMap latestMap) {
        if (!dot.isShardDot()) {
            Shard shard = map.findShard(dot.locator());
            return shard == null ? List.of() : List.of(shard);
        }
        int ancestorId = findExportedShardId(latestMap, dot.getShardId());
        return map.getShards().stream()
                .filter(shard -> map.isDescendant(shard.id(), ancestorId))
                .toList();
    }

    private int findExportedShardId(ClusterMap latestMap, int shardId) {
        int current = shardId;
        while (current >= map.getShards().size()) {
            current = latestMap.getShards().get(current).parentId();
        }
        return current;
    }

    private ShardCoverage getCoverage(int shardId) {
        return Objects.requireNonNull(coveragesByShardId.get(shardId));
    }

    private static Defect createDefect(int shardId, int origin) {
        return new Defect(
                shardId,
                String.format(
                        Locale.ROOT,
                        "stored values may depend on writes of node %d that the reachable replicas of shard %d lack",
                        origin,
                        shardId));
    }
}
