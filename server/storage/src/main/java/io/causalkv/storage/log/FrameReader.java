package io.causalkv.storage.log;

import io.causalkv.protocol.message.LogRecord;
import io.causalkv.protocol.message.LogRecordCodec;
import io.causalkv.storage.CorruptStorageException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Locale;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads the frames of one file from the device, never from the page cache. */
final class FrameReader implements AutoCloseable {
    /**
     * A frame with a correct checksum.
     *
     * @param payload valid until the next read
     */
    record ValidFrame(long number, ByteBuf payload, long endOffset) {
        void replayRecords(Consumer<LogRecord> consumer) {
            while (payload.isReadable()) {
                consumer.accept(LogRecordCodec.readRecord(payload));
            }
        }
    }

    private final Path file;
    private final FileChannel channel;
    private final long fileSize;
    private final long salt;
    private final ByteBuffer window;
    private long windowOffset;

    /** Opens {@code file}. {@code window} is an aligned buffer of {@link Frame#MAX_BYTES}. */
    FrameReader(Path file, long salt, ByteBuffer window) throws IOException {
        try {
            this.channel = FileChannel.open(file, StandardOpenOption.READ, Frame.DIRECT_IO);
        } catch (NoSuchFileException e) {
            throw new CorruptStorageException(file + " is missing", e);
        }
        this.file = file;
        this.fileSize = channel.size() & -Frame.BLOCK_BYTES;
        this.salt = salt;
        this.window = window.limit(0);
    }

    long getFileSize() {
        return fileSize;
    }

    /** Returns the frame at {@code offset}, or null if there is none or it is damaged. */
    @Nullable
    ValidFrame findFrame(long offset) throws IOException {
        if (offset >= fileSize) {
            return null;
        }
        int index = loadRange(offset, Frame.BLOCK_BYTES);
        int payloadLength = window.getInt(index + Frame.PAYLOAD_LENGTH_OFFSET);
        if (window.getLong(index + Frame.SALT_OFFSET) != salt
                || payloadLength < 0
                || payloadLength > Math.min(Frame.MAX_BYTES, fileSize - offset) - Frame.HEADER_BYTES) {
            return null;
        }
        int frameSize = Frame.computeSize(payloadLength);
        index = loadRange(offset, frameSize);
        if (window.getInt(index + Frame.CHECKSUM_OFFSET) != Frame.computeChecksum(window, index, payloadLength)) {
            return null;
        }
        return new ValidFrame(
                window.getLong(index + Frame.NUMBER_OFFSET),
                Unpooled.wrappedBuffer(window.slice(index + Frame.HEADER_BYTES, payloadLength)),
                offset + frameSize);
    }

    /** Returns a frame that must exist. */
    ValidFrame readFrame(long offset, long expectedNumber) throws IOException {
        ValidFrame frame = findFrame(offset);
        if (frame == null || frame.number() != expectedNumber) {
            throw new CorruptStorageException(
                    String.format(Locale.ROOT, "frame %d at offset %d of %s is damaged", expectedNumber, offset, file));
        }
        return frame;
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    /** Returns the index of {@code offset} in the window, which it moves if the range is outside it. */
    private int loadRange(long offset, int length) throws IOException {
        if (offset < windowOffset || offset + length > windowOffset + window.limit()) {
            // Reading ahead only within the file's body keeps the inspection of a segment's header cheap.
            int readAheadBytes = offset > Frame.BLOCK_BYTES ? Frame.TARGET_PAYLOAD_BYTES : 0;
            window.clear().limit((int) Math.min(Math.max(length, readAheadBytes), fileSize - offset));
            windowOffset = offset;
            while (window.hasRemaining()) {
                if (channel.read(window, offset + window.position()) < 0) {
                    throw new IOException(
                            String.format(Locale.ROOT, "%s shrank below %d bytes during replay", file, fileSize));
                }
            }
        }
        return (int) (offset - windowOffset);
    }
}
