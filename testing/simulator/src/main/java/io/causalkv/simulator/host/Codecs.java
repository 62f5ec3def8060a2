package io.causalkv.simulator.host;

import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.ReplyCodec;
import io.causalkv.core.wire.Request;
import io.causalkv.core.wire.RequestCodec;
import io.causalkv.protocol.message.LogRecord;
import io.causalkv.protocol.message.LogRecordCodec;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.message.PeerMessageCodec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Locale;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** Copies values by encoding and decoding them with the production codecs. */
final class Codecs {
    private static final ThreadLocal<ByteBuf> BUFFER = ThreadLocal.withInitial(Unpooled::buffer);

    private Codecs() {}

    static PeerMessage copyMessage(PeerMessage message) {
        return copyValue(message, PeerMessageCodec::writeMessage, PeerMessageCodec::readMessage);
    }

    static int countBytes(PeerMessage message) {
        ByteBuf buffer = BUFFER.get().clear();
        PeerMessageCodec.writeMessage(buffer, message);
        return buffer.readableBytes();
    }

    static LogRecord copyRecord(LogRecord record) {
        return copyValue(record, LogRecordCodec::writeRecord, LogRecordCodec::readRecord);
    }

    static Request copyRequest(Request request) {
        return copyValue(request, RequestCodec::writeRequest, RequestCodec::readRequest);
    }

    static Reply copyReply(Reply reply) {
        return copyValue(reply, ReplyCodec::writeReply, ReplyCodec::readReply);
    }

    private static <T> T copyValue(T value, BiConsumer<ByteBuf, T> writer, Function<ByteBuf, T> reader) {
        ByteBuf buffer = BUFFER.get().clear();
        writer.accept(buffer, value);
        T copy = reader.apply(buffer);
        if (buffer.isReadable()) {
            throw new IllegalStateException(
                    String.format(Locale.ROOT, "decoding left %d bytes of %s", buffer.readableBytes(), value));
        }
        return copy;
    }
}
