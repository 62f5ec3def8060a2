package io.causalkv.storage.log;

import io.causalkv.protocol.message.LogRecord;
import io.causalkv.storage.io.Disk;
import io.causalkv.storage.io.WriteListener;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/**
 * Writes a valid checkpoint from the intact frames of a checkpoint and its copy that are both damaged. Nothing is lost
 * if both have the same header, and each other frame is intact in one of them.
 */
final class CheckpointSalvage {
    private final Path directory;
    private final BlockReader blockReader;
    /** The files that exist, the newer one first. */
    private final List<FrameReader> readers = new ArrayList<>();

    CheckpointSalvage(Path directory, BlockReader blockReader) {
        this.directory = directory;
        this.blockReader = blockReader;
    }

    void salvageCheckpoint(Arena arena) throws IOException {
        Disk.createDirectories(directory);
        var checkpointFile = new CheckpointFile(directory, blockReader);
        try {
            var headers = new ArrayList<CheckpointFile.Header>();
            for (Path file : checkpointFile.listFiles()) {
                if (Files.exists(file)) {
                    Disk.preserveFile(file);
                    readers.add(checkpointFile.openReader(file, FrameReader.allocateWindow(arena)));
                    FrameReader.ValidFrame frame = readers.getLast().findFrame(0);
                    if (frame != null) {
                        headers.add(CheckpointFile.decodeHeader(frame));
                    }
                }
            }
            // A crash between the two renames of a commit leaves the copy one checkpoint behind.
            boolean isSameCheckpoint = headers.size() == 2 && headers.getFirst().equals(headers.getLast());
            checkpointFile.writeCheckpoint(
                    headers.isEmpty() ? deriveHeader(FrameReader.allocateWindow(arena)) : headers.getFirst(),
                    readRecords(isSameCheckpoint),
                    new FrameWriter(arena),
                    WriteListener.NONE);
        } finally {
            for (FrameReader reader : readers) {
                reader.close();
            }
        }
    }

    /** Unless {@code isSameCheckpoint}, the frames need not belong together, so a loss follows each. */
    private List<LogRecord> readRecords(boolean isSameCheckpoint) throws IOException {
        var records = new ArrayList<LogRecord>();
        for (long offset = Frame.BLOCK_BYTES; offset != FrameReader.UNKNOWN_OFFSET; ) {
            FrameReader.ValidFrame frame = findFrame(offset);
            boolean isLast = frame != null && !frame.payload().isReadable();
            if (frame != null) {
                frame.replayRecords(records::add);
            }
            if (frame == null || !isSameCheckpoint) {
                records.add(new LogRecord.RecordsLost());
            }
            if (isLast) {
                break;
            }
            offset = frame == null ? findSuccessorOffset(offset) : frame.endOffset();
        }
        return records;
    }

    private FrameReader.@Nullable ValidFrame findFrame(long offset) throws IOException {
        for (FrameReader reader : readers) {
            FrameReader.ValidFrame frame = reader.findFrame(offset);
            if (frame != null) {
                return frame;
            }
        }
        return null;
    }

    /** Follows the length of the damaged frame at {@code offset}. A search could mistake a user's value for a frame. */
    private long findSuccessorOffset(long offset) throws IOException {
        long successorOffset = FrameReader.UNKNOWN_OFFSET;
        for (FrameReader reader : readers) {
            long endOffset = reader.readEndOffset(offset);
            if (endOffset != FrameReader.UNKNOWN_OFFSET
                    && (successorOffset == FrameReader.UNKNOWN_OFFSET || findFrame(endOffset) != null)) {
                successorOffset = endOffset;
            }
        }
        return successorOffset;
    }

    /** Returns a header that starts the replay at the oldest segment, with the salt of any frame that starts one. */
    private CheckpointFile.Header deriveHeader(ByteBuffer window) throws IOException {
        NavigableMap<Long, Path> filesByIndex = Segments.listFiles(directory);
        var start = new LogPosition(
                filesByIndex.isEmpty() ? 0 : filesByIndex.firstKey(),
                LogPosition.FIRST_OFFSET,
                LogPosition.START.frameNumber());
        for (Path file : filesByIndex.values()) {
            for (long offset : new long[] {0, LogPosition.FIRST_OFFSET}) {
                long salt;
                try (var reader = new FrameReader(file, 0, window, blockReader)) {
                    salt = reader.readSalt(offset);
                }
                try (var reader = new FrameReader(file, salt, window, blockReader)) {
                    if (reader.findFrame(offset) != null) {
                        return new CheckpointFile.Header(salt, start, 0, DigestChain.INITIAL_DIGEST);
                    }
                }
            }
        }
        return new CheckpointFile.Header(new SecureRandom().nextLong(), start, 0, DigestChain.INITIAL_DIGEST);
    }
}
