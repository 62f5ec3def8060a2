package io.causalkv.resp;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.InvalidInputException;
import io.causalkv.core.wire.Fields;
import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parses commands, which are arrays of bulk strings or inline lines. It keeps its position between calls. */
final class RespParser {
    static final int MAX_ARGUMENT_COUNT = 65_536;
    private static final int MAX_INLINE_BYTES = 16 << 10;
    private static final int MAX_HEADER_BYTES = 16;

    /** An estimate of the memory for one argument, beyond its bytes. */
    private static final int ARGUMENT_OVERHEAD_BYTES = 24;

    private static final int NEEDS_INPUT = -1;

    /** Decides whether a command may use the memory that its headers announce. */
    interface Admission {
        /** Returns the error for a command that has reached {@code commandBytes}, or null to go on. */
        @Nullable
        String findRefusal(long commandBytes, int argumentBytes);
    }

    /**
     * A parsed command.
     *
     * @param refusal the error reply if the command was too large and has been skipped, or null
     */
    record Frame(
            List<byte[]> arguments,
            long byteCount,
            @Nullable String refusal) {}

    private final Admission admission;
    private List<byte[]> arguments = List.of();
    private int remainingCount;
    private int bulkLength = NEEDS_INPUT;
    private long commandBytes;
    private @Nullable String refusal;

    RespParser(Admission admission) {
        this.admission = admission;
    }

    /** Returns the memory that the incomplete command has announced. */
    long getPendingBytes() {
        return refusal == null ? commandBytes : 0;
    }

    /**
     * Returns the next command, or null if it is incomplete. An empty line gives a command with no arguments.
     *
     * @throws InvalidInputException if the input is not RESP, after which no later command can be found
     */
    @Nullable
    Frame parseFrame(ByteBuf input) {
        if (remainingCount == 0) {
            if (input.getByte(input.readerIndex()) != '*') {
                return parseInline(input);
            }
            int count = parseHeader(input, '*');
            if (count == NEEDS_INPUT) {
                return null;
            }
            remainingCount = count;
            arguments = new ArrayList<>(Math.min(count, 16));
            if (count > MAX_ARGUMENT_COUNT) {
                refusal = RespErrors.formatError(
                        ErrorCode.FRAME_TOO_LARGE,
                        "command has %d arguments; the limit is %d".formatted(count, MAX_ARGUMENT_COUNT));
            }
        }
        for (; remainingCount > 0; remainingCount--) {
            if (!parseArgument(input)) {
                return null;
            }
        }
        var frame = new Frame(arguments, getPendingBytes(), refusal);
        arguments = List.of();
        commandBytes = 0;
        refusal = null;
        return frame;
    }

    private boolean parseArgument(ByteBuf input) {
        if (bulkLength == NEEDS_INPUT) {
            bulkLength = parseHeader(input, '$');
            if (bulkLength == NEEDS_INPUT) {
                return false;
            }
            commandBytes += (long) bulkLength + ARGUMENT_OVERHEAD_BYTES;
            refusal = refusal != null ? refusal : admission.findRefusal(commandBytes, bulkLength);
        }
        if (refusal != null) {
            arguments = List.of();
            int skippedCount = Math.min(bulkLength, input.readableBytes());
            input.skipBytes(skippedCount);
            bulkLength -= skippedCount;
        }
        if (input.readableBytes() - 2 < bulkLength) {
            return false;
        }
        if (refusal == null) {
            byte[] argument = new byte[bulkLength];
            input.readBytes(argument);
            arguments.add(argument);
        }
        if (input.readShort() != RespWriter.CRLF) {
            throw Fields.createMalformed("a bulk string does not end with CRLF");
        }
        bulkLength = NEEDS_INPUT;
        return true;
    }

    private static int parseHeader(ByteBuf input, char type) {
        int start = input.readerIndex();
        if (input.isReadable() && input.getByte(start) != type) {
            throw Fields.createMalformed("expected '%c', got byte 0x%02x".formatted(type, input.getByte(start)));
        }
        long value = 0;
        for (int index = start + 1; index + 1 < input.writerIndex(); index++) {
            int digit = input.getByte(index) - '0';
            if (digit >= 0 && digit <= 9 && index - start < MAX_HEADER_BYTES) {
                value = 10 * value + digit;
            } else if (index > start + 1 && value <= Integer.MAX_VALUE && input.getShort(index) == RespWriter.CRLF) {
                input.readerIndex(index + 2);
                return (int) value;
            } else {
                throw Fields.createMalformed("invalid length after '%c'".formatted(type));
            }
        }
        return NEEDS_INPUT;
    }

    private static @Nullable Frame parseInline(ByteBuf input) {
        int length = input.bytesBefore(Math.min(input.readableBytes(), MAX_INLINE_BYTES), (byte) '\n');
        if (length < 0) {
            if (input.readableBytes() >= MAX_INLINE_BYTES) {
                throw Fields.createMalformed("inline command is longer than " + MAX_INLINE_BYTES + " bytes");
            }
            return null;
        }
        String line =
                input.readCharSequence(length + 1, StandardCharsets.ISO_8859_1).toString();
        if (line.contains("\"") || line.contains("'")) {
            return new Frame(
                    List.of(), 0, "ERR quotes are not supported in inline commands; send an array of bulk strings");
        }
        List<byte[]> words = Stream.of(line.split("\\s+", -1))
                .filter(word -> !word.isEmpty())
                .map(word -> word.getBytes(StandardCharsets.ISO_8859_1))
                .toList();
        return new Frame(words, length + (long) words.size() * ARGUMENT_OVERHEAD_BYTES, null);
    }
}
