package io.causalkv.core.transaction;

import io.causalkv.core.WriteItem;
import java.util.List;

/**
 * The result of a {@link Transaction}.
 *
 * @param isApplied whether the steps took effect. If not, none did
 * @param falseConditionIndex the first false condition, or {@link #NO_FALSE_CONDITION}
 * @param results one for each step if applied; none after a false condition; otherwise up to the step that failed
 * @param isReplayed whether this is the outcome of an earlier request with the same {@link Receipt}
 */
public record TransactionOutcome(
        boolean isApplied, int falseConditionIndex, List<StepResult> results, boolean isReplayed) {
    public static final int NO_FALSE_CONDITION = -1;

    /** Returns the size of the sort keys and values that the results return. */
    public long countBytes() {
        return results.stream()
                .flatMap(result -> result.items().stream())
                .mapToLong(WriteItem::getByteCount)
                .sum();
    }

    public StepResult getLastResult() {
        return results.get(results.size() - 1);
    }
}
