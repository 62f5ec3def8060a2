package io.causalkv.core.transaction;

import io.causalkv.core.Key;
import io.causalkv.core.PartitionHeader;
import io.causalkv.core.PartitionMask;
import io.causalkv.core.Versioned;
import java.util.SortedMap;

/**
 * What an evaluation reads of one partition.
 *
 * @param statesByKey the newest states, also deleted and expired ones: all if {@link Transaction#readsWholePartition}, and
 *     otherwise at least those of {@link Transaction#listReadKeys}
 * @param hasAllFields whether the partition has no other live field. The states then include the timer's
 * @param hasLevel6 whether the partition tombstone applies, and the mask is a base of the results
 */
public record PartitionRows(SortedMap<Key, ? extends Versioned> statesByKey, boolean hasAllFields, boolean hasLevel6) {
    /** Returns the mask of the partition of {@code key} at the cluster time {@code timeMicros}. */
    public PartitionMask computeMask(Key key, long timeMicros) {
        return PartitionHeader.fitsPartition(key)
                ? PartitionMask.computeMask(
                        statesByKey.get(PartitionHeader.createHeaderKey(key)),
                        hasLevel6 ? statesByKey.get(PartitionHeader.createTombstoneKey(key)) : null,
                        timeMicros)
                : PartitionMask.NONE;
    }
}
