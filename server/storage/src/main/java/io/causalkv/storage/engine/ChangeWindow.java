package io.causalkv.storage.engine;

import io.causalkv.core.Key;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The changes of many flushes, in key order. A key that several of them list is then read once, and the changed rows of one block
 * are read together.
 */
final class ChangeWindow {
    private static final int MAX_HEAP_BYTES = 4 << 20;
    private static final int ENTRY_OVERHEAD_BYTES = 120;

    private record Positions(long min, long max) {
        Positions uniteWith(Positions other) {
            return new Positions(Math.min(min, other.min), Math.max(max, other.max));
        }
    }

    private final NavigableMap<Key, Positions> positionsByKey = new TreeMap<>();
    /** It is reset when the window is empty, so that the window is filled and drained in turn. */
    private long addedBytes;

    void addChange(Key key, long position) {
        int previousCount = positionsByKey.size();
        positionsByKey.merge(key, new Positions(position, position), Positions::uniteWith);
        addedBytes += positionsByKey.size() > previousCount ? ENTRY_OVERHEAD_BYTES + key.getEncoded().length : 0;
    }

    boolean acceptsChanges() {
        return addedBytes < MAX_HEAP_BYTES;
    }

    boolean isEmpty() {
        return positionsByKey.isEmpty();
    }

    List<Key> listFirstKeys(long maxCount) {
        return positionsByKey.keySet().stream().limit(maxCount).toList();
    }

    /** Removes the first key, and returns whether {@code rowPosition} is within those of its changes. */
    boolean removeFirstKey(long rowPosition) {
        Positions positions = positionsByKey.pollFirstEntry().getValue();
        addedBytes = positionsByKey.isEmpty() ? 0 : addedBytes;
        return rowPosition >= positions.min() && rowPosition <= positions.max();
    }
}
