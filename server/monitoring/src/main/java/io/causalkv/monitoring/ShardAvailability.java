package io.causalkv.monitoring;

import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Shard;
import io.causalkv.monitoring.ClusterStatus.ProblemShard;
import io.causalkv.protocol.ShardCondition;
import io.causalkv.topology.placement.Availability;
import io.causalkv.topology.placement.PlacementReport;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/** Combines what the replicas would answer. A shard is served if any replica serves it, and none reports it as lost. */
final class ShardAvailability {
    private final ClusterMap map;
    private final BitSet readableIds = new BitSet();
    private final BitSet writableIds = new BitSet();
    private final BitSet lostIds = new BitSet();

    ShardAvailability(ClusterMap map, IntFunction<Stream<ShardCondition>> conditionsByNodeId) {
        this.map = map;
        map.getNodes().stream()
                .flatMap(node -> conditionsByNodeId.apply(node.id()))
                .forEach(this::addCondition);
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

    private void addCondition(ShardCondition condition) {
        int shardId = condition.shardId();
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
