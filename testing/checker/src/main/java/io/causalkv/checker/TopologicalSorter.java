package io.causalkv.checker;

import static io.causalkv.checker.WriteIndex.NONE;

import io.causalkv.checker.history.RowType;
import io.causalkv.checker.history.Rows;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Builds the {@link CausalOrder} by depth-first search. Rows stay in time order unless a read ends before its write
 * does; then the write moves forward. Each cycle is reported and broken at a reads-from edge.
 */
final class TopologicalSorter {
    private final Rows rows;
    private final Sources sources;
    private final Findings findings;
    private final IntArrayList sortedRows;
    private final IntArrayList sourcePositions = new IntArrayList();
    private final BitSet appendedSources;
    private final int[] predecessors;
    private final BitSet appendedRows;
    private final IntArrayList stack = new IntArrayList();

    /** Not a BitSet, which rescans its words whenever its highest bit is cleared. */
    private final boolean[] stackedRows;

    private TopologicalSorter(Rows rows, HistorySize size, Sources sources, Findings findings) {
        this.rows = rows;
        this.sources = sources;
        this.findings = findings;
        sortedRows = new IntArrayList(size.sessionRowCount);
        appendedSources = new BitSet(sources.getSourceCount());
        predecessors = new int[rows.getRowLimit()];
        appendedRows = new BitSet(rows.getRowLimit());
        stackedRows = new boolean[rows.getRowLimit()];
    }

    static CausalOrder sortRows(Rows rows, HistorySize size, Sources sources, Findings findings) {
        var sorter = new TopologicalSorter(rows, size, sources, findings);
        sorter.linkSessions(size).forEach(sorter::appendWithDependencies);
        return new CausalOrder(
                rows, sources, size.sessionCount, sorter.sortedRows.elements(), sorter.sourcePositions.toIntArray());
    }

    /** Finds each row's predecessor in its session, and returns the rows in time order. */
    private IntArrayList linkSessions(HistorySize size) {
        var timeOrder = new IntArrayList(size.sessionRowCount);
        int[] lastRows = new int[size.sessionCount];
        Arrays.fill(lastRows, NONE);
        rows.forEachRowInTimeOrder(row -> {
            if (rows.getType(row).hasSession()) {
                int session = rows.getSession(row);
                predecessors[row] = lastRows[session];
                lastRows[session] = row;
                timeOrder.add(row);
            } else if (rows.getType(row) == RowType.PRELOAD) {
                appendedSources.set(sources.getSource(row));
            }
        });
        return timeOrder;
    }

    private void appendWithDependencies(int firstRow) {
        if (!appendedRows.get(firstRow)) {
            pushRow(firstRow);
        }
        while (!stack.isEmpty()) {
            int row = stack.topInt();
            int dependency = findMissingDependency(row);
            if (dependency == NONE) {
                appendRow(row);
                popRow();
            } else if (stackedRows[dependency]) {
                breakCycle(dependency);
            } else {
                pushRow(dependency);
            }
        }
    }

    private int findMissingDependency(int row) {
        if (isPredecessorMissing(row)) {
            return predecessors[row];
        }
        int source = sources.getSource(row);
        boolean isMissing = source != NONE && !rows.getType(row).isSource() && !appendedSources.get(source);
        return isMissing ? rows.findOperationEnd(sources.getRow(source)) : NONE;
    }

    private void appendRow(int row) {
        if (rows.getType(row).isSource() && sources.getSource(row) != NONE) {
            appendedSources.set(sources.getSource(row));
            sourcePositions.add(sortedRows.size());
        }
        appendedRows.set(row);
        sortedRows.add(row);
    }

    private boolean isPredecessorMissing(int row) {
        return predecessors[row] != NONE && !appendedRows.get(predecessors[row]);
    }

    /** The top of the stack depends on {@code firstRow}, which is on the stack too. */
    private void breakCycle(int firstRow) {
        findings.addViolation(
                ViolationType.CAUSAL_CYCLE,
                firstRow,
                "each of these operations precedes the next, and the last precedes the first",
                () -> listCycle(firstRow));
        while (isPredecessorMissing(stack.topInt())) {
            popRow();
        }
        sources.removeSource(stack.topInt());
    }

    /** Returns the cycle in causal order, without the rows that only carry it along a session. */
    private int[] listCycle(int firstRow) {
        var cycle = new IntArrayList();
        int firstIndex = stack.lastIndexOf(firstRow);
        for (int index = stack.size() - 1; index >= firstIndex; index--) {
            int row = stack.getInt(index);
            int successor = index == firstIndex ? stack.topInt() : stack.getInt(index - 1);
            if (!isPredecessorMissing(row) || !isPredecessorMissing(successor)) {
                cycle.add(row);
            }
        }
        return cycle.toIntArray();
    }

    private void pushRow(int row) {
        stack.push(row);
        stackedRows[row] = true;
    }

    private void popRow() {
        stackedRows[stack.popInt()] = false;
    }
}
