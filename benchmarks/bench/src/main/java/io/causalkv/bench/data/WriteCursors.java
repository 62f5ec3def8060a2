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

    /** Creates cursors that start at {@code startFraction} of each home's partitions. */
    public WriteCursors(KeyspaceData data, double startFraction) {
        cursors = new AtomicLongArray(data.getHomeCount() * STRIDE);
        for (int homeIndex = 0; homeIndex < data.getHomeCount(); homeIndex++) {
            cursors.set(homeIndex * STRIDE, (long) (startFraction * data.getPartitionCount() / data.getHomeCount()));
        }
    }

    long getCursor(int homeIndex) {
        return cursors.getOpaque(homeIndex * STRIDE);
    }

    long advanceCursor(int homeIndex) {
        return cursors.incrementAndGet(homeIndex * STRIDE);
    }
}
