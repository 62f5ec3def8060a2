package io.causalkv.protocol.read;

import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Offsets of a ring or of the change index, each with a position up to which the replica had settled every write when the entries
 * ended there. A consumer that has passed the offset can continue from that position at any replica. The positions of the rows
 * themselves prove nothing, because they differ between replicas.
 */
final class OffsetMarks {
    private static final int MAX_COUNT = 4096;

    private final TreeMap<Long, Long> positionsByOffset = new TreeMap<>();

    void addMark(long offset, long position) {
        positionsByOffset.put(offset, position);
        if (positionsByOffset.size() > MAX_COUNT) {
            positionsByOffset.pollFirstEntry();
        }
    }

    /** Returns the first mark above both {@code offset} and {@code position}, or null. */
    ChangeRing.@Nullable Mark findNextMark(long offset, long position) {
        return positionsByOffset.tailMap(offset, false).entrySet().stream()
                .filter(mark -> mark.getValue() > position)
                .findFirst()
                .map(mark -> new ChangeRing.Mark(mark.getKey(), mark.getValue()))
                .orElse(null);
    }

    /** Returns the position of the last mark at or below {@code offset}, or 0. */
    long findPassedPosition(long offset) {
        Map.Entry<Long, Long> passed = positionsByOffset.floorEntry(offset);
        return passed == null ? 0 : passed.getValue();
    }
}
