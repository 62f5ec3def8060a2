package io.causalkv.protocol.state;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * The ends of the appends to a replica's own stream that no follower has confirmed. Not logged. Every {@code received} watermark is the
 * end of an append, so a follower with any other position has followed a run that this process has lost to a snapshot of its memory.
 */
public final class UnconfirmedAppends {
    /** Bounds the memory of a replica without followers. */
    private static final int MAX_END_COUNT = 4096;

    /** Ascending, and above {@link #unlistedThrough}. */
    private final LongArrayList ends = new LongArrayList();

    private long confirmedThrough = Long.MAX_VALUE;
    private long unlistedThrough = Long.MAX_VALUE;
    private boolean isForked;

    /** Returns the position above which a lost run may have committed other writes than this process has. */
    public long getConfirmedThrough() {
        return confirmedThrough;
    }

    /** Returns whether the process has lost a run. It must then neither extend the stream nor count an acknowledgment. */
    public boolean isForked() {
        return isForked;
    }

    public void markForked() {
        isForked = true;
    }

    /** A stream that has not continued from the previous append has been verified by a start, and begins anew. */
    public void recordAppend(long fromPosition, long toPosition) {
        if (fromPosition != (ends.isEmpty() ? unlistedThrough : ends.topLong())) {
            ends.clear();
            confirmedThrough = fromPosition;
            unlistedThrough = fromPosition;
        }
        if (ends.size() == MAX_END_COUNT) {
            removeEnds(ends.getLong(MAX_END_COUNT / 2));
        }
        ends.add(toPosition);
    }

    /** Returns false if {@code position} is above the confirmed appends, and is the end of no other. */
    public boolean mayBeEnd(long position) {
        return position <= Math.max(confirmedThrough, unlistedThrough) || findIndex(position) >= 0;
    }

    /** Confirms a follower's {@code received} watermark, unless that proves a fork. */
    public void verifyWatermark(long received) {
        isForked |= !mayBeEnd(received);
        confirmPosition(received);
    }

    /** Records that a follower has accepted this process's appends up to {@code position}. */
    public void confirmPosition(long position) {
        if (!isForked) {
            confirmedThrough = Math.max(confirmedThrough, position);
            removeEnds(position);
        }
    }

    private void removeEnds(long lastPosition) {
        int index = findIndex(lastPosition);
        int count = index >= 0 ? index + 1 : -index - 1;
        if (count > 0) {
            unlistedThrough = ends.getLong(count - 1);
            ends.removeElements(0, count);
        }
    }

    private int findIndex(long position) {
        return Arrays.binarySearch(ends.elements(), 0, ends.size(), position);
    }
}
