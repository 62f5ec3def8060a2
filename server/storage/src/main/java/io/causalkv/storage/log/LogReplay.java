package io.causalkv.storage.log;

import io.causalkv.protocol.message.LogRecord;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the frames that follow a checkpoint. A frame is durable before the next is written, so only the last can be
 * torn: an invalid frame with a successor is damage. Replay continues at that successor, whose writes may have no
 * other copy. An unreadable frame is damage even if it is the last.
 */
final class LogReplay {
    /**
     * After a loss the log skips this many frame numbers, which is more than it can hold. That shows the loss to later
     * replays too, even if the lost frames become readable again.
     */
    private static final long SKIPPED_FRAME_COUNT = 1L << 32;

    private final Segments segments;
    private final ByteBuffer window;
    private final DigestChain digests;
    private final Consumer<LogRecord> consumer;
    private long byteCount;
    private @Nullable LogPosition firstLoss;

    LogReplay(Segments segments, ByteBuffer window, DigestChain digests, Consumer<LogRecord> consumer) {
        this.digests = digests;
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
        return RecordPipe.transferRecords(pipe -> readFrames(start, pipe), consumer);
    }

    private LogPosition readFrames(LogPosition start, RecordPipe pipe) throws IOException {
        LogPosition position = readConsecutiveFrames(start, pipe);
        for (LogPosition next;
                (next = findLaterFrame(position)) != null;
                position = readConsecutiveFrames(next, pipe)) {
            if (next.frameNumber() > position.frameNumber()) {
                reportLoss(position, next, pipe);
            }
        }
        if (!segments.isWhole(position.segmentIndex()) || isFrameUnreadable(position)) {
            var end = new LogPosition(
                    position.segmentIndex() + 1,
                    LogPosition.FIRST_OFFSET,
                    position.frameNumber() + SKIPPED_FRAME_COUNT);
            reportLoss(position, end, pipe);
            return end;
        }
        return firstLoss == null
                ? position
                : new LogPosition(
                        position.segmentIndex(), position.offset(), position.frameNumber() + SKIPPED_FRAME_COUNT);
    }

    private boolean isFrameUnreadable(LogPosition position) throws IOException {
        try (FrameReader reader = segments.openReader(position.segmentIndex(), window)) {
            return reader.isFrameUnreadable(position.offset());
        }
    }

    private void reportLoss(LogPosition position, LogPosition next, RecordPipe pipe) {
        long lastIndex = next.segmentIndex() - (next.offset() == LogPosition.FIRST_OFFSET ? 1 : 0);
        segments.markDamaged(position.segmentIndex(), Math.max(position.segmentIndex(), lastIndex));
        firstLoss = firstLoss == null ? position : firstLoss;
        pipe.addRecord(new LogRecord.RecordsLost());
    }

    private LogPosition readConsecutiveFrames(LogPosition start, RecordPipe pipe) throws IOException {
        LogPosition position = start;
        while (segments.hasSegment(position.segmentIndex())) {
            long segmentIndex = position.segmentIndex();
            try (FrameReader reader = segments.openReader(segmentIndex, window)) {
                while (position.segmentIndex() == segmentIndex) {
                    FrameReader.ValidFrame frame = reader.findFrame(position.offset());
                    if (frame == null || frame.number() != position.frameNumber()) {
                        return position;
                    }
                    frame.replayRecords(pipe::addRecord);
                    pipe.finishFrame(frame.endOffset() - position.offset());
                    if (firstLoss == null) {
                        digests.addFrame(frame.checksum());
                    }
                    byteCount += frame.endOffset() - position.offset();
                    position = position.advancePosition(frame.endOffset(), segments.getSize(segmentIndex));
                }
            }
        }
        return position;
    }

    private @Nullable LogPosition findLaterFrame(LogPosition end) throws IOException {
        for (long index : segments.listIndexesFrom(end.segmentIndex())) {
            LogPosition found = searchSegment(index, end);
            if (found != null) {
                return found;
            }
        }
        return null;
    }

    /** In a segment after that of {@code end}, a frame of its previous use proves that the log has not reached it. */
    private @Nullable LogPosition searchSegment(long index, LogPosition end) throws IOException {
        boolean isLaterSegment = index > end.segmentIndex();
        long firstOffset = isLaterSegment ? LogPosition.FIRST_OFFSET : end.offset();
        try (FrameReader reader = segments.openReader(index, window)) {
            LogPosition found = null;
            for (long offset = firstOffset;
                    found == null && offset < reader.getFileSize();
                    offset += Frame.BLOCK_BYTES) {
                FrameReader.ValidFrame frame = reader.findFrame(offset);
                if (frame != null && frame.number() >= end.frameNumber()) {
                    found = new LogPosition(index, offset, frame.number());
                } else if (frame != null && isLaterSegment) {
                    break;
                }
            }
            if (reader.hasUnreadableBlock()) {
                segments.markDamaged(index, index);
            }
            return found;
        }
    }
}
