package io.causalkv.storage.log;

import io.causalkv.protocol.message.LogRecord;
import io.causalkv.storage.CorruptStorageException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Consumer;

/**
 * Reads the frames that follow a checkpoint. A frame is durable before the next is written, so only the last can be
 * torn: an invalid frame with a successor is damage.
 */
final class LogReplay {
    private final Segments segments;
    private final ByteBuffer window;
    private long byteCount;

    LogReplay(Segments segments, ByteBuffer window) {
        this.segments = segments;
        this.window = window;
    }

    long getByteCount() {
        return byteCount;
    }

    /** Passes the records from {@code start} on to {@code consumer}, and returns the end of the log. */
    LogPosition replayFrames(LogPosition start, Consumer<LogRecord> consumer) throws IOException {
        LogPosition position = start;
        while (true) {
            long segmentIndex = position.segmentIndex();
            long segmentBytes = segments.getSize(segmentIndex);
            try (FrameReader reader = segments.openReader(segmentIndex, window)) {
                while (position.segmentIndex() == segmentIndex) {
                    FrameReader.ValidFrame frame = reader.findFrame(position.offset());
                    if (frame == null || frame.number() != position.frameNumber()) {
                        checkEndOfLog(position, reader, segmentBytes);
                        return position;
                    }
                    frame.replayRecords(consumer);
                    byteCount += frame.endOffset() - position.offset();
                    position = position.advancePosition(frame.endOffset(), segmentBytes);
                }
            }
        }
    }

    private void checkEndOfLog(LogPosition end, FrameReader reader, long segmentBytes) throws IOException {
        for (long offset = end.offset(); offset < segmentBytes; offset += Frame.BLOCK_BYTES) {
            checkNoLaterFrame(end, reader, offset);
        }
        for (long index : segments.listIndexesAfter(end.segmentIndex())) {
            try (FrameReader laterReader = segments.openReader(index, window)) {
                checkNoLaterFrame(end, laterReader, LogPosition.FIRST_OFFSET);
            }
        }
    }

    private void checkNoLaterFrame(LogPosition end, FrameReader reader, long offset) throws IOException {
        FrameReader.ValidFrame frame = reader.findFrame(offset);
        if (frame != null && frame.number() >= end.frameNumber()) {
            throw new CorruptStorageException("frame %d at offset %d of %s is damaged, and frame %d follows it"
                    .formatted(end.frameNumber(), end.offset(), segments.getPath(end.segmentIndex()), frame.number()));
        }
    }
}
