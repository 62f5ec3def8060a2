package io.causalkv.protocol.merge;

import io.causalkv.core.map.Shard;
import io.causalkv.core.wire.Fields;
import io.causalkv.protocol.message.LogRecord;
import io.causalkv.protocol.message.MergeRequest;
import io.causalkv.protocol.message.MissingRows;
import io.causalkv.protocol.model.Row;
import io.causalkv.protocol.model.SettledBound;
import io.causalkv.protocol.model.SettledRows;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.recovery.LossMonitor;
import io.causalkv.protocol.state.Replica;
import java.util.List;

/** Stages the log records with which a merge changes one member. */
record ReplicaFiller(LocalNode node, LossMonitor losses, Replica replica) {
    /** Returns false if the request must be repeated later. */
    boolean tryStage(MergeRequest.Operation operation) {
        return switch (operation) {
            case MergeRequest.Fill fill -> tryStageRows(fill);
            case MergeRequest.Prepare prepare -> tryPrepare(prepare.timeMicros());
            case MergeRequest.Commit commit -> {
                stageAcceptance(commit);
                yield true;
            }
            default -> throw new IllegalArgumentException("operation=" + operation + " changes no replica");
        };
    }

    private boolean tryStageRows(MergeRequest.Fill fill) {
        if (node.host().store().isFull()) {
            return false;
        }
        long maxPosition = fill.rows().stream().mapToLong(Row::position).max().orElse(0);
        // A source may have run under clocks that were ahead, and later writes must supersede its versions.
        if (maxPosition > node.clock().getTimeMicros() + node.config().maxClockAheadMicros()) {
            node.clock().advanceTo(maxPosition + 1);
        }
        // A transfer learns only from the bounds that rows exist.
        List<SettledBound> bounds = replica.getStreams().stream()
                .map(stream -> new SettledBound(stream.getOrigin(), maxPosition))
                .toList();
        var rows = new SettledRows(fill.frontier().withEpoch(node.getMap().getEpoch()), bounds, fill.rows());
        node.gaps().addGaps(fill.gaps());
        node.gaps()
                .stageRows(new LogRecord.RowsReceived(
                        replica.getShard().id(), replica.getShard().rangeEpoch(), rows, true));
        return true;
    }

    /**
     * The superblock must first name this disk as the primary. Any other volume of the node then counts as rolled back, so
     * it serves nothing before a peer has told it of the acceptance.
     */
    private boolean tryPrepare(long timeMicros) {
        if (!node.disk().tryBecomePrimary()) {
            return false;
        }
        losses.prepareAcceptance(replica, timeMicros);
        return true;
    }

    /** A crash keeps a prefix of the batch, and no range may be complete without the acceptance. */
    private void stageAcceptance(MergeRequest.Commit commit) {
        if (replica.getLoss().filledThrough() != commit.timeMicros()) {
            throw Fields.createMalformed("the acceptance at timeMicros=" + commit.timeMicros() + " is not prepared");
        }
        losses.acceptLoss(replica, commit.timeMicros(), commit.lostRanges());
        Shard shard = replica.getShard();
        for (MissingRows part : commit.filledParts()) {
            node.commits()
                    .stageRecord(new LogRecord.RangesRestored(shard.id(), shard.rangeEpoch(), part, 0, List.of()));
        }
    }
}
