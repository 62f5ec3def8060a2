package io.causalkv.storage.log;

import io.causalkv.storage.io.Disk;
import io.causalkv.storage.io.WriteListener;
import io.causalkv.storage.io.WritePacer;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Destroys the old frames in the segments, which would otherwise stay until new frames overwrite them. Appends continue
 * meanwhile: a lock keeps each step ahead of the frame that is being written.
 */
final class SegmentEraser {
    private final Segments segments;
    private final Disk disk;

    /** Fair, so that a batch waits for one step at most. */
    private final ReentrantLock lock = new ReentrantLock(true);

    /** The end of the last frame whose write may have begun. */
    private LogPosition reserved;

    SegmentEraser(Segments segments, Disk disk, LogPosition end) {
        this.segments = segments;
        this.disk = disk;
        reserved = end;
    }

    /** Call it before the write of a frame that ends at {@code end}. It may wait for the disk. */
    void reserveThrough(LogPosition end) {
        lock.lock();
        try {
            reserved = end;
        } finally {
            lock.unlock();
        }
    }

    /** Erases all but the frames from the committed {@code checkpoint} on. Call it on the thread that changes the segments. */
    void eraseStaleBytes(LogPosition checkpoint) throws IOException {
        segments.recycleSegments(checkpoint.segmentIndex(), 0, disk);
        deleteUnusedSegments();
        // A segment that the log leaves meanwhile may keep old bytes behind its last frame.
        segments.retireSegments();
        try (Arena arena = Arena.ofConfined()) {
            var writer = new FrameWriter(arena);
            for (long index : segments.listIndexesFrom(checkpoint.segmentIndex())) {
                if (!segments.isDamaged(index)) {
                    long prefixEnd =
                            index == checkpoint.segmentIndex() ? checkpoint.offset() : LogPosition.FIRST_OFFSET;
                    disk.performWrite(() -> eraseSegment(index, prefixEnd, writer));
                }
            }
        }
    }

    /** Keeps the successor of the current segment, which the appender does not request again. */
    private void deleteUnusedSegments() throws IOException {
        while (true) {
            lock.lock();
            try {
                if (segments.getLastIndex() <= reserved.segmentIndex() + 1) {
                    return;
                }
                segments.deleteLastSegment();
            } finally {
                lock.unlock();
            }
        }
    }

    private void eraseSegment(long index, long prefixEnd, FrameWriter writer) throws IOException {
        try (FileChannel channel = FrameWriter.openUnsyncedFile(segments.getPath(index))) {
            writer.writeZeros(channel, LogPosition.FIRST_OFFSET, prefixEnd, WriteListener.NONE);
            long endOffset = channel.size() & -Frame.BLOCK_BYTES;
            while (eraseUnusedChunk(channel, index, endOffset, writer)) {
                endOffset -= WritePacer.CHUNK_BYTES;
            }
            channel.force(true);
        }
    }

    /** Zeroes the part of the chunk before {@code endOffset} that the log has not reached, and returns whether it has one. */
    private boolean eraseUnusedChunk(FileChannel channel, long index, long endOffset, FrameWriter writer)
            throws IOException {
        lock.lock();
        try {
            long unusedOffset = index == reserved.segmentIndex() ? reserved.offset() : LogPosition.FIRST_OFFSET;
            if (index < reserved.segmentIndex() || endOffset <= unusedOffset) {
                return false;
            }
            writer.writeZeros(
                    channel, Math.max(unusedOffset, endOffset - WritePacer.CHUNK_BYTES), endOffset, WriteListener.NONE);
            return true;
        } finally {
            lock.unlock();
        }
    }
}
