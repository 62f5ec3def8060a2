package io.causalkv.checker;

import static io.causalkv.checker.WriteIndex.NONE;

import io.causalkv.checker.history.Outcome;
import io.causalkv.checker.history.RowType;
import io.causalkv.checker.history.Rows;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.stream.IntStream;

/**
 * The reads-from relation. A source is a row from which another session can inherit a causal past: a write, numbered
 * as in the {@link WriteIndex}, or an export, numbered after all writes.
 */
final class Sources {
    private final Rows rows;
    private final WriteIndex writes;
    private final Findings findings;
    private final long clockErrorMicros;
    private final IntArrayList exportRows = new IntArrayList();
    private final Long2IntOpenHashMap exportsByToken = new Long2IntOpenHashMap();
    private final int[] sourcesByRow;
    private final boolean[] effectiveWrites;

    Sources(Rows rows, HistorySize size, WriteIndex writes, long clockErrorMicros, Findings findings) {
        this.rows = rows;
        this.writes = writes;
        this.findings = findings;
        this.clockErrorMicros = clockErrorMicros;
        sourcesByRow = new int[rows.getRowLimit()];
        effectiveWrites = new boolean[writes.getWriteCount()];
        exportsByToken.defaultReturnValue(NONE);
        if (size.exportCount > 0) {
            rows.forEachRow(this::indexExport);
        }
        rows.forEachRowInParallel(row -> sourcesByRow[row] = resolveSource(row));
        for (int write = 0; write < writes.getWriteCount(); write++) {
            Outcome outcome = rows.getOutcome(writes.getRow(write));
            sourcesByRow[writes.getRow(write)] = outcome == Outcome.REJECTED ? NONE : write;
            effectiveWrites[write] |= outcome == Outcome.OK;
        }
        new DeleteInference(rows, writes, clockErrorMicros, sourcesByRow).inferDeletes();
        rows.forEachRowInParallel(row -> {
            if (rows.getType(row) == RowType.READ_ABSENT) {
                markEffective(sourcesByRow[row]);
            }
        });
        for (int write = 0; write < writes.getWriteCount(); write++) {
            int row = writes.getRow(write);
            if (rows.isContinued(row) && !rows.isContinuation(row)) {
                completeBatch(row);
            }
        }
    }

    /** One effective item makes all items of its batch effective. */
    private void completeBatch(int firstRow) {
        int[] items = IntStream.rangeClosed(firstRow, rows.findOperationEnd(firstRow))
                .map(this::getSource)
                .toArray();
        if (IntStream.of(items).anyMatch(item -> item != NONE && effectiveWrites[item])) {
            IntStream.of(items).forEach(this::markEffective);
        }
    }

    int getSourceCount() {
        return writes.getWriteCount() + exportRows.size();
    }

    /** Returns the source that {@code row} is or reads from, or {@link WriteIndex#NONE}. */
    int getSource(int row) {
        return sourcesByRow[row];
    }

    int getRow(int source) {
        return source < writes.getWriteCount()
                ? writes.getRow(source)
                : exportRows.getInt(source - writes.getWriteCount());
    }

    /** Removes the edge into a read or an import. */
    void removeSource(int row) {
        sourcesByRow[row] = NONE;
    }

    /** Returns whether a write was acknowledged or read. No other write is in a causal past. */
    boolean isEffective(int write) {
        return effectiveWrites[write];
    }

    /** Returns the first write that would contradict a "not found" with no version, as the result of {@code row}. */
    int findFirstContradictingAbsence(int row) {
        return writes.findFirstAfterDeletes(rows.getKey(row), rows.getEndMicros(row) + clockErrorMicros);
    }

    private void indexExport(int row) {
        if (rows.getType(row) == RowType.EXPORT) {
            if (exportsByToken.put(rows.getTokenId(row), getSourceCount()) != NONE) {
                throw new IllegalArgumentException("token is exported twice: " + findings.describeRow(row));
            }
            exportRows.add(row);
        }
    }

    private int resolveSource(int row) {
        return switch (rows.getType(row)) {
            case PRELOAD, PUT, TIME_TO_LIVE, DELETE, READ_ABSENT, READ_REFUSED -> NONE;
            case READ_VALUE, READ_TOMBSTONE -> markEffective(resolveVersion(row));
            case REPLICA_VALUE, REPLICA_TOMBSTONE -> resolveVersion(row);
            case EXPORT, IMPORT -> resolveToken(row);
        };
    }

    private int markEffective(int write) {
        // Reading first keeps the cache lines of hot writes shared between threads.
        if (write != NONE && !effectiveWrites[write]) {
            effectiveWrites[write] = true;
        }
        return write;
    }

    private int resolveToken(int row) {
        int source = exportsByToken.get(rows.getTokenId(row));
        if (source == NONE) {
            throw new IllegalArgumentException("token was never exported: " + findings.describeRow(row));
        }
        return source;
    }

    private int resolveVersion(int row) {
        int write = writes.findWrite(rows.getKey(row), rows.getTimestamp(row), rows.getVersionId(row));
        if (write == NONE) {
            findings.addViolation(ViolationType.THIN_AIR_READ, row, "no write has this version", () -> new int[] {row});
            return NONE;
        }
        int writeRow = writes.getRow(write);
        if (rows.getOutcome(writeRow) == Outcome.REJECTED) {
            int[] chain = {writeRow, row};
            findings.addViolation(ViolationType.REJECTED_WRITE_READ, row, "a rejected write appeared", () -> chain);
            return NONE;
        }
        if (!rows.getType(row).hasValue() && rows.getTimeToLiveMicros(writeRow) > 0) {
            if (rows.getType(row).isRead()
                    && rows.getEndMicros(row) + clockErrorMicros < rows.getRemovalMicros(writeRow)) {
                int[] chain = {writeRow, row};
                findings.addViolation(
                        ViolationType.EARLY_EXPIRY, row, "a value expired within its time to live", () -> chain);
            }
        } else if (rows.getType(writeRow).hasValue() != rows.getType(row).hasValue()
                || rows.getValueHash(writeRow) != rows.getValueHash(row)) {
            int[] chain = {writeRow, row};
            findings.addViolation(
                    ViolationType.WRONG_VALUE, row, "the value differs from the written one", () -> chain);
        }
        return write;
    }
}
