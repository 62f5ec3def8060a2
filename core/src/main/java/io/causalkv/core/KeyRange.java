package io.causalkv.core;

import java.util.NavigableSet;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive keys of one partition.
 *
 * @param start the lowest key, inclusive
 * @param end the upper bound, exclusive, or null for the end of the partition
 * @param isDescending whether a read returns the highest key first
 */
public record KeyRange(Key start, @Nullable Key end, boolean isDescending) {
    public KeyRange {
        if (end != null && !start.isInSamePartition(end)) {
            throw new InvalidInputException(
                    ErrorCode.INVALID_REQUEST, "start=%s and end=%s are in different partitions".formatted(start, end));
        }
    }

    /** Creates an ascending range. */
    public KeyRange(Key start, @Nullable Key end) {
        this(start, end, false);
    }

    /** Returns the same keys in the opposite order. A descending scan needs feature level 5. */
    public KeyRange reverseOrder() {
        return new KeyRange(start, end, !isDescending);
    }

    /**
     * Returns the part that a read passes before it reaches {@code boundary}, or all if that is null. In both orders, the key
     * {@code boundary} belongs to the higher part.
     */
    public KeyRange takeUntil(@Nullable Key boundary) {
        if (boundary == null) {
            return this;
        }
        return isDescending ? new KeyRange(boundary, end, true) : new KeyRange(start, boundary);
    }

    /** Returns the part that {@link #takeUntil} leaves out. */
    public KeyRange resumeAt(Key boundary) {
        return isDescending ? new KeyRange(start, boundary, true) : new KeyRange(boundary, end);
    }

    public boolean containsKey(Key key) {
        return start.isInSamePartition(key) && start.compareTo(key) <= 0 && (end == null || key.compareTo(end) < 0);
    }

    /** Returns the element of {@code keys} that a read reaches after {@code previousKey}, or first. It may be past the range. */
    public @Nullable Key findNextKey(NavigableSet<Key> keys, @Nullable Key previousKey) {
        if (!isDescending) {
            return previousKey == null ? keys.ceiling(start) : keys.higher(previousKey);
        }
        return keys.lower(previousKey != null ? previousKey : getEndOrPartitionSuccessor());
    }

    /** Returns the key that a read reaches first, or null if both are null. */
    public @Nullable Key selectFirst(@Nullable Key first, @Nullable Key second) {
        return first == null || (second != null && (second.compareTo(first) < 0) != isDescending) ? second : first;
    }

    /** Returns an exclusive upper bound of the keys. */
    public Key getEndOrPartitionSuccessor() {
        return end != null ? end : start.createPartitionSuccessor();
    }
}
