package io.causalkv.checker;

import io.causalkv.checker.history.RowType;
import io.causalkv.checker.history.Rows;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/** Rows grouped by key: those of {@code key} are at {@code [starts[key], starts[key + 1])} in {@code rowNumbers}. */
final class KeyGroups {
    final int[] starts;
    final int[] rowNumbers;

    KeyGroups(Rows rows, int keyCount, Predicate<RowType> isIncluded) {
        this(rows, keyCount, row -> isIncluded.test(rows.getType(row)), rows::forEachRow);
    }

    /** Each group is in the order in which {@code traversal} visits the rows. */
    KeyGroups(Rows rows, int keyCount, IntPredicate isIncluded, Consumer<IntConsumer> traversal) {
        starts = new int[keyCount + 1];
        rows.forEachRow(row -> {
            if (isIncluded.test(row)) {
                starts[rows.getKey(row) + 1]++;
            }
        });
        for (int key = 0; key < keyCount; key++) {
            starts[key + 1] += starts[key];
        }
        rowNumbers = new int[starts[keyCount]];
        int[] nextIndexes = starts.clone();
        traversal.accept(row -> {
            if (isIncluded.test(row)) {
                rowNumbers[nextIndexes[rows.getKey(row)]++] = row;
            }
        });
    }
}
