package io.causalkv.simulator.oracle;

import io.causalkv.core.map.LocatorRanges;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Shard;
import io.causalkv.protocol.message.LogRecord;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.model.Entry;
import io.causalkv.protocol.model.HeldEntry;
import io.causalkv.simulator.host.ClusterObserver;
import io.causalkv.simulator.host.SimulatedCluster;
import io.causalkv.simulator.host.SimulatedNode;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/** Records which copies the faults have destroyed, and so decides which shards may lose writes or need an operator. */
public final class DestroyedCopies implements ClusterObserver {
    /**
     * The faults of one shard, as sets of node ids.
     *
     * @param followedOriginIds the origins whose writes a temporary disk may have acknowledged
     * @param listedOriginIds those of which a remounted node assumes that, from its superblock
     * @param damagedIds the nodes whose blocks were damaged while a member had a temporary disk, whose volume may lack those rows
     */
    private record ShardFaults(Shard shard, BitSet followedOriginIds, BitSet listedOriginIds, BitSet damagedIds) {
        IntStream streamMemberIds() {
            return shard.members().stream().mapToInt(Member::nodeId);
        }
    }

    private final SimulatedCluster cluster;
    /** By the id of each shard before the first fault. A later shard counts as the one that it was split from. */
    private final List<ShardFaults> faultsByShardId;

    private final BitSet destroyedIds = new BitSet();
    private final BitSet removedIds = new BitSet();
    /** The nodes that have a temporary disk. */
    private final Map<Integer, Long> unmountMicrosByNodeId = new HashMap<>();

    private final BitSet remountedIds = new BitSet();
    /** The remounted nodes that have logged nothing since. */
    private final BitSet pendingRemountIds = new BitSet();

    public DestroyedCopies(SimulatedCluster cluster) {
        this.cluster = cluster;
        faultsByShardId = cluster.getMap().getShards().stream()
                .map(shard -> new ShardFaults(shard, new BitSet(), new BitSet(), new BitSet()))
                .toList();
    }

    /** Records that the disk of {@code node}, or the superblock that vouches for it, will never return. */
    public void recordDestroyedDisk(SimulatedNode node) {
        destroyedIds.set(node.getId());
    }

    /** Records that {@code node} is removed by force. */
    public void recordRemoval(SimulatedNode node) {
        removedIds.set(node.getId());
        recordDestroyedDisk(node);
    }

    /** Records that {@code node} gets a temporary disk, which {@link #recordRemount} discards. */
    public void recordUnmount(SimulatedNode node) {
        unmountMicrosByNodeId.put(node.getId(), cluster.getEnvironment().getNowMicros());
    }

    public void recordRemount(SimulatedNode node) {
        unmountMicrosByNodeId.remove(node.getId());
        remountedIds.set(node.getId());
        pendingRemountIds.set(node.getId());
    }

    /** Finds a remounted node that has not logged its first batch, which {@link #canNeedOperator} depends on. */
    public Optional<String> findPendingRemount() {
        return pendingRemountIds.stream()
                .mapToObj(nodeId -> cluster.getNode(nodeId) + " has logged nothing since its remount")
                .findFirst();
    }

    /**
     * A temporary disk that extends the node's own stream has superseded the volume, and is then discarded itself. That is
     * no excuse if another member has waited for its volume for as long, because both streams must then stand still.
     */
    @Override
    public void handleRecordDurable(SimulatedNode node, LogRecord record) {
        pendingRemountIds.clear(node.getId());
        if (record instanceof LogRecord.LossChanged changed) {
            changed.loss().remount().lackedOriginIds().stream()
                    .forEach(findFaults(changed.shardId()).listedOriginIds::set);
        }
        Long unmountMicros = unmountMicrosByNodeId.get(node.getId());
        if (record instanceof LogRecord.EntriesReceived received && unmountMicros != null) {
            // A status acknowledges the undecided writes of a transfer.
            for (HeldEntry held : received.entries()) {
                if (!held.committed() && held.origin() != node.getId() && held.entry() instanceof Entry.Write write) {
                    findFaults(cluster.getShard(write.items().getFirst().key()).id())
                            .followedOriginIds
                            .set(held.origin());
                }
            }
        }
        if (record instanceof PeerMessage.Append append && unmountMicros != null) {
            ShardFaults faults = findFaults(append.shardId());
            if (append.to().origin() != node.getId()) {
                faults.followedOriginIds.set(append.to().origin());
            } else if (faults.streamMemberIds()
                    .noneMatch(nodeId -> nodeId != node.getId() && isWaitingSince(nodeId, unmountMicros))) {
                recordDestroyedDisk(node);
            }
        }
    }

    @Override
    public void handleBlocksDamaged(SimulatedNode node, LocatorRanges ranges) {
        node.listKeysOnDisk().stream()
                .filter(key -> ranges.contains(key.getLocator()))
                .map(key -> findFaults(cluster.getShard(key).id()))
                .filter(faults -> faults.streamMemberIds().anyMatch(unmountMicrosByNodeId::containsKey))
                .forEach(faults -> faults.damagedIds.set(node.getId()));
    }

    /** Returns whether the faults may have destroyed all copies of a write of the shard. */
    public boolean canLoseWrites(int shardId) {
        ShardFaults faults = findFaults(shardId);
        return faults.streamMemberIds().filter(destroyedIds::get).count() >= 2
                || faults.followedOriginIds.intersects(destroyedIds)
                || (!faults.damagedIds.isEmpty()
                        && faults.streamMemberIds()
                                .allMatch(nodeId -> faults.damagedIds.get(nodeId)
                                        || destroyedIds.get(nodeId)
                                        || remountedIds.get(nodeId)));
    }

    /**
     * Returns whether the shard may refuse its keys until a loss is accepted. Two such cases lose no write: a forced removal
     * does not wait for another member's volume, and a superblock lists an origin before the temporary disk has
     * followed it. The second is an avoidable refusal.
     */
    public boolean canNeedOperator(int shardId) {
        ShardFaults faults = findFaults(shardId);
        return canLoseWrites(shardId)
                || (faults.streamMemberIds().anyMatch(removedIds::get)
                        && faults.streamMemberIds().anyMatch(remountedIds::get))
                || faults.streamMemberIds()
                        .anyMatch(nodeId -> faults.listedOriginIds.get(nodeId) && destroyedIds.get(nodeId));
    }

    private boolean isWaitingSince(int nodeId, long timeMicros) {
        return !destroyedIds.get(nodeId) && unmountMicrosByNodeId.getOrDefault(nodeId, Long.MAX_VALUE) <= timeMicros;
    }

    private ShardFaults findFaults(int shardId) {
        return shardId < faultsByShardId.size()
                ? faultsByShardId.get(shardId)
                : findFaults(cluster.getMap().getShards().get(shardId).parentId());
    }
}
