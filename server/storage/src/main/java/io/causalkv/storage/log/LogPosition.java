package io.causalkv.storage.log;

/** The location and number of a frame. Frames are numbered consecutively across segments. */
record LogPosition(long segmentIndex, long offset, long frameNumber) {
    /** The first block of a segment holds its header. */
    static final long FIRST_OFFSET = Frame.BLOCK_BYTES;

    static final LogPosition START = new LogPosition(0, FIRST_OFFSET, 1);

    /** Returns the next frame's position. The frame that reaches {@code segmentBytes} is the last of its segment. */
    LogPosition advancePosition(long endOffset, long segmentBytes) {
        return endOffset < segmentBytes
                ? new LogPosition(segmentIndex, endOffset, frameNumber + 1)
                : new LogPosition(segmentIndex + 1, FIRST_OFFSET, frameNumber + 1);
    }
}
