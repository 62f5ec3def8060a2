package io.causalkv.protocol.merge;

import io.causalkv.core.Invariants;
import io.causalkv.core.Key;
import io.causalkv.protocol.model.SourceRow;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Aligns the pages of several sources by key. */
final class RowQueues {
    private final List<ArrayDeque<SourceRow>> queues;
    private final BitSet exhaustedIndexes = new BitSet();
    private @Nullable Key previousKey;

    RowQueues(int sourceCount) {
        queues = Stream.generate(ArrayDeque<SourceRow>::new).limit(sourceCount).toList();
    }

    private static List<SourceRow> takeRows(ArrayDeque<SourceRow> queue, Key key) {
        var rows = new ArrayList<SourceRow>(1);
        while (!queue.isEmpty() && queue.getFirst().getKey().equals(key)) {
            rows.add(queue.removeFirst());
        }
        return rows;
    }

    /** The next page may have further versions of the last key. */
    boolean needsPage(int sourceIndex) {
        ArrayDeque<SourceRow> queue = queues.get(sourceIndex);
        return !exhaustedIndexes.get(sourceIndex)
                && (queue.isEmpty()
                        || queue.getFirst().getKey().equals(queue.getLast().getKey()));
    }

    void addPage(int sourceIndex, List<SourceRow> rows) {
        queues.get(sourceIndex).addAll(rows);
        exhaustedIndexes.set(sourceIndex, rows.isEmpty());
    }

    boolean isExhausted() {
        return exhaustedIndexes.cardinality() == queues.size()
                && queues.stream().allMatch(ArrayDeque::isEmpty);
    }

    /** Returns each source's versions of the next key, or null at the end and while a source {@link #needsPage}. */
    @Nullable
    List<List<SourceRow>> takeNextKey() {
        if (isExhausted() || IntStream.range(0, queues.size()).anyMatch(this::needsPage)) {
            return null;
        }
        Key key = queues.stream()
                .filter(queue -> !queue.isEmpty())
                .map(queue -> queue.getFirst().getKey())
                .min(Comparator.naturalOrder())
                .orElseThrow();
        if (previousKey != null && key.compareTo(previousKey) <= 0) {
            throw Invariants.createViolation("a source of the merge has key=%s after key=%s", key, previousKey);
        }
        previousKey = key;
        return queues.stream().map(queue -> takeRows(queue, key)).toList();
    }
}
