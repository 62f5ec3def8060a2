package io.causalkv.protocol.frontier;

import io.causalkv.core.context.Cap;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Shard;
import io.causalkv.protocol.message.Holdings;
import io.causalkv.protocol.message.NodeStates;
import io.causalkv.protocol.message.ReplicaLag;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the frontier from passing all replicas of a shard. Each report bounds only the streams that its node follows. If
 * no replica of a shard bounds all of its streams, the limits of the origins that the best replica lacks must not rise.
 */
final class ShardBounds {
    private record Inputs(int epoch, NodeStates nodes, List<ReplicaLag> lags, NodeSet cappedOrigins) {}

    private record ReplicaId(int nodeId, int shardId) {}

    private @Nullable Inputs inputs;
    private NodeSet frozenOrigins = NodeSet.EMPTY;

    /**
     * Returns a cap for each origin whose limit must not rise. A limit that sessions already hold, and that hidden
     * writes wait for, is granted: another site's frontier has reached it, so the replicas had reached it too.
     */
    List<Cap> listCaps(ClusterMap map, Holdings holdings, Context frontier) {
        var current = new Inputs(map.getEpoch(), holdings.nodes(), holdings.lags(), frontier.getCappedOrigins());
        if (!current.equals(inputs)) {
            inputs = current;
            frozenOrigins = findFrozenOrigins(map, current);
        }
        if (frozenOrigins.isEmpty()) {
            return List.of();
        }
        Context granted = frontier.uniteWith(holdings.nodes().hiddenLimits());
        var caps = new ArrayList<Cap>();
        caps.add(new Cap(granted.getTimestamp(), frozenOrigins));
        granted.getCaps()
                .forEach(cap -> caps.add(new Cap(cap.position(), cap.origins().intersectWith(frozenOrigins))));
        return caps;
    }

    private static NodeSet findFrozenOrigins(ClusterMap map, Inputs inputs) {
        var lags = new HashMap<ReplicaId, ReplicaLag>();
        inputs.lags.forEach(lag -> lags.put(new ReplicaId(lag.nodeId(), lag.shardId()), lag));
        NodeSet writingNodes = inputs.nodes.computeLiveNodes().subtract(inputs.cappedOrigins);
        NodeSet frozen = NodeSet.EMPTY;
        for (Shard shard : map.getShards()) {
            NodeSet lacking = findSmallestLag(shard, inputs.nodes.reporting(), lags, writingNodes);
            lacking =
                    lacking != null ? lacking : listStoppedOrigins(shard, lags).subtract(writingNodes);
            frozen = frozen.uniteWith(lacking);
            writingNodes = writingNodes.subtract(lacking);
        }
        return frozen;
    }

    /**
     * Returns the origins that the shard's best replica lacks, or null if no replica bounds the frontier. A capped origin
     * coordinates no write, so the best replica is the first that lacks the fewest of {@code writingNodes}.
     */
    private static @Nullable NodeSet findSmallestLag(
            Shard shard, NodeSet reportingNodes, Map<ReplicaId, ReplicaLag> lags, NodeSet writingNodes) {
        NodeSet best = null;
        for (Member member : shard.members()) {
            if (member.isServing() && reportingNodes.contains(member.nodeId())) {
                ReplicaLag lag = lags.get(new ReplicaId(member.nodeId(), shard.id()));
                if (lag == null) {
                    return isLackedByMajority(member.nodeId(), shard, reportingNodes, lags)
                            ? NodeSet.of(member.nodeId())
                            : NodeSet.EMPTY;
                }
                if (!lag.isPassed()
                        && (best == null
                                || countCommon(lag.origins(), writingNodes) < countCommon(best, writingNodes))) {
                    best = lag.origins();
                }
            }
        }
        return best;
    }

    /**
     * Returns whether all other replicas that bound the frontier, and at least two, lack the stream of {@code origin} and no other. Its
     * uplink is then slow, and a frontier that followed its replica would pass the healthy ones.
     */
    private static boolean isLackedByMajority(
            int origin, Shard shard, NodeSet reportingNodes, Map<ReplicaId, ReplicaLag> lags) {
        int lackingCount = 0;
        for (Member member : shard.members()) {
            if (member.nodeId() != origin && member.isServing() && reportingNodes.contains(member.nodeId())) {
                ReplicaLag lag = lags.get(new ReplicaId(member.nodeId(), shard.id()));
                if (lag == null || (!lag.isPassed() && !lag.origins().equals(NodeSet.of(origin)))) {
                    return false;
                }
                lackingCount += lag.isPassed() ? 0 : 1;
            }
        }
        return lackingCount > 1;
    }

    private static long countCommon(NodeSet left, NodeSet right) {
        return left.intersectWith(right).stream().count();
    }

    /** Returns the origins that are not known to extend their streams. A replica that returns can get the others' from them. */
    private static NodeSet listStoppedOrigins(Shard shard, Map<ReplicaId, ReplicaLag> lags) {
        return NodeSet.of(shard.members().stream()
                .filter(Member::hasStream)
                .mapToInt(Member::nodeId)
                .filter(nodeId -> {
                    ReplicaLag lag = lags.get(new ReplicaId(nodeId, shard.id()));
                    return lag == null || !lag.origins().isEmpty();
                })
                .toArray());
    }
}
