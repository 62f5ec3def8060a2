package io.causalkv.backup.file;

import io.causalkv.core.InvalidInputException;
import io.causalkv.core.Limits;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads what {@link ItemFileWriter} wrote. It returns no item of a block whose checksum is wrong. */
final class ItemFileReader implements Closeable {
    /** The size of the file's header, and of each block's. */
    private static final int HEADER_BYTES = 2 * Integer.BYTES;

    record BlockHeader(long offset, int length, int checksum) {}

    private final Path file;
    private final FileChannel channel;
    private @Nullable Iterator<BlockHeader> blockHeaders;
    private Iterator<Item> block = Collections.emptyIterator();

    ItemFileReader(Path file) throws IOException {
        this.file = file;
        channel = FileChannel.open(file);
    }

    /** Returns the next item, or null at the end of the file. */
    @Nullable
    Item readItem() throws IOException {
        if (blockHeaders == null) {
            blockHeaders = listBlockHeaders().iterator();
        }
        while (!block.hasNext() && blockHeaders.hasNext()) {
            block = readBlock(blockHeaders.next()).iterator();
        }
        return block.hasNext() ? block.next() : null;
    }

    List<BlockHeader> listBlockHeaders() throws IOException {
        ByteBuffer header = readBytes(0, HEADER_BYTES);
        if (header.getInt() != ItemFileWriter.MAGIC || header.getInt() != ItemFileWriter.FORMAT_VERSION) {
            throw createDamaged("it is not a backup file of format version " + ItemFileWriter.FORMAT_VERSION);
        }
        var headers = new ArrayList<BlockHeader>();
        long offset = HEADER_BYTES;
        for (int length = readLength(offset); length > 0; length = readLength(offset)) {
            headers.add(new BlockHeader(
                    offset,
                    length,
                    readBytes(offset + Integer.BYTES, Integer.BYTES).getInt()));
            offset += HEADER_BYTES + length;
        }
        if (offset + Integer.BYTES != channel.size()) {
            throw createDamaged("the end marker at offset " + offset + " is not at the end of the file");
        }
        return headers;
    }

    List<Item> readBlock(BlockHeader header) throws IOException {
        long offset = header.offset;
        byte[] bytes = readBytes(offset + HEADER_BYTES, header.length).array();
        if (header.checksum != ItemFileWriter.computeChecksum(bytes)) {
            throw createDamaged("the block at offset " + offset + " has a wrong checksum");
        }
        try {
            return Item.decodeItems(bytes);
        } catch (InvalidInputException e) {
            throw createDamaged("the block at offset " + offset + " is malformed: " + e.getMessage());
        }
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    private int readLength(long offset) throws IOException {
        int length = readBytes(offset, Integer.BYTES).getInt();
        if (length < 0 || length > Limits.MAX_FRAME_BYTES) {
            throw createDamaged("the block at offset " + offset + " has the length " + length);
        }
        return length;
    }

    private ByteBuffer readBytes(long offset, int byteCount) throws IOException {
        ByteBuffer buffer = ByteBuffer.allocate(byteCount);
        while (buffer.hasRemaining()) {
            if (channel.read(buffer, offset + buffer.position()) < 0) {
                throw createDamaged("it is truncated");
            }
        }
        return buffer.flip();
    }

    private IOException createDamaged(String problem) {
        return new IOException("%s is damaged: %s".formatted(file, problem));
    }
}
