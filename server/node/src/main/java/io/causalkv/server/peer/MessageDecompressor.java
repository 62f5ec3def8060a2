package io.causalkv.server.peer;

import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import io.causalkv.core.wire.Fields;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.message.PeerMessageCodec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Decodes the messages of one connection, which a {@link MessageCompressor} has written. */
final class MessageDecompressor implements AutoCloseable {
    private @Nullable ZstdDecompressCtx context;

    /** Reads the message that fills {@code input}. After an exception the connection cannot continue. */
    PeerMessage readMessage(ByteBuf input) {
        if (!input.isReadable() || input.getUnsignedByte(input.readerIndex()) != MessageCompressor.TYPE) {
            return PeerMessageCodec.readMessage(input);
        }
        int byteCount = Fields.readVarInt(input.skipBytes(1), MessageCompressor.MAX_MESSAGE_BYTES);
        int compressedBytes = input.readableBytes();
        // The input is copied, because it may be on the heap. One spare byte lets zstd pass the end of the message.
        ByteBuf buffer = ByteBufAllocator.DEFAULT.directBuffer(compressedBytes + byteCount + 1);
        try {
            ByteBuffer source = buffer.writeBytes(input).nioBuffer();
            ByteBuffer target = buffer.nioBuffer(compressedBytes, byteCount + 1);
            decompressBytes(source, target);
            if (target.position() != byteCount || source.hasRemaining()) {
                throw Fields.createMalformed("a compressed message does not have its stated " + byteCount + " bytes");
            }
            return Fields.decodeFully(
                    buffer.setIndex(compressedBytes, compressedBytes + byteCount), PeerMessageCodec::readMessage);
        } finally {
            buffer.release();
        }
    }

    @Override
    public void close() {
        if (context != null) {
            context.close();
            context = null;
        }
    }

    private void decompressBytes(ByteBuffer source, ByteBuffer target) {
        if (context == null) {
            context = new ZstdDecompressCtx();
        }
        try {
            context.decompressDirectByteBufferStream(target, source);
        } catch (ZstdException e) {
            throw Fields.createMalformed("a compressed message is invalid: " + e.getMessage());
        }
    }
}
