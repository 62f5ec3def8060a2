package io.causalkv.protocol.merge;

import io.causalkv.core.context.Context;
import io.causalkv.core.map.LocatorSet;
import io.causalkv.protocol.message.MergeReply;
import io.causalkv.protocol.message.MergeRequest;
import io.causalkv.protocol.message.SourceState;
import io.causalkv.protocol.model.GapTable;
import io.causalkv.protocol.model.SourceRow;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/** One pass over the opened sources of a shard, which sends each member the rows that it lacks. */
final class FillPass {
    private static final int BATCH_BYTES = 256 << 10;
    private static final long MAX_UNDECIDED_BYTES = 64 << 20;

    private final SourceGroup group;
    private final KeyMerge merge;
    private final LocatorSet locators;
    private final int maxBatchRowCount;
    private final RowQueues queues;
    private final List<KeyMerge.Difference> batch = new ArrayList<>();
    /** These may have been aborted, so no member may store one while the shard can still recover without an acceptance. */
    private final ArrayDeque<KeyMerge.Difference> undecided = new ArrayDeque<>();

    private GapTable gaps = GapTable.EMPTY;
    private long batchBytes;
    private long undecidedBytes;
    private boolean sendsUndecidedRows;
    private boolean isOutdated;
    private long filledKeyCount;

    FillPass(SourceGroup group, List<SourceState> states, LocatorSet locators, int maxBatchRowCount) {
        this.group = group;
        this.locators = locators;
        this.maxBatchRowCount = maxBatchRowCount;
        merge = new KeyMerge(states, group.memberCount());
        queues = new RowQueues(states.size());
    }

    long getFilledKeyCount() {
        return filledKeyCount;
    }

    /** Returns whether a source has changed. The pass then only reads on, so that the next one finds no further damage. */
    boolean isOutdated() {
        return isOutdated;
    }

    boolean isFinished() {
        return queues.isExhausted() && batch.isEmpty() && undecided.isEmpty();
    }

    /** Returns whether the pass cannot go on before {@link #releaseUndecidedRows}. */
    boolean awaitsRelease() {
        return !sendsUndecidedRows
                && !undecided.isEmpty()
                && (queues.isExhausted() || undecidedBytes > MAX_UNDECIDED_BYTES);
    }

    /** Call it once every member has prepared an acceptance. */
    void releaseUndecidedRows() {
        sendsUndecidedRows = true;
    }

    /** Sends one batch or reads one round of pages. The result is false if a member is busy. */
    Round<Boolean> beginStep() {
        collectBatch();
        if (batch.isEmpty()) {
            return group.sendRequests(index -> queues.needsPage(index) ? new MergeRequest.Read() : null)
                    .mapResult(replies -> {
                        addPages(replies);
                        return true;
                    });
        }
        return group.changeMembers(this::createFill).mapResult(status -> {
            if (status == MergeReply.Status.OUTDATED) {
                markOutdated();
            } else if (status == MergeReply.Status.DONE) {
                filledKeyCount += batch.size();
                clearBatch();
            }
            return status != MergeReply.Status.BUSY;
        });
    }

    private void collectBatch() {
        while (batchBytes < BATCH_BYTES && batch.size() < maxBatchRowCount) {
            if (sendsUndecidedRows && !undecided.isEmpty()) {
                addDifference(undecided.removeFirst());
                continue;
            }
            List<List<SourceRow>> rows = queues.takeNextKey();
            if (rows == null) {
                return;
            }
            KeyMerge.Difference difference = isOutdated ? null : merge.mergeKey(rows);
            // A source from before a split also has the keys of other shards.
            if (difference != null
                    && locators.contains(difference.winner().getKey().getLocator())) {
                if (!group.allowsOutdatedSources()) {
                    merge.findOutdatedSource(difference.winner().row(), rows).ifPresent(this::refuseSource);
                }
                addDifference(difference);
            }
        }
    }

    private void refuseSource(int sourceIndex) {
        throw new MergeException(
                group.sourceNames().get(sourceIndex)
                        + " is outdated: it has keys that shard "
                        + group.shardIds().getFirst()
                        + " may have deleted since, and no intact copy can tell. The loss of that shard was not accepted. Omit the"
                        + " source to leave those keys absent, or add --allow-outdated-sources to restore them, deleted or not");
    }

    private void addDifference(KeyMerge.Difference difference) {
        int byteCount = difference.winner().row().getByteCount();
        if (difference.winner().state() == SourceRow.State.UNDECIDED && !sendsUndecidedRows) {
            undecided.add(difference);
            undecidedBytes += byteCount;
        } else {
            batch.add(difference);
            batchBytes += byteCount;
        }
    }

    private MergeRequest.@Nullable Fill createFill(int memberIndex) {
        List<SourceRow> rows = batch.stream()
                .filter(difference -> difference.memberIndexes().contains(memberIndex))
                .map(KeyMerge.Difference::winner)
                .toList();
        return rows.isEmpty()
                ? null
                : new MergeRequest.Fill(
                        rows.stream().map(SourceRow::row).toList(),
                        rows.stream().map(SourceRow::frontier).reduce(Context.EMPTY, Context::uniteWith),
                        gaps.listOriginGaps());
    }

    private void addPages(SortedMap<Integer, MergeReply> replies) {
        for (int index : replies.keySet()) {
            if (replies.get(index) instanceof MergeReply.Page page) {
                queues.addPage(index, page.rows());
                // No origin would ever close a gap that only a former member knows.
                gaps = index < group.memberCount() ? gaps.uniteWith(page.gaps()) : gaps;
                if (page.isOutdated()) {
                    markOutdated();
                }
            } else if (replies.get(index) == MergeReply.Status.OUTDATED) {
                queues.addPage(index, List.of());
                markOutdated();
            }
        }
    }

    private void markOutdated() {
        isOutdated = true;
        clearBatch();
        undecided.clear();
    }

    private void clearBatch() {
        batch.clear();
        batchBytes = 0;
    }
}
