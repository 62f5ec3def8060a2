package io.causalkv.checker;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/**
 * Summaries of causal pasts, one cache line each: the highest timestamp of any write, and a rounded highest timestamp
 * for each of 14 classes of sites. A summary can prove that a write is not in a causal past, but never that it is. The
 * sites keep that proof available through a partition, when both sides write and neither sees the other.
 */
final class SiteClocks implements AutoCloseable {
    private static final int CLOCK_BYTES = 64;
    private static final int LANE_COUNT = (CLOCK_BYTES - Long.BYTES) / Integer.BYTES;

    private final Arena arena = Arena.ofConfined();
    private final MemorySegment clocks;
    private final long minTimestamp;
    private final int roundingShift;

    /** Creates empty clocks, for timestamps in {@code [minTimestamp, maxTimestamp]}. */
    SiteClocks(int clockCount, long minTimestamp, long maxTimestamp) {
        clocks = arena.allocate((long) clockCount * CLOCK_BYTES, CLOCK_BYTES);
        this.minTimestamp = minTimestamp;
        roundingShift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(maxTimestamp - minTimestamp) - 30);
        for (int clock = 0; clock < clockCount; clock++) {
            clocks.set(JAVA_LONG, getOffset(clock), Long.MIN_VALUE);
        }
    }

    long getMaxTimestamp(int clock) {
        return clocks.get(JAVA_LONG, getOffset(clock));
    }

    boolean mayContainWrite(int clock, int site, long timestamp) {
        return clocks.get(JAVA_INT, getLaneOffset(clock, site % LANE_COUNT)) >= roundTimestamp(timestamp);
    }

    void addWrite(int clock, int site, long timestamp) {
        raiseMaxTimestamp(clock, timestamp);
        raiseLane(clock, site % LANE_COUNT, roundTimestamp(timestamp));
    }

    void mergeClock(int target, int source) {
        raiseMaxTimestamp(target, getMaxTimestamp(source));
        for (int lane = 0; lane < LANE_COUNT; lane++) {
            raiseLane(target, lane, clocks.get(JAVA_INT, getLaneOffset(source, lane)));
        }
    }

    @Override
    public void close() {
        arena.close();
    }

    private void raiseMaxTimestamp(int clock, long timestamp) {
        clocks.set(JAVA_LONG, getOffset(clock), Math.max(getMaxTimestamp(clock), timestamp));
    }

    private void raiseLane(int clock, int lane, int value) {
        long offset = getLaneOffset(clock, lane);
        clocks.set(JAVA_INT, offset, Math.max(clocks.get(JAVA_INT, offset), value));
    }

    /** Monotonic, and above the 0 of an empty lane. */
    private int roundTimestamp(long timestamp) {
        return (int) ((timestamp - minTimestamp) >>> roundingShift) + 1;
    }

    private static long getOffset(int clock) {
        return (long) clock * CLOCK_BYTES;
    }

    private static long getLaneOffset(int clock, int lane) {
        return getOffset(clock) + Long.BYTES + (long) lane * Integer.BYTES;
    }
}
