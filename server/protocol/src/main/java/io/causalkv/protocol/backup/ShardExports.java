package io.causalkv.protocol.backup;

import io.causalkv.core.map.FeatureLevels;
import io.causalkv.core.wire.Fields;
import io.causalkv.protocol.message.LogRecord.BackupHold;
import io.causalkv.protocol.node.LocalNode;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;

/** One node's part in backups: its open {@link ShardExport}s, and the holds that keep what the next backups need. */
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
