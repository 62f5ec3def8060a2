package io.causalkv.protocol.witness;

import io.causalkv.core.context.Dot;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.state.OriginStream;
import io.causalkv.protocol.state.UnsettledWrite;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;

/**
 * Follows one stream for a {@link ChangeListBuilder}. It visits a write when it arrives and when it is decided, so the work of a
 * scan does not depend on the number of writes that stay undecided.
 */
final class StreamScanner {
    /** @param isListed whether the write was committed when it was scanned */
    @SuppressWarnings("ArrayRecordComponent")
    private record ScannedWrite(UnsettledWrite write, long position, Dot[] dots, boolean isListed) {}

    private final long start;

    /** The writes above {@link #decidedThrough}, in position order. */
    private final ArrayDeque<ScannedWrite> pendingWrites = new ArrayDeque<>();

    /** Every committed write above the start and up to this position has been listed. */
    private long decidedThrough;

    /** Every later write up to this position is in {@link #pendingWrites}. */
    private long received;

    /** At or above {@link #received} and every scanned write. */
    private long scannedThrough;

    /** The witness has the undecided writes up to this position. */
    private long sentThrough;

    private long unorderedChangeCount;

    StreamScanner(long start) {
        this.start = start;
        decidedThrough = start;
        received = start;
        scannedThrough = start;
    }

    long getStart() {
        return start;
    }

    long getReceived() {
        return received;
    }

    /** Adds to {@code committedDots} the writes that have committed since the last scan. */
    void scanStream(OriginStream stream, List<Dot> committedDots) {
        boolean isRescan = stream.getUnorderedChangeCount() != unorderedChangeCount;
        unorderedChangeCount = stream.getUnorderedChangeCount();
        var listedPositions = new HashSet<Long>();
        while (!pendingWrites.isEmpty()
                && (isRescan || pendingWrites.getFirst().position <= stream.getDecidedThrough())) {
            ScannedWrite scanned = pendingWrites.removeFirst();
            boolean isDecided = scanned.position <= stream.getDecidedThrough();
            if (isDecided && !scanned.isListed) {
                listDecidedWrite(scanned, stream, committedDots);
            }
            if (isRescan && (isDecided || scanned.isListed)) {
                listedPositions.add(scanned.position);
            }
        }
        if (isRescan) {
            resetSentWrites();
        }
        stream.visitWrites(isRescan ? decidedThrough : scannedThrough, write -> {
            var dots = new Dot[write.getItemCount()];
            for (int index = 0; index < dots.length; index++) {
                dots[index] = Dot.forWrite(
                        stream.getOrigin(),
                        write.getPosition(),
                        write.getItem(index).getKey());
            }
            if (write.isCommitted() && !(isRescan && listedPositions.contains(write.getPosition()))) {
                for (Dot dot : dots) {
                    committedDots.add(dot);
                }
            }
            if (write.getPosition() > stream.getDecidedThrough()) {
                pendingWrites.add(new ScannedWrite(write, write.getPosition(), dots, write.isCommitted()));
            }
            scannedThrough = Math.max(scannedThrough, write.getPosition());
        });
        decidedThrough = stream.getDecidedThrough();
        received = stream.getReceived();
        scannedThrough = Math.max(scannedThrough, received);
    }

    /** Makes the next {@link #collectUnsentWrites} return all undecided writes. */
    void resetSentWrites() {
        sentThrough = 0;
    }

    /** Adds the undecided writes that the witness lacks in position order, and the range in which its own are still undecided. */
    void collectUnsentWrites(int origin, List<Dot> undecidedDots, List<PeerMessage.StreamRange> keptRanges) {
        if (sentThrough > decidedThrough) {
            keptRanges.add(new PeerMessage.StreamRange(origin, decidedThrough, sentThrough));
        }
        var unsentWrites = new ArrayDeque<ScannedWrite>();
        for (Iterator<ScannedWrite> iterator = pendingWrites.descendingIterator(); iterator.hasNext(); ) {
            ScannedWrite scanned = iterator.next();
            if (scanned.position <= sentThrough) {
                break;
            }
            if (!scanned.isListed) {
                unsentWrites.addFirst(scanned);
            }
        }
        for (ScannedWrite scanned : unsentWrites) {
            for (Dot dot : scanned.dots) {
                undecidedDots.add(dot);
            }
        }
        sentThrough = scannedThrough;
    }

    /** A write that has not committed here was aborted, unless a transfer has replaced it by a settled row. */
    private static void listDecidedWrite(ScannedWrite scanned, OriginStream stream, List<Dot> committedDots) {
        if (scanned.write.isCommitted() || scanned.position <= stream.getSettledBound()) {
            for (Dot dot : scanned.dots) {
                committedDots.add(scanned.write.isCommitted() ? dot : dot.removeDigest());
            }
        }
    }
}
