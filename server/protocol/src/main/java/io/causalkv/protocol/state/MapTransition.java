package io.causalkv.protocol.state;

import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.LocatorRanges;
import io.causalkv.core.map.LocatorSet;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Shard;
import io.causalkv.protocol.message.IntactRanges;
import io.causalkv.protocol.model.Entry;
import io.causalkv.protocol.model.HeldEntry;
import io.causalkv.protocol.model.ReplicaPhase;
import io.causalkv.protocol.model.Watermarks;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Derives a node's replicas under a new map from those under its current map. */
final class MapTransition {
    private final int nodeId;
    private final DurableState state;
    private final LogSalvage salvage;
    private final RetainedPositions retainedPositions;
    private final ClusterMap newMap;
    private final boolean firstStart;

    private final @Nullable Replica[] successors;
    private final BitSet discardedShardIds = new BitSet();
    private final BitSet keptShardIds = new BitSet();
    private boolean foundOldDisk;

    MapTransition(
            int nodeId,
            DurableState state,
            LogSalvage salvage,
            RetainedPositions retainedPositions,
            ClusterMap newMap,
            boolean firstStart) {
        this.nodeId = nodeId;
        this.state = state;
        this.salvage = salvage;
        this.retainedPositions = retainedPositions;
        this.newMap = newMap;
        this.firstStart = firstStart;
        successors = new @Nullable Replica[newMap.getShards().size()];
    }

    /** Returns the new replicas by shard id. */
    @Nullable
    Replica[] getSuccessors() {
        return successors;
    }

    /** Returns the shards whose rows the node must delete. */
    BitSet getDiscardedShardIds() {
        return discardedShardIds;
    }

    /** Returns the shards whose rows the node keeps without a replica, because it was removed as dead. */
    BitSet getKeptShardIds() {
        return keptShardIds;
    }

    boolean hasFoundOldDisk() {
        return foundOldDisk;
    }

    /** Decides what becomes of this node's copy of {@code shard}, which is a shard of the new map. */
    void transferShard(Shard shard) {
        Member self = shard.findMember(nodeId);
        int ancestorId = state.findAncestorId(newMap, shard);
        Member oldSelf =
                state.isMapLogged() ? state.getMap().getShards().get(ancestorId).findMember(nodeId) : null;
        Replica old = state.findReplica(ancestorId);
        if (oldSelf != null
                && state.mayDeleteCopies(newMap)
                && (self == null || self.joinEpoch() != oldSelf.joinEpoch())) {
            // A replica that has reopened since a damaged log has had its membership confirmed by all its peers.
            if (!salvage.isActive() || (!salvage.isReplaying() && old != null && !old.isCollecting())) {
                discardedShardIds.set(shard.id());
            } else if (old != null) {
                salvage.retainWrites(listWrites(old, newMap.getLocators(id -> id == shard.id())));
            }
            old = null;
        }
        if (old != null && old.getShard().equals(shard)) {
            successors[shard.id()] = old;
        } else if (self != null && self.isParticipant()) {
            var replica = new Replica(shard, self);
            if (old != null && lacksDroppedStream(old, shard)) {
                replica.changeLoss(old.getLoss());
                IntactRanges intact = old.getIntactRanges();
                replica.setIntactRanges(new IntactRanges(shard.id(), intact.ranges(), intact.purgeHorizon()));
                retainCopy(old, replica, newMap.getLocators(id -> id == shard.id()));
                foundOldDisk = true;
            } else if (old != null) {
                replica.inheritFrom(old, newMap.getLocators(id -> id == shard.id()));
            } else if (firstStart && !state.isMapLogged() && newMap.getEpoch() == 0 && self.isFounder()) {
                replica.changePhase(ReplicaPhase.NEW);
            }
            successors[shard.id()] = replica;
        } else if (self != null || !state.mayDeleteCopies(newMap)) {
            keptShardIds.set(shard.id());
            retainedPositions.raisePosition(
                    shard.id(),
                    old == null ? retainedPositions.getPosition(ancestorId) : RetainedPositions.computePosition(old));
        }
    }

    /** A map drops a stream only after every serving member has settled all of it, so the contrary proves an old disk. */
    private static boolean lacksDroppedStream(Replica old, Shard shard) {
        // A replica that is not initialized has lagging watermarks anyway, but its writes may still be last copies.
        boolean hasWatermarks = old.isInitialized() || old.getLoss().remount().retainsWrites();
        return old.getSelf().isServing()
                && old.getShard().members().stream().anyMatch(former -> {
                    Member member = shard.findMember(former.nodeId());
                    OriginStream stream = old.findStream(former.nodeId());
                    return (member == null || member.joinEpoch() != former.joinEpoch())
                            && stream != null
                            && ((hasWatermarks && stream.getDecidedThrough() != Watermarks.SEALED)
                                    || stream.findNextWrite(0) != null);
                });
    }

    /** Makes the empty {@code replica} lack all ranges, and keep the writes of {@code old} until it has copied them. */
    static void retainCopy(Replica old, Replica replica, LocatorSet locators) {
        replica.getMissingData().addMissingRanges(LocatorRanges.FULL, 0);
        replica.getMissingData().retainWrites(listWrites(old, locators));
        replica.getRegisterState().inheritFrom(old.getRegisterState(), locators, replica.getPhase());
    }

    /** Returns the retained and the unsettled writes of {@code locators}. */
    static List<HeldEntry> listWrites(Replica replica, LocatorSet locators) {
        return Stream.concat(
                        replica.listRetainedWrites().stream(),
                        HeldEntry.splitBatches(replica.listEntries(_ -> 0)).stream())
                .filter(held -> held.entry() instanceof Entry.Write write && locators.contains(write.getLocator()))
                .toList();
    }
}
