package io.causalkv.protocol.backup;

import io.causalkv.core.context.Context;
import io.causalkv.core.map.FeatureLevels;
import io.causalkv.core.wire.Fields;
import io.causalkv.protocol.message.LogRecord;
import io.causalkv.protocol.message.LogRecord.BackupHold;
import io.causalkv.protocol.model.PurgeHold;
import io.causalkv.protocol.model.SettledBound;
import io.causalkv.protocol.model.SettledRows;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.state.DurableState;
import io.causalkv.protocol.state.Replica;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/** One node's part in backups and restores: its open {@link ShardExport}s, and the holds that keep what the next backups need. */
public final class ShardExports {
    private final LocalNode node;
    private final BooleanSupplier isNodeVerified;
    private final List<ShardExport> exports = new ArrayList<>();

    public ShardExports(LocalNode node, BooleanSupplier isNodeVerified) {
        this.node = node;
        this.isNodeVerified = isNodeVerified;
    }

    /** The caller must read the export to its end, or cancel it. */
    public ShardExport openExport(ExportRequest request) {
        var export = new ShardExport(node, request);
        exports.add(export);
        export.openIfReady(isNodeVerified.getAsBoolean());
        return export;
    }

    /** Logs {@code hold} in place of the one with its id, and then runs {@code onDurable}. */
    public void changeHold(BackupHold hold, Runnable onDurable) {
        if (!FeatureLevels.hasLevel5(node.getMap())) {
            throw Fields.createMalformed(FeatureLevels.describeMissingLevel5("this backup", node.getMap()));
        }
        node.commits().stageRecord(hold);
        node.commits().runAfterCommit(onDurable);
    }

    /** Returns the age of the newest backup of any repository of which this node has heard. */
    public OptionalLong findBackupAgeMicros() {
        return node.state().getHolds().listBackupHolds().stream()
                .mapToLong(BackupHold::cutPosition)
                .filter(position -> position > 0 && node.clock().isEstablished())
                .map(position -> Math.max(0, node.clock().getTimeMicros() - position))
                .min();
    }

    /**
     * Returns the replicas into which the restore with the hold {@code holdName} may ingest rows up to {@code maxPosition}.
     *
     * @throws IllegalStateException if the node must not ingest any now
     */
    public IngestionScope getIngestionScope(String holdName, long maxPosition) {
        DurableState state = node.state();
        PurgeHold hold = state.getHolds().findHold(holdName);
        List<Replica> replicas = state.getReplicas();
        if (hold == null || !hold.isActive() || !hold.isIngestion()) {
            throw new IllegalStateException(hold == null ? "it has not heard of the restore" : "the restore has ended");
        }
        // A copy from a peer that has not finished would drop the rows that the peer lacks.
        if (!isNodeVerified.getAsBoolean()
                || !replicas.stream().allMatch(replica -> replica.isInitialized() && replica.hasAllRows())) {
            throw new IllegalStateException("it is recovering, or is copying a replica");
        }
        if (state.getSettleFrontier().getTimestamp() < maxPosition) {
            throw new IllegalStateException("its time is before that of the backup");
        }
        if (!state.getRemovals().requestCheckpoint()) {
            throw new IllegalStateException("a restart would repeat a removal of rows until its next checkpoint");
        }
        Set<Integer> shardIds =
                replicas.stream().map(replica -> replica.getShard().id()).collect(Collectors.toUnmodifiableSet());
        return new IngestionScope(
                node.getMap().getEpoch(),
                node.getMap().getLocators(shardIds::contains),
                replicas,
                state.getDamageCount()
                        + replicas.stream()
                                .mapToLong(Replica::getMissingRowChangeCount)
                                .sum());
    }

    /** Logs that the replicas of {@code scope} may have rows up to {@code maxPosition}, and then runs {@code onDurable}. */
    public void prepareIngestion(IngestionScope scope, long maxPosition, Runnable onDurable) {
        for (Replica replica : scope.replicas()) {
            // A transfer learns only from the bounds that rows exist.
            List<SettledBound> bounds = replica.getStreams().stream()
                    .map(stream -> new SettledBound(stream.getOrigin(), maxPosition))
                    .toList();
            node.commits()
                    .stageRecord(new LogRecord.RowsReceived(
                            replica.getShard().id(),
                            replica.getShard().rangeEpoch(),
                            new SettledRows(Context.EMPTY, bounds, List.of()),
                            true));
        }
        node.commits().runAfterCommit(onDurable);
    }

    /** Call it after each log batch, and at each tick. */
    public void advanceExports() {
        if (!exports.isEmpty()) {
            List.copyOf(exports).forEach(export -> export.openIfReady(isNodeVerified.getAsBoolean()));
            exports.removeIf(ShardExport::isClosed);
        }
    }

    /** Returns the position above which nothing may settle. */
    public long getSettleLimit() {
        long limit = Long.MAX_VALUE;
        for (int index = 0; index < exports.size(); index++) {
            limit = Math.min(limit, exports.get(index).getSettleLimit());
        }
        return limit;
    }
}
