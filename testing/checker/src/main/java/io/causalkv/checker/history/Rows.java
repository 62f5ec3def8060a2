package io.causalkv.checker.history;

import static io.causalkv.checker.history.RowLayout.CHUNK_ROWS;
import static io.causalkv.checker.history.RowLayout.CHUNK_SHIFT;

import it.unimi.dsi.fastutil.longs.LongHeaps;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Locale;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * Read access to a history. A row is identified by a number below {@link #getRowLimit}; a recorder's rows have
 * consecutive numbers, with gaps between recorders. Thread-safe.
 */
public final class Rows {
    private static final int MAX_RECORDERS = 1 << 16;
    private static final RowType[] TYPES = RowType.values();
    private static final Outcome[] OUTCOMES = Outcome.values();

    private final MemorySegment[] chunks;
    private final int[] chunkRowCounts;
    private final int[] firstRows;
    private final int[] endRows;

    Rows(List<Recorder> recorders) {
        chunks = recorders.stream().flatMap(each -> each.getChunks().stream()).toArray(MemorySegment[]::new);
        if ((long) chunks.length * CHUNK_ROWS > Integer.MAX_VALUE || recorders.size() > MAX_RECORDERS) {
            throw new IllegalStateException(String.format(
                    Locale.ROOT, "history has more than %d rows or %d recorders", Integer.MAX_VALUE, MAX_RECORDERS));
        }
        chunkRowCounts = new int[chunks.length];
        firstRows = new int[recorders.size()];
        endRows = new int[recorders.size()];
        int chunkIndex = 0;
        for (int index = 0; index < recorders.size(); index++) {
            int rowCount = (int) recorders.get(index).getRowCount();
            firstRows[index] = chunkIndex << CHUNK_SHIFT;
            endRows[index] = firstRows[index] + rowCount;
            for (int remaining = rowCount; remaining > 0; remaining -= CHUNK_ROWS) {
                chunkRowCounts[chunkIndex++] = Math.min(remaining, CHUNK_ROWS);
            }
        }
    }

    public int getRowLimit() {
        return IntStream.of(endRows).max().orElse(0);
    }

    /** Visits the rows in the order of their numbers. */
    public void forEachRow(IntConsumer action) {
        IntStream.range(0, chunks.length).forEach(chunkIndex -> visitChunk(chunkIndex, action));
    }

    public void forEachRowInParallel(IntConsumer action) {
        IntStream.range(0, chunks.length).parallel().forEach(chunkIndex -> visitChunk(chunkIndex, action));
    }

    /** Visits the rows in session order: it merges the recorders by end time, and keeps snapshots together. */
    public void forEachRowInTimeOrder(IntConsumer action) {
        int[] nextRows = firstRows.clone();
        long[] heap = IntStream.range(0, nextRows.length)
                .filter(recorder -> nextRows[recorder] < endRows[recorder])
                .mapToLong(recorder -> getMergeKey(nextRows[recorder], recorder))
                .sorted()
                .toArray();
        for (int heapSize = heap.length; heapSize > 0; ) {
            int recorder = (int) heap[0] & (MAX_RECORDERS - 1);
            do {
                action.accept(nextRows[recorder]);
            } while (isContinued(nextRows[recorder]++));
            heap[0] = nextRows[recorder] < endRows[recorder]
                    ? getMergeKey(nextRows[recorder], recorder)
                    : heap[--heapSize];
            if (heapSize > 1) {
                LongHeaps.downHeap(heap, heapSize, 0, null);
            }
        }
    }

    public RowType getType(int row) {
        return TYPES[(int) getLong(row, RowLayout.HEADER) & RowLayout.TYPE_MASK];
    }

    public Outcome getOutcome(int row) {
        return OUTCOMES[(int) (getLong(row, RowLayout.HEADER) >> RowLayout.OUTCOME_SHIFT) & RowLayout.OUTCOME_MASK];
    }

    /** Returns whether {@code row + 1} belongs to the same multi-get or scan. */
    public boolean isContinued(int row) {
        return (getLong(row, RowLayout.HEADER) & RowLayout.CONTINUED_FLAG) != 0;
    }

    /** Returns the first row of the snapshot or atomic batch that has {@code row}, or else {@code row}. */
    public int findOperationStart(int row) {
        int firstRow = row;
        while (isContinuation(firstRow)) {
            firstRow--;
        }
        return firstRow;
    }

    /** Returns the last row of the snapshot or atomic batch that has {@code row}, or else {@code row}. */
    public int findOperationEnd(int row) {
        int lastRow = row;
        while (isContinued(lastRow)) {
            lastRow++;
        }
        return lastRow;
    }

    /** Returns whether the previous row belongs to the same snapshot or atomic batch. */
    public boolean isContinuation(int row) {
        return row > 0 && isContinued(row - 1);
    }

    public int getSite(int row) {
        return (int) (getLong(row, RowLayout.HEADER) >> RowLayout.SITE_SHIFT) & RowLayout.SITE_MASK;
    }

    public long getStartMicros(int row) {
        return getLong(row, RowLayout.HEADER) >> RowLayout.START_SHIFT;
    }

    public long getEndMicros(int row) {
        return getStartMicros(row) + getInt(row, RowLayout.DURATION);
    }

    public int getSession(int row) {
        return getInt(row, RowLayout.SESSION);
    }

    public int getKey(int row) {
        return getInt(row, RowLayout.KEY);
    }

    public long getTimestamp(int row) {
        return getLong(row, RowLayout.TIMESTAMP);
    }

    public long getVersionId(int row) {
        return getLong(row, RowLayout.VERSION_ID);
    }

    public int getValueHash(int row) {
        return getInt(row, RowLayout.VALUE_HASH);
    }

    /** Returns the time to live of a put, or 0 if it has none. */
    public long getTimeToLiveMicros(int row) {
        int previousRow = getType(row) == RowType.PUT ? findOperationStart(row) - 1 : -1;
        return previousRow >= 0 && getType(previousRow) == RowType.TIME_TO_LIVE ? getTimestamp(previousRow) : 0;
    }

    /** Returns the earliest time at which a write can make its key absent, or {@code Long.MAX_VALUE} for a permanent value. */
    public long getRemovalMicros(int row) {
        long timeToLiveMicros = getTimeToLiveMicros(row);
        return timeToLiveMicros > 0 || getType(row) == RowType.DELETE
                ? getStartMicros(row) + timeToLiveMicros
                : Long.MAX_VALUE;
    }

    /** Returns the token of an export or an import. */
    public long getTokenId(int row) {
        return getVersionId(row);
    }

    /** Returns the node of a replica item. */
    public int getNode(int row) {
        return getSession(row);
    }

    /** Returns how many nodes should hold the key of a replica item. */
    public int getReplicaCount(int row) {
        return getSite(row);
    }

    /** Orders by end time, then by recorder. A row with no session has no time, and must not delay later rows. */
    private long getMergeKey(int row, int recorder) {
        return (getType(row).hasSession() ? getEndMicros(row) * MAX_RECORDERS : Long.MIN_VALUE) | recorder;
    }

    private void visitChunk(int chunkIndex, IntConsumer action) {
        int firstRow = chunkIndex << CHUNK_SHIFT;
        for (int row = firstRow; row < firstRow + chunkRowCounts[chunkIndex]; row++) {
            action.accept(row);
        }
    }

    private long getLong(int row, long field) {
        return chunks[row >>> CHUNK_SHIFT].get(RowLayout.LONG, (row & (CHUNK_ROWS - 1)) * RowLayout.ROW_BYTES + field);
    }

    private int getInt(int row, long field) {
        return chunks[row >>> CHUNK_SHIFT].get(RowLayout.INT, (row & (CHUNK_ROWS - 1)) * RowLayout.ROW_BYTES + field);
    }
}
