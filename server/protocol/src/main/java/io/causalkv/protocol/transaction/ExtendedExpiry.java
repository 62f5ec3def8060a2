package io.causalkv.protocol.transaction;

import io.causalkv.core.Key;
import io.causalkv.core.PartitionHeader;
import io.causalkv.core.PartitionMask;
import io.causalkv.core.Versioned;
import io.causalkv.core.WriteItem;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Finds the time by which a decision needs its position. Later, the frontier could show a value as expired that it keeps alive. */
final class ExtendedExpiry {
    private ExtendedExpiry() {}

    /**
     * Returns the earliest expiry above {@code frontierMicros} that {@code items} extend or end, or {@link Versioned#NO_EXPIRY}.
     *
     * @param findState returns the committed state of a key that the decision has read
     */
    static long findEarliest(List<WriteItem> items, Function<Key, @Nullable Versioned> findState, long frontierMicros) {
        long earliest = Versioned.NO_EXPIRY;
        for (WriteItem item : items) {
            Versioned state = findState.apply(item.key());
            long oldExpiry = Versioned.NO_EXPIRY;
            long newExpiry = item.expiry();
            if (PartitionHeader.isHeaderKey(item.key())) {
                Versioned tombstone = findState.apply(PartitionHeader.createTombstoneKey(item.key()));
                oldExpiry = PartitionMask.computeMask(state, tombstone, 0).pendingExpiry();
                newExpiry = PartitionHeader.decodeHeader(item.version(), item.value())
                        .expiry();
            } else if (state != null && item.value() != null && !PartitionHeader.isReservedKey(item.key())) {
                oldExpiry = state.expiry();
            }
            if (oldExpiry > frontierMicros && newExpiry > oldExpiry) {
                earliest = Math.min(earliest, oldExpiry);
            }
        }
        return earliest;
    }
}
