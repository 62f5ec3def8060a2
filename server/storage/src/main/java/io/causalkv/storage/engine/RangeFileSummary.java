package io.causalkv.storage.engine;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/** Computes the {@link RangeFile} of the rows that pass through a writer or a reader. */
final class RangeFileSummary {
    private static final int BUFFER_BYTES = 256 << 10;

    private long rowCount;
    private long rowBytes;
    private long firstLocator;
    private long lastLocator;
    private long maxTimestamp = Long.MIN_VALUE;
    private long maxPosition = Long.MIN_VALUE;

    long getRowCount() {
        return rowCount;
    }

    long getRowBytes() {
        return rowBytes;
    }

    long getLastLocator() {
        return lastLocator;
    }

    /** {@code header} has at least the fields that precede the value, of a payload of {@code payloadBytes}. */
    void addRow(byte[] key, MemorySegment header, int payloadBytes) {
        lastLocator = EngineKeys.Range.ROWS.readLocator(key);
        if (rowCount++ == 0) {
            firstLocator = lastLocator;
        }
        rowBytes += key.length + payloadBytes;
        maxTimestamp = Math.max(maxTimestamp, RowCodec.readTimestamp(header, 0));
        maxPosition = Math.max(maxPosition, RowCodec.readPosition(header, 0));
    }

    /** Reads {@code file}, which has the added rows, for its checksum. */
    RangeFile describeFile(Path file) throws IOException {
        var checksum = new CRC32C();
        ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);
        try (FileChannel channel = FileChannel.open(file)) {
            while (channel.read(buffer.clear()) >= 0) {
                checksum.update(buffer.flip());
            }
            return new RangeFile(
                    rowCount,
                    rowBytes,
                    channel.size(),
                    (int) checksum.getValue(),
                    firstLocator,
                    lastLocator,
                    maxTimestamp,
                    maxPosition);
        }
    }
}
