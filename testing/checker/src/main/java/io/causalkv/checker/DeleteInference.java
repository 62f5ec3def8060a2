package io.causalkv.checker;

import static io.causalkv.checker.WriteIndex.NONE;

import io.causalkv.checker.history.Outcome;
import io.causalkv.checker.history.RowType;
import io.causalkv.checker.history.Rows;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.stream.IntStream;

/**
 * Finds a delete that a "not found" with no version has certainly observed. If the reader already knew a value of the
 * key, the explanation is a newer delete that had begun. The oldest of those is in the causal past of every explanation
 * if it is the only one, or if its session wrote the others after it. Choosing among concurrent deletes is NP-hard, so
 * then the read inherits nothing. A put with a time to live counts as a delete that begins when that time has passed.
 */
final class DeleteInference {
    private final Rows rows;
    private final WriteIndex writes;
    private final long clockErrorMicros;
    private final int[] sourcesByRow;

    /** {@code sourcesByRow} has the write that each row is or returned, and receives the inferred deletes. */
    DeleteInference(Rows rows, WriteIndex writes, long clockErrorMicros, int[] sourcesByRow) {
        this.rows = rows;
        this.writes = writes;
        this.clockErrorMicros = clockErrorMicros;
        this.sourcesByRow = sourcesByRow;
    }

    void inferDeletes() {
        var isAffected = new boolean[writes.getKeyCount()];
        rows.forEachRowInParallel(row -> {
            if (rows.getType(row) == RowType.READ_ABSENT
                    && !isAffected[rows.getKey(row)]
                    && writes.hasDelete(rows.getKey(row))) {
                isAffected[rows.getKey(row)] = true;
            }
        });
        var groups = new KeyGroups(
                rows,
                writes.getKeyCount(),
                row -> (rows.getType(row).isRead() || rows.getType(row).isWrite()) && isAffected[rows.getKey(row)],
                rows::forEachRowInTimeOrder);
        IntStream.range(0, writes.getKeyCount())
                .parallel()
                .filter(key -> isAffected[key])
                .forEach(key -> inferForKey(key, groups));
    }

    private void inferForKey(int key, KeyGroups groups) {
        var deletes = new DeleteRuns(key);
        var newestBySession = new Int2IntOpenHashMap();
        newestBySession.defaultReturnValue(writes.getPreload(key));
        for (int index = groups.starts[key]; index < groups.starts[key + 1]; index++) {
            int row = groups.rowNumbers[index];
            int known = newestBySession.get(rows.getSession(row));
            if (rows.getType(row) == RowType.READ_ABSENT) {
                if (known != NONE && rows.getType(writes.getRow(known)).hasValue()) {
                    sourcesByRow[row] = deletes.findObservedDelete(known, rows.getEndMicros(row) + clockErrorMicros);
                }
            } else if (sourcesByRow[row] > known
                    && (rows.getType(row).isRead() || rows.getOutcome(row) == Outcome.OK)) {
                newestBySession.put(rows.getSession(row), sourcesByRow[row]);
            }
        }
    }

    /** The deletes of one key that were not rejected, in runs of consecutive ones from the same session. */
    private final class DeleteRuns {
        private final int key;
        private final int start;
        /** For each write, the oldest delete that is at least as new, or NONE. */
        private final int[] nextDeletes;
        /** For each delete, the last one of its run. */
        private final int[] lastDeletes;

        DeleteRuns(int key) {
            this.key = key;
            start = writes.getStart(key);
            nextDeletes = new int[writes.getEnd(key) - start];
            lastDeletes = new int[nextDeletes.length];
            int next = NONE;
            for (int write = writes.getEnd(key) - 1; write >= start; write--) {
                int row = writes.getRow(write);
                if (rows.getRemovalMicros(row) != Long.MAX_VALUE && rows.getOutcome(row) != Outcome.REJECTED) {
                    boolean continuesRun = next != NONE && rows.getSession(writes.getRow(next)) == rows.getSession(row);
                    lastDeletes[write - start] = continuesRun ? lastDeletes[next - start] : write;
                    next = write;
                }
                nextDeletes[write - start] = next;
            }
        }

        int findObservedDelete(int knownValue, long endMicros) {
            int oldest = nextDeletes[knownValue - start];
            if (oldest == NONE || rows.getRemovalMicros(writes.getRow(oldest)) > endMicros) {
                return NONE;
            }
            int newest = writes.findFirstAfterDeletes(key, endMicros) - 1;
            // An indeterminate delete does not precede its session's later ones.
            int limit = rows.getOutcome(writes.getRow(oldest)) == Outcome.OK ? lastDeletes[oldest - start] : oldest;
            return newest <= limit ? oldest : NONE;
        }
    }
}
