package io.causalkv.checker;

import static io.causalkv.checker.WriteIndex.NONE;

import io.causalkv.checker.FaultTimeline.Holding;
import io.causalkv.checker.history.Outcome;
import io.causalkv.checker.history.Rows;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Judges failed operations. One is avoidable unless it is shown to be necessary, for at least one of its keys. */
final class RefusalJudge {
    private final Rows rows;
    private final WriteIndex writes;
    private final Sources sources;
    private final @Nullable FaultTimeline timeline;

    /** The first row of each failed read that was necessary. */
    private final BitSet necessaryReads = new BitSet();

    RefusalJudge(Rows rows, WriteIndex writes, Sources sources, @Nullable FaultTimeline timeline) {
        this.rows = rows;
        this.writes = writes;
        this.sources = sources;
        this.timeline = timeline;
    }

    /**
     * Returns the first write of a refused read's key that is newer than all that the reachable replicas held, or
     * {@link WriteIndex#NONE} if the judgement does not depend on the causal past.
     */
    int findFirstUnavailableWrite(int row) {
        long startMicros = rows.getStartMicros(row);
        long endMicros = rows.getEndMicros(row);
        if (timeline == null || !timeline.isJudged(startMicros, endMicros)) {
            return NONE;
        }
        int key = rows.getKey(row);
        return switch (timeline.findNewestReachable(rows.getSite(row), key, startMicros, endMicros)) {
            case Holding.Unreachable _ -> {
                markNecessary(row);
                yield NONE;
            }
            case Holding.Unknown _ -> NONE;
            case Holding.Absent _ -> sources.findFirstContradictingAbsence(row);
            case Holding.Version version -> writes.findFirstNewer(key, version.timestamp(), version.id());
        };
    }

    void markNecessary(int row) {
        necessaryReads.set(rows.findOperationStart(row));
    }

    CheckResult.Refusals countRefusals(CausalOrder order, Findings findings) {
        var judgedCounts = new TreeMap<Long, Long>();
        long readCount = 0;
        long writeCount = 0;
        var countsBySecond = new TreeMap<Long, Long>();
        var examples = new ArrayList<String>();
        for (int position = 0; timeline != null && position < order.getPositionCount(); position++) {
            int row = order.getRow(position);
            long startMicros = rows.getStartMicros(row);
            long endMicros = rows.getEndMicros(row);
            if (rows.getOutcome(row) == Outcome.OK
                    || rows.isContinued(row)
                    || !timeline.isJudged(startMicros, endMicros)) {
                continue;
            }
            long second = Math.floorDiv(endMicros, 1_000_000);
            judgedCounts.merge(second, 1L, Long::sum);
            boolean isRead = rows.getType(row).isRead();
            boolean isAvoidable = isRead
                    ? !necessaryReads.get(rows.findOperationStart(row))
                    : timeline.isWritable(rows.getSite(row), rows.getKey(row), startMicros, endMicros);
            if (isAvoidable) {
                countsBySecond.merge(second, 1L, Long::sum);
                if ((isRead ? ++readCount : ++writeCount) <= Findings.MAX_EXAMPLES) {
                    examples.add(findings.describeRow(row));
                }
            }
        }
        return new CheckResult.Refusals(
                judgedCounts.values().stream().mapToLong(Long::longValue).sum(),
                readCount,
                writeCount,
                judgedCounts,
                countsBySecond,
                List.copyOf(examples));
    }
}
