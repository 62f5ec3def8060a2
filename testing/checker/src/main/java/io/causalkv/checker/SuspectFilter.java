package io.causalkv.checker;

import static io.causalkv.checker.WriteIndex.NONE;

import io.causalkv.checker.history.History;
import io.causalkv.checker.history.RowType;
import io.causalkv.checker.history.RowVersions;
import io.causalkv.checker.history.Rows;
import java.util.Arrays;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;

/**
 * One sweep with {@link SiteClocks}, which checks that versions increase along causality and clears most reads. A
 * refused read is treated as a read of the version that a reachable replica held: if that is stale, the refusal was
 * necessary.
 */
final class SuspectFilter {
    /** A read with more newer writes than this below its clock is a suspect, so hot keys cost constant time. */
    private static final int MAX_PROBES = 16;

    private static final int PREFETCH_POSITIONS = 256;

    private final Rows rows;
    private final RowVersions rowVersions;
    private final WriteIndex writes;
    private final Sources sources;
    private final CausalOrder order;
    private final RefusalJudge refusals;
    private final Findings findings;
    private final Suspects suspects = new Suspects();

    /** For each write, the lowest ordinal of an effective write of its key that is at least as new. */
    private final int[] firstOrdinals;

    /** For each session, the row of its newest indeterminate write. */
    private final int[] indeterminateRows;

    /** For each clock, the highest write time in its past. Empty if that is always the clock's highest timestamp. */
    private final long[] maxWriteTimes;

    /** Keeps the compiler from removing the loads of {@link #prefetchBlock}. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSum;

    SuspectFilter(
            History history,
            WriteIndex writes,
            Sources sources,
            CausalOrder order,
            RefusalJudge refusals,
            Findings findings) {
        rows = history.getRows();
        rowVersions = history.getTransactionLog().getRowVersions();
        this.writes = writes;
        this.sources = sources;
        this.order = order;
        this.refusals = refusals;
        this.findings = findings;
        firstOrdinals = new int[writes.getWriteCount()];
        indeterminateRows = new int[order.getSessionCount()];
        Arrays.fill(indeterminateRows, NONE);
        maxWriteTimes = new long[rowVersions.hasLoweredTimestamps() ? getClockCount() : 0];
        Arrays.fill(maxWriteTimes, Long.MIN_VALUE);
        IntStream.range(0, writes.getKeyCount()).parallel().forEach(this::computeFirstOrdinals);
    }

    /** Runs the sweep. The sessions' clocks have the sessions' numbers, and the sources' clocks follow them. */
    Suspects findSuspects() {
        LongSummaryStatistics timestamps = IntStream.range(0, writes.getWriteCount())
                .filter(write -> order.getOrdinal(write) != NONE)
                .mapToLong(writes::getTimestamp)
                .summaryStatistics();
        try (var clocks = new SiteClocks(getClockCount(), timestamps.getMin(), timestamps.getMax())) {
            for (int position = 0; position < order.getPositionCount(); position++) {
                if (position % PREFETCH_POSITIONS == 0) {
                    prefetchBlock(clocks, position);
                }
                int link = order.getLink(position);
                if (link >= 0) {
                    mergeClock(clocks, order.getSession(position), order.getSessionCount() + link);
                } else if (link != CausalOrder.NO_LINK) {
                    publishSource(clocks, position, ~link);
                }
                int row = order.getRow(position);
                if (rows.getType(row).isRead() && !rows.isContinued(row)) {
                    for (int member = rows.findOperationStart(row); member <= row; member++) {
                        filterRead(clocks, position, member);
                    }
                }
            }
        }
        return suspects;
    }

    private int getClockCount() {
        return Math.addExact(order.getSessionCount(), order.getOrdinalCount());
    }

    private void mergeClock(SiteClocks clocks, int target, int source) {
        clocks.mergeClock(target, source);
        if (maxWriteTimes.length > 0) {
            maxWriteTimes[target] = Math.max(maxWriteTimes[target], maxWriteTimes[source]);
        }
    }

    private void addWrite(SiteClocks clocks, int clock, int row) {
        clocks.addWrite(clock, rows.getSite(row), rows.getTimestamp(row));
        if (maxWriteTimes.length > 0) {
            maxWriteTimes[clock] = Math.max(maxWriteTimes[clock], rowVersions.getWriteTime(rows, row));
        }
    }

    /** Loads what the next positions need in loops without dependencies, so that the cache misses overlap. */
    private void prefetchBlock(SiteClocks clocks, int firstPosition) {
        int endPosition = Math.min(order.getPositionCount(), firstPosition + PREFETCH_POSITIONS);
        long sum = 0;
        for (int position = firstPosition; position < endPosition; position++) {
            sum += clocks.getMaxTimestamp(order.getSession(position));
        }
        for (int position = firstPosition; position < endPosition && order.getOrdinalCount() > 0; position++) {
            sum += clocks.getMaxTimestamp(order.getSessionCount() + Math.max(0, order.getLink(position)));
        }
        for (int position = firstPosition; position < endPosition && writes.getWriteCount() > 0; position++) {
            int row = order.getRow(position);
            int key = rows.getKey(row);
            int nextWrite = Math.min(sources.getSource(row) + 1, writes.getWriteCount() - 1);
            sum += writes.getEnd(key) + writes.getTimestamp(nextWrite) + writes.getPreload(key);
        }
        prefetchSum += sum;
    }

