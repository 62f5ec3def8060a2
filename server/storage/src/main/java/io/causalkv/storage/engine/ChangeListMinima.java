package io.causalkv.storage.engine;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The lowest position in each list of the change index, which the lists do not store. Thread-safe. */
final class ChangeListMinima {
    /** Bounds the time that one call adds to a page of a feed. */
    private static final int MAX_BLOCK_COUNT = 32;

    /** The first {@code blockCount} blocks of a list have no position below {@code position}. */
    private record Minimum(int blockCount, long position) {}

    private final Map<Long, Minimum> minimaBySequence = new HashMap<>();

    /** Returns the lowest position in {@code lists}, or 0 until enough calls have read all their blocks. */
    synchronized long findMinPosition(Database database, List<EngineMetadata.ChangeList> lists) throws IOException {
        int readCount = 0;
        long minPosition = Long.MAX_VALUE;
        for (EngineMetadata.ChangeList list : lists) {
            Minimum minimum = minimaBySequence.getOrDefault(list.sequence(), new Minimum(0, Long.MAX_VALUE));
            while (minimum.blockCount < list.blockCount()) {
                byte[] block = readCount++ < MAX_BLOCK_COUNT
                        ? database.readValue(EngineKeys.getChangeBlockKey(list.sequence(), minimum.blockCount), null)
                        : null;
                if (block == null) {
                    return 0;
                }
                long[] bound = {minimum.position};
                ChangeBlocks.readBlock(block, (_, position) -> bound[0] = Math.min(bound[0], position));
                minimum = new Minimum(minimum.blockCount + 1, bound[0]);
                minimaBySequence.put(list.sequence(), minimum);
            }
            minPosition = Math.min(minPosition, minimum.position);
        }
        return minPosition;
    }

    /** Forgets the lists that the index has dropped. */
    synchronized void removeListsBefore(long sequence) {
        minimaBySequence.keySet().removeIf(known -> known < sequence);
    }
}
