package io.causalkv.storage.log;

import io.causalkv.protocol.message.LogRecord;
import io.causalkv.storage.StorageConfig;
import io.causalkv.storage.io.Disk;
import io.causalkv.storage.io.StorageRuntime;
import io.causalkv.storage.io.WritePacer;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.util.Iterator;
import java.util.List;

/** Writes frames at the end of the log, while a background thread keeps the next segment ready. */
final class LogAppender implements AutoCloseable {
    private final Segments segments;
    private final long salt;
    private final StorageConfig config;
    private final StorageRuntime runtime;
    private final Disk disk;
    private final StorageRuntime.Worker segmentWorker;
    private final FrameWriter writer;
    private LogPosition position;
    private FileChannel channel;
    private long segmentBytes;
    private volatile boolean nextSegmentUrgent;

    LogAppender(
            Segments segments, long salt, LogPosition end, StorageConfig config, StorageRuntime runtime, Arena arena)
            throws IOException {
        this.segments = segments;
        this.salt = salt;
        this.config = config;
        this.runtime = runtime;
        this.disk = runtime.getDisk();
        this.segmentWorker = runtime.createWorker("log-segment", 1);
        this.writer = new FrameWriter(arena);
        this.position = end;
        openSegment();
    }

    long getSalt() {
        return salt;
    }

    /** Returns the end of the log. No append may be running. */
    LogPosition getPosition() {
        return position;
    }

    /** Returns the number of bytes written, once they are durable. */
    long appendRecords(List<LogRecord> records) throws IOException {
        long byteCount = 0;
        for (Iterator<LogRecord> remaining = records.iterator(); remaining.hasNext(); ) {
            writer.encodeRecords(remaining);
            byteCount += writer.getFrameSize();
            LogPosition next = position.advancePosition(position.offset() + writer.getFrameSize(), segmentBytes);
            boolean endsSegment = next.segmentIndex() != position.segmentIndex();
            nextSegmentUrgent = endsSegment || next.offset() > segmentBytes / 4 * 3;
            // A segment's last frame is written only once its successor exists, so replay can detect a missing file.
            while (endsSegment && !segments.hasSegment(next.segmentIndex())) {
                disk.pauseThread();
            }
            disk.performWrite(() -> writer.writeFrame(channel, position.offset(), salt, position.frameNumber()));
            position = next;
            if (endsSegment) {
                channel.close();
                openSegment();
            }
        }
        return byteCount;
    }

    /** Recycles or deletes the segments below {@code firstIndex}. Thread-safe. */
    void releaseSegments(long firstIndex) {
        // Appends continue during a checkpoint, so a cycle needs more than checkpointBytes.
        long maxCount = 2 * (config.checkpointBytes() / config.segmentBytes() + 1);
        segmentWorker.submitTask(() -> segments.recycleSegments(firstIndex, maxCount, disk));
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    private void openSegment() throws IOException {
        nextSegmentUrgent = false;
        segmentBytes = segments.getSize(position.segmentIndex());
        channel = FrameWriter.openFile(segments.getPath(position.segmentIndex()));
        long nextIndex = position.segmentIndex() + 1;
        if (!segments.hasSegment(nextIndex)) {
            segmentWorker.submitTask(() -> createSegmentIfMissing(nextIndex));
        }
    }

    private void createSegmentIfMissing(long index) throws IOException {
        if (!segments.hasSegment(index)) {
            try (Arena arena = Arena.ofConfined()) {
                var segmentWriter = new FrameWriter(arena);
                var pacer = new WritePacer(runtime, () -> nextSegmentUrgent);
                disk.performWrite(() -> segments.createSegment(index, config.segmentBytes(), segmentWriter, pacer));
            }
        }
    }
}
