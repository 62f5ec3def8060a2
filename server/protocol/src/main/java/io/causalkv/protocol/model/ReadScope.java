package io.causalkv.protocol.model;

import io.causalkv.core.Key;
import io.causalkv.core.transaction.Transaction;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/**
 * The part of one partition that transactions read.
 *
 * @param keys distinct and ascending
 * @param isWholePartition whether the scope also includes all other keys of their partition
 */
public record ReadScope(List<Key> keys, boolean isWholePartition) {
    public static final ReadScope EMPTY = new ReadScope(List.of(), false);

    public static ReadScope of(Transaction transaction) {
        return transaction.readsWholePartition()
                ? new ReadScope(List.of(transaction.getKey()), true)
                : new ReadScope(transaction.listReadKeys(), false);
    }

    /** Returns this scope with {@code key}, which must be in its partition. */
    public ReadScope addKey(Key key) {
        return containsKey(key)
                ? this
                : new ReadScope(
                        Stream.concat(keys.stream(), Stream.of(key)).sorted().toList(), false);
    }

    public boolean containsKey(Key key) {
        return isWholePartition ? keys.getFirst().isInSamePartition(key) : Collections.binarySearch(keys, key) >= 0;
    }
}
