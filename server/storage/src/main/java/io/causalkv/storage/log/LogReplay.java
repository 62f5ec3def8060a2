package io.causalkv.storage.log;

import io.causalkv.protocol.message.LogRecord;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the frames that follow a checkpoint. A frame is durable before the next is written, so only the last can be
 * torn: an invalid frame with a successor is damage. Replay continues at that successor, whose writes may have no
 * other copy.
 */
final class LogReplay {
    private final Segments segments;
    private final ByteBuffer window;
    private final Consumer<LogRecord> consumer;
    private long byteCount;
    private @Nullable LogPosition firstLoss;

    LogReplay(Segments segments, ByteBuffer window, Consumer<LogRecord> consumer) {
        this.segments = segments;
        this.window = window;
        this.consumer = consumer;
    }

    long getByteCount() {
        return byteCount;
    }

    /** Returns the position of the first frame that is damaged or may be missing, or null. */
    @Nullable
    LogPosition getFirstLoss() {
        return firstLoss;
    }

    /** Replays the records from {@code start} on, and returns the end of the log, whose segment may not exist. */
    LogPosition replayFrames(LogPosition start) throws IOException {
        LogPosition position = replayConsecutiveFrames(start);
        for (LogPosition next; (next = findLaterFrame(position)) != null; position = replayConsecutiveFrames(next)) {
            if (next.frameNumber() > position.frameNumber()) {
                reportLoss(position);
            }
        }
        if (!segments.isWhole(position.segmentIndex())) {
            reportLoss(position);
            // The skipped frame number shows the loss to later replays too.
            return new LogPosition(position.segmentIndex() + 1, LogPosition.FIRST_OFFSET, position.frameNumber() + 1);
        }

        return position;
    }

    private void reportLoss(LogPosition position) {
        firstLoss = firstLoss == null ? position : firstLoss;
        consumer.accept(new LogRecord.RecordsLost());
    }

    private LogPosition replayConsecutiveFrames(LogPosition start) throws IOException {
        LogPosition position = start;
        while (segments.hasSegment(position.segmentIndex())) {
            long segmentIndex = position.segmentIndex();
            try (FrameReader reader = segments.openReader(segmentIndex, window)) {
                while (position.segmentIndex() == segmentIndex) {
                    FrameReader.ValidFrame frame = reader.findFrame(position.offset());
                    if (frame == null || frame.number() != position.frameNumber()) {
                        return position;
                    }
                    frame.replayRecords(consumer);
                    byteCount += frame.endOffset() - position.offset();
                    position = position.advancePosition(frame.endOffset(), segments.getSize(segmentIndex));
                }
            }
        }
        return position;
    }

    private @Nullable LogPosition findLaterFrame(LogPosition end) throws IOException {
        LogPosition found = segments.hasSegment(end.segmentIndex())
                ? searchSegment(end.segmentIndex(), end.offset(), Long.MAX_VALUE, end.frameNumber())
                : null;
        for (Iterator<Long> indexes =
                        segments.listIndexesAfter(end.segmentIndex()).iterator();
                found == null && indexes.hasNext(); ) {
            found = searchSegment(
                    indexes.next(), LogPosition.FIRST_OFFSET, LogPosition.FIRST_OFFSET, end.frameNumber());
        }
        return found;
    }

    private @Nullable LogPosition searchSegment(long index, long firstOffset, long lastOffset, long minFrameNumber)
            throws IOException {
        try (FrameReader reader = segments.openReader(index, window)) {
            for (long offset = firstOffset;
                    offset <= Math.min(lastOffset, reader.getFileSize());
                    offset += Frame.BLOCK_BYTES) {
                FrameReader.ValidFrame frame = reader.findFrame(offset);
                if (frame != null && frame.number() >= minFrameNumber) {
                    return new LogPosition(index, offset, frame.number());
                }
            }
            return null;
        }
    }
}
