package io.causalkv.protocol.node;

import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Shard;
import io.causalkv.protocol.message.SourceState;
import io.causalkv.protocol.model.Watermarks;
import io.causalkv.protocol.state.OriginStream;
import io.causalkv.protocol.state.Replica;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The copies that {@code map} would delete although this disk has not handed them over. The disk is then old, perhaps restored
 * because the present members have lost theirs. The node installs the map only once a member of each shard proves intact.
 *
 * @param acceptedThroughByShardId for each such shard of {@code map}, the last accepted loss that the copy has taken part in
 */
public record OldCopyCheck(ClusterMap map, Map<Integer, Long> acceptedThroughByShardId) {
    /** Returns null if {@code map} deletes no such copy. */
    static @Nullable OldCopyCheck findCheck(LocalNode node, ClusterMap map) {
        if (!node.state().isMapLogged() || map.getProperties().deadNodeIds().contains(node.id())) {
            return null;
        }
        var acceptedThroughByShardId = new TreeMap<Integer, Long>();
        for (Shard shard : map.getShards()) {
            Replica old = node.state().findReplica(node.state().findAncestorId(map, shard));
            Member self = shard.findMember(node.id());
            if (old != null
                    && (self == null || self.joinEpoch() != old.getSelf().joinEpoch())
                    && old.getSelf().isServing()
                    && old.hasContents()
                    && !isHandedOver(old)) {
                acceptedThroughByShardId.put(shard.id(), old.getLoss().acceptedThrough());
            }
        }
        return acceptedThroughByShardId.isEmpty() ? null : new OldCopyCheck(map, acceptedThroughByShardId);
    }

    /** Returns whether the member of {@code shardId} that has described itself as {@code source} has all that the copy has. */
    public boolean isReplacedBy(int shardId, SourceState source) {
        SourceState.MemberState member = source.member();
        return source.epoch() >= map.getEpoch()
                && member != null
                && member.status().initialized()
                && member.missingParts().isEmpty()
                && member.status().loss().acceptedThrough() <= acceptedThroughByShardId.getOrDefault(shardId, 0L);
    }

    /** No map drops a live member before it has sealed its stream. */
    private static boolean isHandedOver(Replica replica) {
        OriginStream own = replica.findStream(replica.getSelf().nodeId());
        return replica.isInitialized() && own != null && own.getDecidedThrough() == Watermarks.SEALED;
    }
}
