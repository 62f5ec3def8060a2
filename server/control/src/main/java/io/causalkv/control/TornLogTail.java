package io.causalkv.control;

import io.causalkv.core.wire.Fields;
import io.causalkv.storage.io.Disk;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Removes the last entry of a Ratis log if a crash interrupted its write, which Ratis takes for corruption. Such an entry
 * was never acknowledged. All voters write the same entry at once, so one power loss can tear a majority's logs.
 *
 * <p>A segment is a header, the entries, and zeros. An entry is a varint length, that many bytes, and a CRC32C of both.
 * Only an entry with unwritten parts counts as torn. Any other damage may have hit an acknowledged entry, and is kept.
 */
final class TornLogTail {
    private static final Logger LOGGER = LoggerFactory.getLogger(TornLogTail.class);
    private static final String OPEN_SEGMENT_PREFIX = "log_inprogress_";
    private static final int HEADER_BYTES = 8;
    private static final int MAX_LENGTH_BYTES = 5;
    private static final int SECTOR_BYTES = 512;

    private TornLogTail() {}

    /** Call it while no Raft server uses {@code directory}. */
    static void truncateTornEntry(Path directory) throws IOException {
        for (Path file : listOpenSegments(directory)) {
            byte[] segment = Files.readAllBytes(file);
            int keptByteCount = findTornEntry(segment);
            if (keptByteCount < segment.length) {
                Disk.replaceFile(file, Arrays.copyOf(segment, keptByteCount));
                LOGGER.info("event=control_log_truncated file={} offset={}", file, keptByteCount);
            }
        }
    }

    static List<Path> listOpenSegments(Path directory) throws IOException {
        try (Stream<Path> files = Files.walk(directory)) {
            return files.filter(file -> file.getFileName().toString().matches(OPEN_SEGMENT_PREFIX + "[0-9]+"))
                    .toList();
        }
    }

    /** Returns the offset of the torn entry, or the length of {@code segment} if there is none. */
    static int findTornEntry(byte[] segment) {
        int writtenByteCount = segment.length;
        while (writtenByteCount > 0 && segment[writtenByteCount - 1] == 0) {
            writtenByteCount--;
        }
        int offset = HEADER_BYTES;
        while (offset < writtenByteCount && isValidEntry(segment, offset)) {
            offset = (int) readEndOffset(segment, offset);
        }
        return offset < writtenByteCount && isTorn(segment, offset, writtenByteCount) ? offset : segment.length;
    }

    private static boolean isTorn(byte[] segment, int offset, int writtenByteCount) {
        long endOffset = readEndOffset(segment, offset);
        if (endOffset <= writtenByteCount) {
            return endOffset == writtenByteCount && hasZeroSector(segment, offset, writtenByteCount);
        }
        // A damaged length also points beyond the written bytes, but they end with this entry's or a later checksum.
        return !hasOnlyDamagedLength(segment, offset, writtenByteCount)
                && IntStream.range(offset + 1, writtenByteCount).noneMatch(later -> isValidEntry(segment, later));
    }

    private static boolean hasOnlyDamagedLength(byte[] segment, int offset, int endOffset) {
        int checksumOffset = endOffset - Integer.BYTES;
        return IntStream.rangeClosed(offset + 1, Math.min(offset + MAX_LENGTH_BYTES, checksumOffset))
                .anyMatch(payloadOffset -> {
                    byte[] corrected = Arrays.copyOfRange(segment, offset, endOffset);
                    // Not in place, because the encoder may zero the bytes that follow.
                    ByteBuf length = Unpooled.buffer(MAX_LENGTH_BYTES);
                    Fields.writeVarLong(length, checksumOffset - payloadOffset);
                    length.readBytes(corrected, 0, length.readableBytes());
                    return isValidEntry(corrected, 0);
                });
    }

    private static boolean hasZeroSector(byte[] segment, int startOffset, int endOffset) {
        byte[] zeros = new byte[SECTOR_BYTES];
        return IntStream.range(Math.ceilDiv(startOffset, SECTOR_BYTES), endOffset / SECTOR_BYTES)
                .map(sectorIndex -> sectorIndex * SECTOR_BYTES)
                .anyMatch(offset -> Arrays.equals(segment, offset, offset + SECTOR_BYTES, zeros, 0, SECTOR_BYTES));
    }

    private static boolean isValidEntry(byte[] segment, int offset) {
        long endOffset = readEndOffset(segment, offset);
        if (endOffset > segment.length) {
            return false;
        }
        int checksumOffset = (int) endOffset - Integer.BYTES;
        var checksum = new CRC32C();
        checksum.update(segment, offset, checksumOffset - offset);
        return (int) checksum.getValue() == ByteBuffer.wrap(segment).getInt(checksumOffset);
    }

    private static long readEndOffset(byte[] segment, int offset) {
        // The zero byte ends a length that is cut off or too long.
        ByteBuf input = Unpooled.buffer(MAX_LENGTH_BYTES + 1)
                .writeBytes(segment, offset, Math.min(MAX_LENGTH_BYTES, segment.length - offset))
                .writeByte(0);
        long length = Fields.readVarLong(input);
        return length + offset + input.readerIndex() + Integer.BYTES;
    }
}
