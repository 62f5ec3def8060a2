package io.causalkv.server.peer;

import com.github.luben.zstd.EndDirective;
import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.util.Native;
import io.causalkv.core.wire.Fields;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.message.PeerMessageCodec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the messages of one connection, and compresses the large ones as parts of one zstd stream, so that a value is also
 * compared with those before it. It pauses while that saves little. See journal/peer-compression.md.
 */
public final class MessageCompressor implements AutoCloseable {
    /** In place of a message type. The message's size and its part of the stream follow. */
    static final int TYPE = 212;

    /** A larger message would take the event loop several milliseconds. */
    static final int MAX_MESSAGE_BYTES = 512 << 10;

    private static final int MIN_MESSAGE_BYTES = 400;
    private static final int LEVEL = 1;
    private static final int WINDOW_LOG = 17;
    private static final int SAMPLE_BYTES = 32 << 10;

    /** After a sample that has kept over two thirds of its size, this much is sent as it is. */
    private static final int PAUSE_BYTES = 128 * SAMPLE_BYTES;

    private final BooleanSupplier isEnabled;
    private @Nullable ZstdCompressCtx context;
    private long sampledBytes;
    private long sampledCompressedBytes;
    private long remainingPauseBytes;

    MessageCompressor(BooleanSupplier isEnabled) {
        this.isEnabled = isEnabled;
    }

    /** Loads the native library, unless it is loaded. Thread-safe. */
    public static void loadLibrary() {
        Native.load();
    }

    /** {@code output} is direct. The receiver must get every message that this has written, in order. */
    void writeMessage(ByteBuf output, PeerMessage message) {
        int startIndex = output.writerIndex();
        PeerMessageCodec.writeMessage(output, message);
        int byteCount = output.writerIndex() - startIndex;
        if (byteCount < MIN_MESSAGE_BYTES || byteCount > MAX_MESSAGE_BYTES || hasFileBytes(message)) {
            return;
        }
        if (remainingPauseBytes > 0) {
            remainingPauseBytes -= byteCount;
        } else if (isEnabled.getAsBoolean()) {
            compressMessage(output, startIndex, byteCount);
            recordSample(byteCount, output.writerIndex() - startIndex);
        }
    }

    @Override
    public void close() {
        if (context != null) {
            context.close();
        }
    }

    private static boolean hasFileBytes(PeerMessage message) {
        return message.unwrapContent() instanceof PeerMessage.TransferChunk chunk
                && chunk.data().fileBytes().length > 0;
    }

    private void compressMessage(ByteBuf output, int startIndex, int byteCount) {
        if (context == null) {
            context = new ZstdCompressCtx().setLevel(LEVEL).setWindowLog(WINDOW_LOG);
        }
        int capacity = (int) Zstd.compressBound(byteCount);
        ByteBuf compressed = ByteBufAllocator.DEFAULT.directBuffer(capacity);
        try {
            ByteBuffer target = compressed.nioBuffer(0, capacity);
            if (!context.compressDirectByteBufferStream(
                    target, output.nioBuffer(startIndex, byteCount), EndDirective.FLUSH)) {
                throw new IllegalStateException("a message of " + byteCount + " bytes exceeds its compression bound");
            }
            Fields.writeVarLong(output.writerIndex(startIndex).writeByte(TYPE), byteCount);
            output.writeBytes(target.flip());
        } finally {
            compressed.release();
        }
    }

    private void recordSample(int byteCount, int compressedBytes) {
        sampledBytes += byteCount;
        sampledCompressedBytes += compressedBytes;
        if (sampledBytes >= SAMPLE_BYTES) {
            remainingPauseBytes = 3 * sampledCompressedBytes > 2 * sampledBytes ? PAUSE_BYTES : 0;
            sampledBytes = 0;
            sampledCompressedBytes = 0;
        }
    }
}
