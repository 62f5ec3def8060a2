package io.causalkv.bench.data;

import java.util.concurrent.atomic.AtomicLongArray;

/**
 * The rank of the most recently written partition of each home, for the distribution {@code latest}. The threads of a
 * generator share it, so sessions read what other sites have just written.
 */
public final class WriteCursors {
    /** The distance between two cursors, which keeps them in different cache lines. */
    private static final int STRIDE = 16;

    private final AtomicLongArray cursors;

    private final int step;

    /** The generators take turns in the new partitions of {@code data}. If it has none, they start at equal distances. */
    public WriteCursors(KeyspaceData data, int generatorIndex, int generatorCount) {
        boolean hasNewPartitions = data.getPartitionCount() > data.getPreloadedPartitionCount();
        step = hasNewPartitions ? generatorCount : 1;
        long start = hasNewPartitions
                ? Math.ceilDiv(data.getPreloadedPartitionCount(), data.getHomeCount()) + generatorIndex - step
                : (long) generatorIndex * data.getPartitionCount() / generatorCount / data.getHomeCount();
        cursors = new AtomicLongArray(data.getHomeCount() * STRIDE);
        for (int homeIndex = 0; homeIndex < data.getHomeCount(); homeIndex++) {
            cursors.set(homeIndex * STRIDE, start);
        }
    }

    long getCursor(int homeIndex) {
        return cursors.getOpaque(homeIndex * STRIDE);
    }

    long advanceCursor(int homeIndex) {
        return cursors.addAndGet(homeIndex * STRIDE, step);
    }
}
