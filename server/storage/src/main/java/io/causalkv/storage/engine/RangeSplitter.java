package io.causalkv.storage.engine;

import io.causalkv.core.Locator;
import io.causalkv.core.map.LocatorSet;
import io.causalkv.protocol.model.RangePiece;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Divides a locator set into pieces of similar size, with one seek for each run of the set that has rows. Partition hashes are
 * uniform, so a run is cut at equal distances. Only small runs share a piece, because rows of other shards may lie between them,
 * and a file that spans those cannot enter the last level.
 */
final class RangeSplitter {
    private static final EngineKeys.Range ROWS = EngineKeys.Range.ROWS;
    private static final int MAX_PIECE_COUNT = 256;
    private static final int MAX_RUN_COUNT = 4096;

    /** A smaller piece is not worth a table. */
    private static final long MIN_FILE_BYTES = 1 << 20;

    private final long pieceBytes;
    private final List<RangePiece> pieces = new ArrayList<>();

    /** The size of the runs since the end of the last piece. */
    private long openBytes;

    private RangeSplitter(long pieceBytes) {
        this.pieceBytes = pieceBytes;
    }

    static List<RangePiece> splitLocators(Database database, LocatorSet locators, long pieceBytes) throws IOException {
        return database.iterateKeys(ROWS.getEndKey(), iterator -> {
            var splitter = new RangeSplitter(pieceBytes);
            long endLocator = locators.findCeiling(0);
            for (int runCount = 0;
                    runCount < MAX_RUN_COUNT
                            && splitter.pieces.size() < MAX_PIECE_COUNT
                            && endLocator != LocatorSet.NONE;
                    runCount++) {
                iterator.seek(ROWS.getSeekKey(endLocator));
                byte[] key = ROWS.seekToMember(iterator, locators);
                if (key == null) {
                    endLocator = LocatorSet.NONE;
                } else {
                    long startLocator = ROWS.readLocator(key);
                    long lastLocator = Math.min(
                            Locator.toPartition(locators.findRunEnd(startLocator)) + Locator.SORT_HASH_COUNT - 1,
                            LocatorSet.NONE - 1);
                    long runBytes = database.estimateBytes(key, ROWS.getSeekKey(lastLocator + 1));
                    endLocator = splitter.addRun(startLocator, lastLocator + 1, runBytes);
                }
            }
            return splitter.finishPieces(endLocator);
        });
    }

    /** Returns the locator up to which the pieces and the open runs now reach. */
    private long addRun(long startLocator, long endLocator, long runBytes) {
        if (openBytes >= pieceBytes || (openBytes > 0 && runBytes >= pieceBytes / 4)) {
            closePiece(startLocator);
        }
        if (runBytes < pieceBytes / 4) {
            openBytes += runBytes;
            return endLocator;
        }
        long partitionCount = Math.ceilDiv(endLocator - startLocator, Locator.SORT_HASH_COUNT);
        long pieceCount = Math.min(Math.ceilDiv(runBytes, pieceBytes), partitionCount);
        long boundary = startLocator;
        for (long index = 1; index <= pieceCount && pieces.size() < MAX_PIECE_COUNT; index++) {
            boundary = index == pieceCount
                    ? endLocator
                    : startLocator + partitionCount * index / pieceCount * Locator.SORT_HASH_COUNT;
            openBytes = runBytes / pieceCount;
            closePiece(boundary);
        }
        return boundary;
    }

    /** The last piece also takes the locators up to {@code endLocator} that have no flushed rows. */
    private List<RangePiece> finishPieces(long endLocator) {
        if (openBytes > 0 || pieces.isEmpty()) {
            closePiece(endLocator);
        } else {
            pieces.add(new RangePiece(endLocator, pieces.removeLast().byteCount()));
        }
        return pieces;
    }

    private void closePiece(long endLocator) {
        pieces.add(new RangePiece(endLocator, openBytes < MIN_FILE_BYTES ? 0 : openBytes));
        openBytes = 0;
    }
}
