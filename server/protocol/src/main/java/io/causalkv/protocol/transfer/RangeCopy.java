package io.causalkv.protocol.transfer;

import io.causalkv.protocol.message.MissingRows;
import io.causalkv.protocol.message.RangeQuery;
import io.causalkv.protocol.state.Replica;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** One request of a {@link ShardRepair} to one source: a transfer, which a {@link PieceSurvey} may precede. */
final class RangeCopy {
    private final int sourceId;
    private final MissingRows missing;
    private final BiFunction<MissingRows, RangeQuery, IncomingRanges> transferFactory;
    private @Nullable PieceSurvey survey;
    private @Nullable IncomingRanges transfer;

    RangeCopy(int sourceId, MissingRows missing, BiFunction<MissingRows, RangeQuery, IncomingRanges> transferFactory) {
        this.sourceId = sourceId;
        this.missing = missing;
        this.transferFactory = transferFactory;
    }

    int getSourceId() {
        return sourceId;
    }

    /** Returns null during the survey. */
    @Nullable
    IncomingRanges getTransfer() {
        return transfer;
    }

    void startTransfer(RangeQuery query) {
        transfer = transferFactory.apply(missing, query);
    }

    void startSurvey(PieceSurvey started) {
        survey = started;
    }

    /** Starts the transfer if the survey has ended. What the survey has left out goes back to {@code queue}. */
    void followSurvey(Replica replica, int slot, @Nullable PieceQueue queue) {
        if (transfer == null && survey != null && survey.isFinished() && isPartMissing(replica)) {
            transfer = transferFactory.apply(missing.withRanges(survey.getRanges()), survey.createQuery(slot));
            if (queue != null && queue.getPart().hasSamePositions(missing)) {
                queue.returnPiece(new PieceQueue.Piece(missing.ranges().subtractRanges(survey.getRanges()), 0));
            }
        }
    }

    boolean isPartMissing(Replica replica) {
        return replica.getMissingParts().stream().anyMatch(missing::hasSamePositions);
    }

    void close() {
        if (survey != null) {
            survey.close();
        }
        if (transfer != null) {
            transfer.close();
        }
    }
}
