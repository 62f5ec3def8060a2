package io.causalkv.storage.store;

import io.causalkv.core.Key;
import io.causalkv.core.KeyRange;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The nonempty sort keys of one partition from {@code start} to {@code end}. It includes every key that has a row, and
 * may include others.
 *
 * @param end exclusive, or null for the end of the partition
 * @param sortKeys ascending
 */
record PartitionListing(byte[] start, byte @Nullable [] end, List<byte[]> sortKeys) {
    private static final short NO_END = -1;

    static PartitionListing decodeListing(byte[] encoded) {
        ByteBuffer input = ByteBuffer.wrap(encoded);
        byte[] start = readBytes(input, input.getShort());
        short endLength = input.getShort();
        byte[] end = endLength == NO_END ? null : readBytes(input, endLength);
        var sortKeys = new ArrayList<byte[]>();
        while (input.hasRemaining()) {
            sortKeys.add(readBytes(input, input.getShort()));
        }
        return new PartitionListing(start, end, sortKeys);
    }

    /** Returns an empty listing of {@code range}, or of its part up to and including {@code lastKey}. */
    static PartitionListing createListing(KeyRange range, @Nullable Key lastKey) {
        byte[] end = range.end() == null ? null : range.end().getSortKey();
        if (lastKey != null) {
            byte[] lastSortKey = lastKey.getSortKey();
            end = Arrays.copyOf(lastSortKey, lastSortKey.length + 1);
        }
        return new PartitionListing(range.start().getSortKey(), end, new ArrayList<>());
    }

    byte[] encodeListing() {
        int byteCount = 2 * Short.BYTES + start.length + (end == null ? 0 : end.length);
        for (byte[] sortKey : sortKeys) {
            byteCount += Short.BYTES + sortKey.length;
        }
        ByteBuffer output =
                ByteBuffer.allocate(byteCount).putShort((short) start.length).put(start);
        if (end == null) {
            output.putShort(NO_END);
        } else {
            output.putShort((short) end.length).put(end);
        }
        sortKeys.forEach(sortKey -> output.putShort((short) sortKey.length).put(sortKey));
        return output.array();
    }

    boolean coversKey(byte[] sortKey) {
        return Arrays.compareUnsigned(start, sortKey) <= 0 && (end == null || Arrays.compareUnsigned(sortKey, end) < 0);
    }

    /** Returns whether the listing extends to the end of {@code range}. */
    boolean coversEnd(KeyRange range) {
        return end == null
                || (range.end() != null && Arrays.compareUnsigned(range.end().getSortKey(), end) <= 0);
    }

    /** Returns a listing of both ranges, or null if neither contains the start of the other. */
    @Nullable
    PartitionListing uniteWith(PartitionListing other) {
        if (!coversKey(other.start)) {
            return other.coversKey(start) ? other.uniteWith(this) : null;
        }
        boolean endsLater = end == null || (other.end != null && Arrays.compareUnsigned(end, other.end) >= 0);
        var united = new PartitionListing(start, endsLater ? end : other.end, new ArrayList<>(sortKeys));
        other.sortKeys.forEach(united::addKey);
        return united;
    }

    /** Returns the index of the first key that is not below {@code sortKey}. */
    int findCeilingIndex(byte[] sortKey) {
        int index = Collections.binarySearch(sortKeys, sortKey, Arrays::compareUnsigned);
        return index < 0 ? -index - 1 : index;
    }

    /** Adds a key that the listing covers and lacks, and returns whether it did. */
    boolean addKey(byte[] sortKey) {
        int index = findCeilingIndex(sortKey);
        boolean listed = index < sortKeys.size() && Arrays.equals(sortKeys.get(index), sortKey);
        if (listed || sortKey.length == 0 || !coversKey(sortKey)) {
            return false;
        }
        sortKeys.add(index, sortKey);
        return true;
    }

    private static byte[] readBytes(ByteBuffer input, int length) {
        byte[] bytes = new byte[length];
        input.get(bytes);
        return bytes;
    }
}