    private void computeFirstOrdinals(int key) {
        int firstOrdinal = Integer.MAX_VALUE;
        for (int write = writes.getEnd(key) - 1; write >= writes.getStart(key); write--) {
            if (sources.isEffective(write) && order.getOrdinal(write) != NONE) {
                firstOrdinal = Math.min(firstOrdinal, order.getOrdinal(write));
            }
            firstOrdinals[write] = firstOrdinal;
        }
    }

    private void publishSource(SiteClocks clocks, int position, int ordinal) {
        int session = order.getSession(position);
        int sourceClock = order.getSessionCount() + ordinal;
        mergeClock(clocks, sourceClock, session);
        if (order.getKey(ordinal) == NONE) {
            return;
        }
        int row = order.getRow(position);
        if (order.isContinuation(ordinal)) {
            mergeClock(clocks, sourceClock, sourceClock - 1);
        } else {
            checkVersionOrder(
                    position,
                    ordinal,
                    maxWriteTimes.length > 0 ? maxWriteTimes[session] : clocks.getMaxTimestamp(session));
        }
        addWrite(clocks, sourceClock, row);
        if (!order.isIndeterminate(ordinal)) {
            addWrite(clocks, session, row);
        } else if (indeterminateRows[session] == NONE
                || rows.getTimestamp(row) > rows.getTimestamp(indeterminateRows[session])) {
            indeterminateRows[session] = row;
        }
    }

    private void checkVersionOrder(int position, int ordinal, long pastTimestamp) {
        int row = order.getRow(position);
        long timestamp = rowVersions.getWriteTime(rows, row);
        int preload = writes.getPreload(rows.getKey(row));
        int indeterminateRow = indeterminateRows[order.getSession(position)];
        if (timestamp <= pastTimestamp && pastTimestamp != Long.MIN_VALUE) {
            findings.addViolation(
                    ViolationType.VERSION_ORDER,
                    row,
                    "a write's timestamp is not above one in its causal past",
                    () -> ChainFinder.findChain(
                            order,
                            position,
                            row,
                            earlier -> rowVersions.getWriteTime(rows, writes.getRow(order.getSource(earlier)))
                                    >= timestamp));
        } else if (preload > order.getSource(ordinal)) {
            int[] chain = {writes.getRow(preload), row};
            findings.addViolation(ViolationType.VERSION_ORDER, row, "a write is older than the preload", () -> chain);
        } else if (indeterminateRow != NONE && !followsIndeterminateWrite(row, indeterminateRow)) {
            int[] chain = {indeterminateRow, row};
            findings.addViolation(
                    ViolationType.VERSION_ORDER,
                    row,
                    "a write's timestamp is not above that of its session's indeterminate write",
                    () -> chain);
        }
    }

    /** The write time of a transaction's result does not order it, so at a shared key its row's timestamp counts. */
    private boolean followsIndeterminateWrite(int row, int indeterminateRow) {
        long timestamp = rows.getKey(row) == rows.getKey(indeterminateRow)
                ? rows.getTimestamp(row)
                : rowVersions.getWriteTime(rows, row);
        return timestamp > rows.getTimestamp(indeterminateRow);
    }

    private void filterRead(SiteClocks clocks, int position, int row) {
        int key = rows.getKey(row);
        int firstWrite = findFirstNewerWrite(row);
        if (firstWrite == NONE || firstWrite == writes.getEnd(key)) {
            return;
        }
        if (writes.getPreload(key) >= firstWrite) {
            reportOlderThanPreload(row);
        } else if (mayContainNewerWrite(clocks, order.getSession(position), firstWrite, writes.getEnd(key))
                && firstOrdinals[firstWrite] != Integer.MAX_VALUE
                && order.getPosition(firstOrdinals[firstWrite]) < position) {
            suspects.addSuspect(row, position, key, firstWrite, firstOrdinals[firstWrite]);
        }
    }

    /** Returns the first write that is newer than the result of {@code row}, or NONE if there is nothing to check. */
    private int findFirstNewerWrite(int row) {
        return switch (rows.getType(row)) {
            case READ_ABSENT -> sources.findFirstContradictingAbsence(row);
            case READ_REFUSED -> refusals.findFirstUnavailableWrite(row);
            default -> sources.getSource(row) == NONE ? NONE : sources.getSource(row) + 1;
        };
    }

    private void reportOlderThanPreload(int row) {
        if (rows.getType(row) == RowType.READ_REFUSED) {
            refusals.markNecessary(row);
        } else {
            int[] chain = {writes.getRow(writes.getPreload(rows.getKey(row))), row};
            findings.addViolation(ViolationType.STALE_READ, row, "a read missed the preload", () -> chain);
        }
    }

    private boolean mayContainNewerWrite(SiteClocks clocks, int session, int firstWrite, int endWrite) {
        long maxTimestamp = clocks.getMaxTimestamp(session);
        for (int write = firstWrite; write < endWrite && writes.getTimestamp(write) <= maxTimestamp; write++) {
            if (write - firstWrite == MAX_PROBES) {
                return true;
            }
            if (sources.isEffective(write)
                    && clocks.mayContainWrite(
                            session, rows.getSite(writes.getRow(write)), writes.getTimestamp(write))) {
                return true;
            }
        }
        return false;
    }
}
