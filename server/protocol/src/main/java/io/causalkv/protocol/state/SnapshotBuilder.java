package io.causalkv.protocol.state;

import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.FeatureLevels;
import io.causalkv.core.map.LocatorRanges;
import io.causalkv.protocol.message.ClusterCreation;
import io.causalkv.protocol.message.DiskHistory;
import io.causalkv.protocol.message.LogRecord;
import io.causalkv.protocol.message.MissingRows;
import io.causalkv.protocol.message.PeerExclusion;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.model.GapTable;
import io.causalkv.protocol.model.HeldEntry;
import io.causalkv.protocol.model.ReplicaStatus;
import java.util.ArrayList;
import java.util.List;

/** Converts a {@link DurableState} to the log records of a checkpoint. */
final class SnapshotBuilder {
    /** The transfer id of a snapshot's {@link LogRecord.EntriesReceived} records. */
    static final long TRANSFER_ID = 0;

    private SnapshotBuilder() {}

    static List<LogRecord> listRecords(DurableState state, RetainedPositions retainedPositions) {
        GapTable gaps = state.getGaps();
        DiskHistory diskHistory = state.getDiskHistory();
        HoldTable holds = state.getHolds();
        var records = new ArrayList<LogRecord>();
        records.add(new PeerMessage.MapUpdate(state.getMap()));
        for (long originMicros : state.getClockEpochs().listNeededOrigins(gaps)) {
            records.add(new DiskHistory(diskHistory.diskId(), originMicros, diskHistory.joins()));
        }
        records.add(diskHistory);
        if (!state.getCreation().equals(ClusterCreation.UNKNOWN)) {
            records.add(state.getCreation());
        }
        if (!state.getExclusion().equals(PeerExclusion.NONE)) {
            records.add(state.getExclusion());
        }
        if (state.mayLackRetainedRows()) {
            records.add(new LogRecord.StoreDamaged(LocatorRanges.EMPTY, 0));
        }
        retainedPositions.addSnapshotRecords(records);
        if (!gaps.isEmpty()) {
            records.add(new LogRecord.GapsAdvanced(gaps.listOriginGaps()));
            records.addAll(state.getUnseenGaps().listRecords());
        }
        records.add(new LogRecord.FrontierAdvanced(state.getFrontier(), state.getSettleFrontier()));
        records.addAll(state.listSiteContexts());
        records.addAll(state.listRegisteredCopies());
        state.collectLiveThroughByNodeId()
                .forEach((id, micros) -> records.add(new PeerMessage.LivenessNotice(NodeSet.of(id), micros)));
        holds.listHolds().forEach(hold -> records.add(new LogRecord.HoldChanged(hold)));
        holds.getActiveHolds().forEach(hold -> records.addAll(holds.listPropagations(hold.name())));
        records.addAll(holds.listBackupHolds());
        boolean hasLevel5 = FeatureLevels.hasLevel5(state.getMap());
        state.getReplicas().forEach(replica -> addReplicaRecords(records, replica, hasLevel5));
        return records;
    }

    private static void addReplicaRecords(List<LogRecord> records, Replica replica, boolean hasLevel5) {
        for (List<HeldEntry> batch : Batches.splitBySize(
                replica.listEntries(_ -> 0), held -> held.entry().getByteCount(), Batches.RECORD_BYTES)) {
            records.add(new LogRecord.EntriesReceived(TRANSFER_ID, batch));
        }
        var status = new ReplicaStatus(
                replica.getShard().id(),
                replica.getShard().rangeEpoch(),
                replica.getPhase(),
                replica.getLoss(),
                replica.hasAllRows(),
                replica.getSettledThrough(),
                replica.listWatermarks(),
                replica.getPurgeHorizon(),
                List.of());
        records.add(new LogRecord.ReplicaRestored(status, replica.listSettledBounds()));
        if (hasLevel5) {
            replica.getRegisterState().addSnapshotRecord(records, replica.getShard(), replica.getPhase());
        }
        replica.listFences().forEach(fence -> records.add(new LogRecord.FenceAdvanced(status.shardId(), fence)));
        if (!replica.getIntactRanges().isEmpty()) {
            records.add(replica.getIntactRanges());
        }
        if (!replica.hasAllRows() || !replica.listRetainedWrites().isEmpty()) {
            replica.listRetainedWrites()
                    .forEach(held -> records.add(new LogRecord.EntriesReceived(TRANSFER_ID, List.of(held))));
            for (MissingRows part : replica.hasAllRows() ? List.of(MissingRows.NONE) : replica.getMissingParts()) {
                records.add(new LogRecord.RowsOmitted(status.shardId(), status.rangeEpoch(), part));
            }
        }
    }
}
