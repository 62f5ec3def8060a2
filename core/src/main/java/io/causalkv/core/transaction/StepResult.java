package io.causalkv.core.transaction;

import io.causalkv.core.Version;
import io.causalkv.core.WriteItem;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of a {@link Step}.
 *
 * @param number for {@link Step.Add}, the counter after the step; for {@link Step.DigestPartition}, the digest; otherwise
 *     how many of the step's items were present before it
 * @param version that which the step wrote, or null unless it wrote exactly its own key
 * @param items what the step returns
 */
public record StepResult(
        Status status, long number, @Nullable Version version, List<WriteItem> items) {
    public enum Status {
        DONE,
        /** A condition of a {@link Step.Try} is false. */
        SKIPPED,
        NOT_AN_INTEGER,
        NOT_A_DECIMAL,
        OVERFLOW,
        BELOW_MINIMUM
    }

    public boolean isDone() {
        return status == Status.DONE;
    }

    /** Returns what a {@link Step.Read} found, or null if the item is absent. */
    public @Nullable WriteItem findItem() {
        return items.isEmpty() ? null : items.get(0);
    }
}
