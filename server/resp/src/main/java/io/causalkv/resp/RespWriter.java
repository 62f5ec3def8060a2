package io.causalkv.resp;

import io.causalkv.client.transport.FrameWriter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** Encodes replies in the protocol version of one connection. */
final class RespWriter {
    static final short CRLF = '\r' << 8 | '\n';

    private final FrameWriter output;
    private int protocolVersion = 2;

    RespWriter(FrameWriter output) {
        this.output = output;
    }

    int getProtocolVersion() {
        return protocolVersion;
    }

    void setProtocolVersion(int version) {
        protocolVersion = version;
    }

    void writeOk() {
        writeStatus("OK");
    }

    void writeStatus(String status) {
        writeLine('+', status);
    }

    /** Replaces control characters, since the message may quote the client's input. */
    void writeError(String message) {
        writeLine('-', message.replaceAll("\\p{Cntrl}", " "));
    }

    void writeInteger(long value) {
        writeHeader(':', value);
    }

    void writeText(@Nullable String text) {
        writeBulk(text == null ? null : text.getBytes(StandardCharsets.UTF_8));
    }

    void writeBulk(byte @Nullable [] bytes) {
        if (bytes != null) {
            writeHeader('$', bytes.length)
                    .ensureWritable(bytes.length + 2)
                    .writeBytes(bytes)
                    .writeShort(CRLF);
        } else if (protocolVersion == 2) {
            writeLine('$', "-1");
        } else {
            writeLine('_', "");
        }
    }

    void startArray(int elementCount) {
        writeHeader('*', elementCount);
    }

    void startMap(int pairCount) {
        if (protocolVersion == 2) {
            startArray(2 * pairCount);
        } else {
            writeHeader('%', pairCount);
        }
    }

    private void writeLine(char type, String text) {
        ByteBuf buffer = output.getBuffer().writeByte(type);
        ByteBufUtil.writeUtf8(buffer, text);
        buffer.writeShort(CRLF);
    }

    private ByteBuf writeHeader(char type, long value) {
        ByteBuf buffer = output.getBuffer().writeByte(type);
        writeDigits(buffer, value);
        return buffer.writeShort(CRLF);
    }

    private static void writeDigits(ByteBuf buffer, long nonNegativeValue) {
        if (nonNegativeValue >= 10) {
            writeDigits(buffer, nonNegativeValue / 10);
        }
        buffer.writeByte('0' + (int) (nonNegativeValue % 10));
    }
}
