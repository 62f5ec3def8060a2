package io.causalkv.resp;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.causalkv.core.Limits;
import io.causalkv.core.wire.Fields;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;

/**
 * The messages between a node and {@code sandbox.lua}. A value is a type byte, a decimal number and a line feed, followed by that
 * many bytes or values. Nothing that the interpreter sends is trusted.
 */
final class LuaCodec {
    private static final int MAX_DEPTH = 16;
    private static final int MAX_NUMBER_LENGTH = 20;

    sealed interface Message {
        /** The interpreter waits for a script. */
        record Ready() implements Message {}

        record Invocation(List<byte[]> arguments) implements Message {}

        /** The script has used {@code name}, which only Redis has. */
        record Unsupported(String name) implements Message {}

        record Result(RespValue reply) implements Message {}
    }

    private final DataInputStream input;
    private final OutputStream output;
    private long remainingBytes;

    LuaCodec(InputStream input, OutputStream output) {
        this.input = new DataInputStream(input);
        this.output = output;
    }

    void sendValue(RespValue value) throws IOException {
        writeValue(value);
        output.flush();
    }

    /** Answers a command with an error that the script cannot catch. */
    void sendAbort() throws IOException {
        writeHeader('U', 0);
        output.flush();
    }

    /** @throws io.causalkv.core.InvalidInputException if the message exceeds a limit */
    Message readMessage() throws IOException {
        remainingBytes = Limits.MAX_FRAME_BYTES;
        byte type = input.readByte();
        long number = readNumber();
        return switch (type) {
            case 'R' -> new Message.Ready();
            case 'U' -> new Message.Unsupported(readLine(number));
            case 'C' -> new Message.Invocation(readArguments(number));
            default -> new Message.Result(readValue(type, number, 0));
        };
    }

    private void writeValue(RespValue value) throws IOException {
        switch (value) {
            case RespValue.Status(String text) -> writeBytes('+', text.getBytes(UTF_8));
            case RespValue.ErrorReply error -> writeBytes('-', error.text().getBytes(UTF_8));
            case RespValue.Numeric(long number) -> writeHeader(':', number);
            case RespValue.Typed typed -> writeBytes('$', typed.toBulkBytes());
            case RespValue.Bulk(byte[] bytes) when bytes != null -> writeBytes('$', bytes);
            case RespValue.Bulk _ -> writeHeader('_', 0);
            case RespValue.Aggregate(var _, List<RespValue> elements) -> {
                writeHeader('*', elements.size());
                for (RespValue element : elements) {
                    writeValue(element);
                }
            }
        }
    }

    private void writeBytes(char type, byte[] bytes) throws IOException {
        writeHeader(type, bytes.length);
        output.write(bytes);
    }

    private void writeHeader(char type, long number) throws IOException {
        output.write((type + Long.toString(number) + "\n").getBytes(ISO_8859_1));
    }

    private List<byte[]> readArguments(long count) throws IOException {
        var arguments = new ArrayList<byte[]>();
        do {
            input.readByte();
            arguments.add(readBytes(readNumber()));
        } while (arguments.size() < count);
        return arguments;
    }

    private RespValue readValue(byte type, long number, int depth) throws IOException {
        return switch (type) {
            case ':' -> new RespValue.Numeric(number);
            case '_' -> new RespValue.Bulk(null);
            case '$' -> new RespValue.Bulk(readBytes(number));
            case '+' -> new RespValue.Status(readLine(number));
            case '-' -> RespValue.ofError(readLine(number));
            case ',' ->
                new RespValue.Typed(RespValue.Type.DOUBLE, readLine(number).getBytes(UTF_8));
            case '(' ->
                new RespValue.Typed(RespValue.Type.BIG_NUMBER, readLine(number).getBytes(UTF_8));
            case '=' -> new RespValue.Typed(RespValue.Type.VERBATIM, readBytes(number));
            case '*' -> readAggregate(RespValue.Kind.ARRAY, number, depth);
            case '~' -> readAggregate(RespValue.Kind.SET, number, depth);
            case '%' -> readAggregate(RespValue.Kind.MAP, number & ~1L, depth);
            default -> throw new IOException("the interpreter has sent the unknown type " + type);
        };
    }

    /** A table may contain itself, or another many times. */
    private RespValue readAggregate(RespValue.Kind kind, long count, int depth) throws IOException {
        var elements = new ArrayList<RespValue>();
        while (elements.size() < count) {
            if (depth + 1 == MAX_DEPTH) {
                throw Fields.createMalformed("the script's reply is nested deeper than " + MAX_DEPTH + " levels");
            }
            elements.add(readValue(input.readByte(), readNumber(), depth + 1));
        }
        return new RespValue.Aggregate(kind, elements);
    }

    private long readNumber() throws IOException {
        chargeBytes(RespValue.OVERHEAD_BYTES);
        var digits = new StringBuilder();
        for (byte next = input.readByte();
                next != '\n' && digits.length() <= MAX_NUMBER_LENGTH;
                next = input.readByte()) {
            digits.append((char) next);
        }
        try {
            return Long.parseLong(digits.toString());
        } catch (NumberFormatException e) {
            throw new IOException("the interpreter has sent a malformed number", e);
        }
    }

    private String readLine(long length) throws IOException {
        return Arguments.toText(readBytes(length)).replace('\r', ' ').replace('\n', ' ');
    }

    private byte[] readBytes(long length) throws IOException {
        chargeBytes(length);
        var bytes = new byte[(int) length];
        input.readFully(bytes);
        return bytes;
    }

    private void chargeBytes(long byteCount) {
        if (Long.compareUnsigned(byteCount, remainingBytes) > 0) {
            throw Fields.createMalformed(
                    "a command or the reply of the script exceeds " + Limits.MAX_FRAME_BYTES + " bytes");
        }
        remainingBytes -= byteCount;
    }
}
