package io.causalkv.monitoring;

import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.FeatureLevels;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Shard;
import io.causalkv.monitoring.ClusterStatus.ProblemShard;
import io.causalkv.monitoring.ClusterStatus.ShardWithoutQuorum;
import io.causalkv.protocol.ShardCondition;
import io.causalkv.topology.placement.Availability;
import io.causalkv.topology.placement.PlacementReport;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Combines what the replicas would answer. A shard is served if any replica serves it, and none reports it as lost. */
final class ShardAvailability {
    private final ClusterMap map;
    private final BitSet readableIds = new BitSet();
    private final BitSet writableIds = new BitSet();
    private final BitSet lostIds = new BitSet();
    private final Map<Integer, Map<Integer, ShardCondition>> conditionsByShardAndNode = new HashMap<>();

    ShardAvailability(ClusterMap map, IntFunction<Stream<ShardCondition>> conditionsByNodeId) {
        this.map = map;
        map.getNodes()
                .forEach(node ->
                        conditionsByNodeId.apply(node.id()).forEach(condition -> addCondition(node.id(), condition)));
        readableIds.andNot(lostIds);
    }

    boolean hasLostShard() {
        return !lostIds.isEmpty();
    }

    Availability computeAvailability() {
        return Availability.excludeShards(map, listShardsExcept(readableIds), listShardsExcept(writableIds));
    }

    List<ProblemShard> listProblemShards() {
        return listShardsExcept(readableIds).stream()
                .map(shard -> new ProblemShard(
                        shard.id(),
                        lostIds.get(shard.id()),
                        shard.members().stream()
                                .map(member -> PlacementReport.formatNode(map, member.nodeId()))
                                .toList()))
                .sorted(Comparator.comparing(shard -> !shard.lost()))
                .toList();
    }

    /** Returns the shards that take plain writes, but have too few voters for a transaction. */
    List<ShardWithoutQuorum> listShardsWithoutQuorum() {
        return map.getShards().stream()
                .filter(shard -> FeatureLevels.hasLevel5(map)
                        && writableIds.get(shard.id())
                        && !shard.hasTransactionQuorum(nodeId -> isVoter(shard, nodeId)))
                .map(shard -> new ShardWithoutQuorum(shard.id(), listAwaitedNodes(shard)))
                .toList();
    }

    /** A replica that runs and does not vote waits for those that are down, if there are any. */
    private List<String> listAwaitedNodes(Shard shard) {
        List<Integer> missingIds = shard.members().stream()
                .map(Member::nodeId)
                .filter(nodeId -> !isVoter(shard, nodeId))
                .toList();
        List<Integer> downIds = missingIds.stream()
                .filter(nodeId -> findCondition(shard, nodeId) == null)
                .toList();
        return (downIds.isEmpty() ? missingIds : downIds)
                .stream().map(nodeId -> PlacementReport.formatNode(map, nodeId)).toList();
    }

    private boolean isVoter(Shard shard, int nodeId) {
        ShardCondition condition = findCondition(shard, nodeId);
        return condition != null && Objects.requireNonNullElse(condition.voter(), true);
    }

    private @Nullable ShardCondition findCondition(Shard shard, int nodeId) {
        return conditionsByShardAndNode.getOrDefault(shard.id(), Map.of()).get(nodeId);
    }

    private void addCondition(int nodeId, ShardCondition condition) {
        int shardId = condition.shardId();
        conditionsByShardAndNode.computeIfAbsent(shardId, _ -> new HashMap<>()).put(nodeId, condition);
        readableIds.set(shardId, readableIds.get(shardId) || condition.readable());
        writableIds.set(shardId, writableIds.get(shardId) || condition.writable());
        lostIds.set(shardId, lostIds.get(shardId) || condition.lost());
    }

    private List<Shard> listShardsExcept(BitSet shardIds) {
        return map.getShards().stream()
                .filter(shard -> !shardIds.get(shard.id()))
                .toList();
    }
}
