package io.causalkv.checker;

import static io.causalkv.checker.WriteIndex.NONE;

import io.causalkv.checker.history.Outcome;
import io.causalkv.checker.history.Rows;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The sessions' rows in a topological order of causality, as columns that a sweep reads sequentially. A row's index in
 * this order is its <em>position</em>. Sources are numbered again in this order, by <em>ordinal</em>, so that recent
 * ones are adjacent in memory. Preloads precede every position and have no ordinal.
 *
 * <p>The items of an atomic batch have consecutive ordinals. Each follows its predecessor, and readers link to the last.
 */
final class CausalOrder {
    /** The link of a row that is no source and reads from none. */
    static final int NO_LINK = Integer.MIN_VALUE;

    private final int sessionCount;

    private final int[] rowsByPosition;
    private final int[] sessionsByPosition;
    private final int[] linksByPosition;

    private final int[] ordinalsBySource;
    private final int[] sourcesByOrdinal;
    private final int[] positionsByOrdinal;
    private final int[] keysByOrdinal;
    private final boolean[] indeterminateByOrdinal;
    private final boolean[] continuationByOrdinal;

    /** Takes the sorted rows, and the positions of those that are sources. */
    CausalOrder(Rows rows, Sources sources, int sessionCount, int[] rowsByPosition, int[] positionsByOrdinal) {
        this.sessionCount = sessionCount;
        this.rowsByPosition = rowsByPosition;
        this.positionsByOrdinal = positionsByOrdinal;
        sessionsByPosition = new int[rowsByPosition.length];
        linksByPosition = new int[rowsByPosition.length];
        ordinalsBySource = new int[sources.getSourceCount()];
        sourcesByOrdinal = new int[positionsByOrdinal.length];
        keysByOrdinal = new int[positionsByOrdinal.length];
        indeterminateByOrdinal = new boolean[positionsByOrdinal.length];
        continuationByOrdinal = new boolean[positionsByOrdinal.length];
        Arrays.fill(ordinalsBySource, NONE);
        IntStream.range(0, positionsByOrdinal.length).parallel().forEach(ordinal -> {
            int row = rowsByPosition[positionsByOrdinal[ordinal]];
            ordinalsBySource[sources.getSource(row)] = ordinal;
            sourcesByOrdinal[ordinal] = sources.getSource(row);
            keysByOrdinal[ordinal] = rows.getType(row).isWrite() ? rows.getKey(row) : NONE;
            indeterminateByOrdinal[ordinal] = rows.getOutcome(row) == Outcome.INDETERMINATE;
            continuationByOrdinal[ordinal] = rows.isContinuation(row);
        });
        IntStream.range(0, rowsByPosition.length).parallel().forEach(position -> {
            int row = rowsByPosition[position];
            int ordinal = sources.getSource(row) == NONE ? NONE : ordinalsBySource[sources.getSource(row)];
            sessionsByPosition[position] = rows.getSession(row);
            linksByPosition[position] =
                    ordinal == NONE ? NO_LINK : rows.getType(row).isSource() ? ~ordinal : findBatchEnd(ordinal);
        });
    }

    /** Returns whether the previous ordinal is an item of the same atomic batch. */
    boolean isContinuation(int ordinal) {
        return continuationByOrdinal[ordinal];
    }

    private int findBatchEnd(int ordinal) {
        int lastOrdinal = ordinal;
        while (lastOrdinal + 1 < continuationByOrdinal.length && continuationByOrdinal[lastOrdinal + 1]) {
            lastOrdinal++;
        }
        return lastOrdinal;
    }

    int getSessionCount() {
        return sessionCount;
    }

    int getPositionCount() {
        return rowsByPosition.length;
    }

    int getOrdinalCount() {
        return positionsByOrdinal.length;
    }

    int getRow(int position) {
        return rowsByPosition[position];
    }

    int getSession(int position) {
        return sessionsByPosition[position];
    }

    /** Returns the ordinal that a row reads from, the complement of its own if it is a source, or {@link #NO_LINK}. */
    int getLink(int position) {
        return linksByPosition[position];
    }

    /** Returns the ordinal of {@code source}, or {@link WriteIndex#NONE} for a preload or a rejected write. */
    int getOrdinal(int source) {
        return ordinalsBySource[source];
    }

    int getSource(int ordinal) {
        return sourcesByOrdinal[ordinal];
    }

    int getPosition(int ordinal) {
        return positionsByOrdinal[ordinal];
    }

    /** Returns the key of a write, or {@link WriteIndex#NONE} for an export. */
    int getKey(int ordinal) {
        return keysByOrdinal[ordinal];
    }

    /** Returns whether a source is a write that precedes its readers, but not its session's later rows. */
    boolean isIndeterminate(int ordinal) {
        return indeterminateByOrdinal[ordinal];
    }
}
