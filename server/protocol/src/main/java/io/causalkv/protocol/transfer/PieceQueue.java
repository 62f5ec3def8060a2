package io.causalkv.protocol.transfer;

import io.causalkv.core.map.LocatorRanges;
import io.causalkv.protocol.message.MissingRows;
import io.causalkv.protocol.model.RangePiece;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The pieces into which a source has split a part of a replica's missing rows, and which have not been requested yet. */
final class PieceQueue {
    /** Missing ranges, with the size that {@link RangePiece#byteCount} estimates. */
    record Piece(LocatorRanges ranges, long byteCount) {}

    private final MissingRows part;
    private final int splitterId;
    private final ArrayDeque<Piece> pieces = new ArrayDeque<>();

    PieceQueue(MissingRows part, int splitterId, List<RangePiece> boundaries) {
        this.part = part;
        this.splitterId = splitterId;
        long startLocator = 0;
        for (RangePiece boundary : boundaries) {
            LocatorRanges span = LocatorRanges.between(startLocator, boundary.endLocator() - 1);
            addPiece(new Piece(part.ranges().intersectWith(span), boundary.byteCount()));
            startLocator = boundary.endLocator();
        }
    }

    MissingRows getPart() {
        return part;
    }

    /** Returns the source that has split the part. */
    int getSplitterId() {
        return splitterId;
    }

    boolean isEmpty() {
        return pieces.isEmpty();
    }

    @Nullable
    Piece pollPiece() {
        return pieces.pollFirst();
    }

    /** Makes {@code piece} the next one. */
    void returnPiece(Piece piece) {
        if (!piece.ranges().isEmpty()) {
            pieces.addFirst(piece);
        }
    }

    private void addPiece(Piece piece) {
        if (!piece.ranges().isEmpty()) {
            pieces.add(piece);
        }
    }
}
