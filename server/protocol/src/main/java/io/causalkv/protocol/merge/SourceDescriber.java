package io.causalkv.protocol.merge;

import io.causalkv.core.map.LocatorRanges;
import io.causalkv.protocol.message.IntactRanges;
import io.causalkv.protocol.message.SourceState;
import io.causalkv.protocol.model.DeleteProof;
import io.causalkv.protocol.model.ReplicaStatus;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.node.PeerMonitor;
import io.causalkv.protocol.recovery.DiskVerifier;
import io.causalkv.protocol.recovery.LossMonitor;
import io.causalkv.protocol.recovery.StreamRecovery;
import io.causalkv.protocol.state.DurableState;
import io.causalkv.protocol.state.Replica;
import io.causalkv.protocol.transfer.CatchUp;
import io.causalkv.protocol.transfer.RangeRepair;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/** Builds a node's {@link SourceState}. */
public record SourceDescriber(
        LocalNode node,
        PeerMonitor peers,
        DiskVerifier verifier,
        LossMonitor losses,
        RangeRepair repair,
        CatchUp catchUp) {
    SourceState describeShard(int shardId, boolean isSalvaging) {
        DurableState state = node.state();
        Replica replica = state.findReplica(shardId);
        boolean isRemoved =
                replica == null && node.getMap().getProperties().deadNodeIds().contains(node.id());
        boolean hasAllAcknowledgedWrites = isRemoved
                && !state.mayLackRetainedRows()
                // Otherwise the node may have started with an empty directory on a new host.
                && node.getMap().getShards().stream().anyMatch(shard -> state.getRetainedPosition(shard.id()) > 0);
        long retainedPosition = hasAllAcknowledgedWrites ? state.getRetainedPosition(shardId) : 0;
        return new SourceState(
                node.id(),
                node.router().getIncarnation(),
                node.getMap().getEpoch(),
                replica != null
                        ? listProofs(replica)
                        : List.of(new DeleteProof(LocatorRanges.FULL, retainedPosition, retainedPosition)),
                hasAllAcknowledgedWrites,
                !isRemoved && !isSalvaging,
                replica != null && verifier.isVerified() && node.clock().isEstablished()
                        ? describeMember(replica)
                        : null,
                state.getHolds().getIngestions().getHolds());
    }

    private List<DeleteProof> listProofs(Replica replica) {
        IntactRanges intact = replica.getIntactRanges();
        var beforeRollback = new DeleteProof(
                intact.ranges(),
                intact.purgeHorizon(),
                intact.purgeHorizon() + node.config().maxVersionAgeMicros());
        var current = new DeleteProof(
                LocatorRanges.FULL.subtractRanges(replica.getMissingRows().ranges()),
                replica.getPurgeHorizon(),
                replica.getStreamsSettledThrough(),
                replica.getPurgeHorizon() + node.config().maxVersionAgeMicros());
        return replica.isInitialized() ? List.of(beforeRollback, current) : List.of(beforeRollback);
    }

    private SourceState.MemberState describeMember(Replica replica) {
        int shardId = replica.getShard().id();
        long minAcceptanceMicros = LongStream.of(
                        node.clock().getTimeMicros(),
                        StreamRecovery.computeOwnPositionBound(node),
                        losses.getCurrentLoss(replica).getEndPosition(),
                        replica.getLoss().acceptedThrough() + 1,
                        replica.getLoss().filledThrough() + 1)
                .max()
                .orElseThrow();
        return new SourceState.MemberState(
                replica.getStatus(),
                replica.getMissingParts(),
                replica.getLoss().isOpen() || !repair.getLostRanges(shardId).isEmpty(),
                minAcceptanceMicros,
                isCopying(replica),
                catchUp.getRowCount(shardId));
    }

    private boolean isCopying(Replica replica) {
        Map<Integer, ReplicaStatus> statuses = peers.findAllStatuses(replica);
        if (statuses == null) {
            return true;
        }
        return replica.isInitialized()
                ? repair.isCopying(replica)
                : catchUp.getSourceId(replica.getShard().id()) >= 0
                        || statuses.values().stream().anyMatch(ReplicaStatus::initialized);
    }
}
