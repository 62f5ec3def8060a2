package io.causalkv.storage.log;

import io.causalkv.protocol.message.LogRecord;
import io.causalkv.protocol.message.LogRecordCodec;
import io.causalkv.storage.io.Disk;
import io.causalkv.storage.io.NativeMemory;
import io.causalkv.storage.io.WriteListener;
import io.causalkv.storage.io.WritePacer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Iterator;

/** Builds one frame at a time in aligned memory, and writes it. Not thread-safe. */
final class FrameWriter {
    private final ByteBuffer buffer;
    private final ByteBuf output;

    FrameWriter(Arena arena) {
        buffer = NativeMemory.allocateSegment(arena, Frame.MAX_BYTES).asByteBuffer();
        output = Unpooled.wrappedBuffer(buffer);
    }

    /** Opens a file whose writes bypass the page cache and are durable when they return. */
    static FileChannel openFile(Path file) throws IOException {
        return FileChannel.open(
                file, StandardOpenOption.CREATE, StandardOpenOption.WRITE, StandardOpenOption.DSYNC, Disk.DIRECT_IO);
    }

    /** Opens a file whose writes bypass the page cache, and are durable only after {@link FileChannel#force}. */
    static FileChannel openUnsyncedFile(Path file) throws IOException {
        return FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE, Disk.DIRECT_IO);
    }

    /** Starts a frame, and returns the buffer to which the caller appends its payload. */
    ByteBuf beginFrame() {
        return output.setIndex(0, Frame.HEADER_BYTES);
    }

    /** Starts a frame, and fills it from {@code records}. */
    void encodeRecords(Iterator<LogRecord> records) {
        beginFrame();
        while (records.hasNext() && output.writerIndex() < Frame.TARGET_PAYLOAD_BYTES) {
            LogRecordCodec.writeRecord(output, records.next());
        }
    }

    int getFrameSize() {
        return Frame.computeSize(output.writerIndex() - Frame.HEADER_BYTES);
    }

    /** Returns the checksum of the frame that {@link #finishFrame} has completed. */
    int getChecksum() {
        return buffer.getInt(Frame.CHECKSUM_OFFSET);
    }

    /** Writes the current frame at {@code offset}, and returns the offset that follows it. May be repeated. */
    long writeFrame(FileChannel channel, long offset, long salt, long frameNumber) throws IOException {
        return writeFully(channel, finishFrame(salt, frameNumber), offset);
    }

    /** Completes the header of the current frame, and returns the frame with its padding. */
    ByteBuffer finishFrame(long salt, long frameNumber) {
        int payloadLength = output.writerIndex() - Frame.HEADER_BYTES;
        buffer.putInt(Frame.PAYLOAD_LENGTH_OFFSET, payloadLength)
                .putLong(Frame.SALT_OFFSET, salt)
                .putLong(Frame.NUMBER_OFFSET, frameNumber)
                .putInt(Frame.CHECKSUM_OFFSET, Frame.computeChecksum(buffer, 0, payloadLength));
        // The padding would otherwise repeat values of an earlier, larger frame.
        output.setZero(output.writerIndex(), getFrameSize() - output.writerIndex());
        return buffer.slice(0, getFrameSize());
    }

    /** Writes zeros to the blocks from {@code startOffset} to {@code endOffset}. Discards the current frame. */
    void writeZeros(FileChannel channel, long startOffset, long endOffset, WriteListener listener) throws IOException {
        output.setZero(0, WritePacer.CHUNK_BYTES);
        for (long offset = startOffset; offset < endOffset; ) {
            int length = (int) Math.min(WritePacer.CHUNK_BYTES, endOffset - offset);
            offset = writeFully(channel, buffer.slice(0, length), offset);
            listener.handleWrite(length);
        }
    }

    private static long writeFully(FileChannel channel, ByteBuffer bytes, long offset) throws IOException {
        while (bytes.hasRemaining()) {
            channel.write(bytes, offset + bytes.position());
        }
        return offset + bytes.limit();
    }
}
