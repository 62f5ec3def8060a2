package io.causalkv.backup;

import io.causalkv.backup.load.BlockSource;
import io.causalkv.client.model.VersionedValue;
import io.causalkv.core.ImportedVersions;
import io.causalkv.core.Key;
import io.causalkv.core.PartitionHeader;
import io.causalkv.core.Version;
import io.causalkv.core.Versioned;
import io.causalkv.protocol.model.HeaderVersions;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.zip.CRC32C;

/**
 * Reads a file of {@link JsonLines} in independent blocks. A block ends before the first line that begins with a brace
 * after a multiple of the block size.
 */
final class JsonLinesFile implements Closeable {
    /** The timestamps of a file's versions are below its base timestamp plus this. */
    static final long TIMESTAMP_COUNT = 1 << 14;

    private static final long MAX_FILE_BYTES = HeaderVersions.LINE_TIMESTAMP_COUNT << Integer.SIZE;
    private static final int BLOCK_BYTES = 128 << 10;

    /** Above the longest valid line, in which each byte of the largest value is a six-character escape. */
    private static final int MAX_LINE_BYTES = 32 << 20;

    private static final int SEARCH_BYTES = 4096;
    private static final int SAMPLE_COUNT = 64;

    private final Path path;
    private final Consumer<VersionedValue> itemCheck;
    private final FileChannel channel;
    private final long byteCount;

    /** {@code itemCheck} throws {@link IllegalArgumentException} for a key that the cluster would refuse. */
    JsonLinesFile(Path path, Consumer<VersionedValue> itemCheck) throws IOException {
        this.path = path;
        this.itemCheck = itemCheck;
        byteCount = Files.size(path);
        if (!Files.isRegularFile(path)) {
            throw new IllegalArgumentException(path + " is not a regular file; an import reads it twice");
        }
        if (byteCount > MAX_FILE_BYTES) {
            throw new IllegalArgumentException(path + " exceeds " + MAX_FILE_BYTES + " bytes; import it in parts");
        }
        channel = FileChannel.open(path);
    }

    /** Returns a digest of the size and of up to 8 MiB of samples. It recognizes the file after a move or a copy. */
    String computeFingerprint() throws IOException {
        var checksum = new CRC32C();
        for (long start = 0; start < byteCount; start += Math.max(BLOCK_BYTES, byteCount / SAMPLE_COUNT)) {
            checksum.update(readBytes(start, Math.min(byteCount, start + BLOCK_BYTES)));
        }
        return String.format(Locale.ROOT, "%x%08x", byteCount, checksum.getValue());
    }

    /** Its reader throws {@link IllegalArgumentException} with the number of an invalid line. */
    BlockSource toBlocks(long baseTimestamp) {
        return toBlocks(baseTimestamp, (_, _) -> {});
    }

    /** {@code onHashExpiry} gets the key and the {@code hash_expires_at} of each line that has one, from several threads. */
    BlockSource toBlocks(long baseTimestamp, ObjLongConsumer<Key> onHashExpiry) {
        return new BlockSource(
                (int) Math.ceilDiv(byteCount, BLOCK_BYTES), index -> readBlock(index, baseTimestamp, onHashExpiry));
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    private List<VersionedValue> readBlock(int blockIndex, long baseTimestamp, ObjLongConsumer<Key> onHashExpiry)
            throws IOException {
        if (channel.size() != byteCount) {
            throw new IOException(path + " has changed during the import");
        }
        long nominalStart = (long) blockIndex * BLOCK_BYTES;
        long nominalEnd = Math.min(byteCount, nominalStart + BLOCK_BYTES);
        long start = blockIndex == 0 ? 0 : findBoundary(nominalStart);
        if (start >= nominalEnd) {
            return List.of();
        }
        var items = new ArrayList<VersionedValue>();
        try {
            JsonLines.parseLines(readBytes(start, findBoundary(nominalEnd)), (key, parsedValue, expiry, hashExpiry) -> {
                if (hashExpiry != Versioned.NO_EXPIRY) {
                    onHashExpiry.accept(key, hashExpiry);
                }
                byte[] value =
                        PartitionHeader.isHeaderKey(key) ? extendPassedExpiry(parsedValue, baseTimestamp) : parsedValue;
                var item = new VersionedValue(
                        key,
                        ImportedVersions.createVersion(baseTimestamp, start + items.size(), key, value, expiry),
                        value,
                        expiry);
                itemCheck.accept(item);
                items.add(item);
            });
        } catch (JsonLines.InvalidLineException e) {
            long lineNumber = countLinesBefore(start) + e.getLineNumber();
            throw new IllegalArgumentException(path + ":" + lineNumber + ": " + e.getMessage(), e);
        }
        return items;
    }

    /** Makes a header that has expired mask all fields of the import, whose timestamps in another part may exceed its own. */
    private static byte[] extendPassedExpiry(byte[] headerValue, long baseTimestamp) {
        long maxTimestamp = baseTimestamp + TIMESTAMP_COUNT;
        long expiry = PartitionHeader.decodeHeader(new Version(baseTimestamp, 0), headerValue)
                .expiry();
        return expiry <= maxTimestamp
                ? Objects.requireNonNull(PartitionHeader.encodeHeader(maxTimestamp, expiry))
                : headerValue;
    }

    /** Returns by how much the timestamps of this file's versions can exceed their base. */
    long getMaxTimestampOffset() {
        return byteCount >>> Integer.SIZE;
    }

    /** Returns the offset of the first line feed from {@code start} whose next line begins an object, or the size. */
    private long findBoundary(long start) throws IOException {
        long lineFeedOffset = -1;
        for (long offset = start; offset < byteCount; ) {
            if (offset - start > MAX_LINE_BYTES) {
                throw new IllegalArgumentException(path + ":" + (countLinesBefore(start) + 1)
                        + ": no line of UTF-8 begins an object within the next " + MAX_LINE_BYTES + " bytes");
            }
            for (byte next : readBytes(offset, Math.min(byteCount, offset + SEARCH_BYTES))) {
                if (next == '{' && lineFeedOffset >= 0) {
                    return lineFeedOffset;
                }
                if (next != ' ' && next != '\t') {
                    lineFeedOffset = next == '\n' ? offset : -1;
                }
                offset++;
            }
        }
        return byteCount;
    }

    private long countLinesBefore(long end) throws IOException {
        long lineCount = 0;
        for (long start = 0; start < end; start += BLOCK_BYTES) {
            for (byte next : readBytes(start, Math.min(end, start + BLOCK_BYTES))) {
                lineCount += next == '\n' ? 1 : 0;
            }
        }
        return lineCount;
    }

    private byte[] readBytes(long start, long end) throws IOException {
        ByteBuffer buffer = ByteBuffer.allocate((int) (end - start));
        while (buffer.hasRemaining()) {
            if (channel.read(buffer, start + buffer.position()) < 0) {
                throw new IOException(path + " was truncated during the import");
            }
        }
        return buffer.array();
    }
}
