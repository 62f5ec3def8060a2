package io.causalkv.core.map;

import io.causalkv.core.Locator;
import java.util.List;
import java.util.Locale;

/**
 * Assigns the partitions of one keyspace and home to shards, by ranges of the partition hash.
 *
 * @param slices ascending by {@code startHash}, the first of which is 0
 */
public record Ring(int keyspaceTag, int homeTag, List<Slice> slices) {
    /** The partition hashes from {@code startHash} up to the start of the next slice. */
    public record Slice(int startHash, int shardId) {}

    public Ring {
        slices = List.copyOf(slices);
        for (int index = 0; index < slices.size(); index++) {
            int startHash = slices.get(index).startHash();
            boolean ascending = index == 0
                    ? startHash == 0
                    : startHash > slices.get(index - 1).startHash();
            if (!ascending || startHash >= Locator.PARTITION_HASH_COUNT) {
                throw new IllegalArgumentException(
                        String.format(Locale.ROOT, "slice %d has startHash=%d out of order", index, startHash));
            }
        }
        if (slices.isEmpty()) {
            throw new IllegalArgumentException("ring has no slice");
        }
    }

    public int findSliceIndex(int partitionHash) {
        int low = 0;
        int high = slices.size() - 1;
        while (low < high) {
            int middle = (low + high + 1) >>> 1;
            if (slices.get(middle).startHash() <= partitionHash) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }
}
