package io.causalkv.resp;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.InvalidInputException;
import io.causalkv.core.wire.Fields;
import io.causalkv.resp.RespValue.ErrorReply;
import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses commands, which are arrays of bulk strings or inline lines. It keeps its position between calls. */
final class RespParser {
    private static final int MAX_ARGUMENT_COUNT = 65_536;
    private static final int MAX_HEADER_DIGITS = 18;

    // Redis's limits, beyond which it closes the connection.
    private static final int MAX_INLINE_BYTES = 64 << 10;
    private static final int MAX_BULK_BYTES = 512 << 20;

    /** A command and its subcommand. */
    private static final int NAME_ARGUMENT_COUNT = 2;

    private static final int NEEDS_INPUT = -1;

    /** Decides whether a command may use the memory that its headers announce. */
    interface Admission {
        /** Returns the error for a command that has reached {@code commandBytes}, or null to go on. */
        @Nullable
        ErrorReply findRefusal(long commandBytes, int argumentBytes);
    }

    /**
     * A parsed command.
     *
     * @param refusal the error reply if the command was too large, or null; {@code arguments} then has at most its name
     * @param isLast whether the rest of the input must be dropped
     */
    record Frame(List<byte[]> arguments, @Nullable ErrorReply refusal, boolean isLast) {}

    private final Admission admission;
    private List<byte[]> arguments = List.of();
    private int remainingCount;
    private int bulkLength = NEEDS_INPUT;
    private long argumentBytes;
    private @Nullable ErrorReply refusal;

    RespParser(Admission admission) {
        this.admission = admission;
    }

    /** Returns whether the parser has consumed the start of a command, and not its end. */
    boolean isInsideCommand() {
        return remainingCount > 0;
    }

    /** Returns whether the nonempty {@code input} continues a {@link Call#isLarge large} command, or starts one of 100 arguments or more. */
    boolean isAtLargeCommand(ByteBuf input) {
        if (isInsideCommand()) {
            return (long) arguments.size() + remainingCount > Call.MAX_SMALL_ARGUMENT_COUNT;
        }
        int start = input.readerIndex();
        return input.isReadable(4) && input.getByte(start + 3) >= '0' && input.getByte(start) == '*';
    }

    /** Returns a bound on the memory for the parsed arguments of the incomplete command. */
    long getArgumentBytes() {
        return argumentBytes;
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
            int count = parseHeader(input, '*', Integer.MAX_VALUE);
            if (count == NEEDS_INPUT) {
                return null;
            }
            remainingCount = count;
            arguments = new ArrayList<>(Math.min(count, 16));
        }
        for (; remainingCount > 0; remainingCount--) {
            if (!parseArgument(input)) {
                return null;
            }
        }
        var frame = new Frame(arguments, refusal, false);
        discardCommand();
        return frame;
    }

    void discardCommand() {
        arguments = List.of();
        remainingCount = 0;
        argumentBytes = 0;
        refusal = null;
    }

    private boolean parseArgument(ByteBuf input) {
        bulkLength = bulkLength == NEEDS_INPUT ? parseHeader(input, '$', MAX_BULK_BYTES) : bulkLength;
        if (bulkLength == NEEDS_INPUT) {
            return false;
        }
        // Other connections take memory while a large argument arrives, so each part of it is admitted again.
        refusal = refusal != null ? refusal : findRefusal();
        if (refusal != null) {
            arguments = List.copyOf(arguments.subList(0, Math.min(arguments.size(), NAME_ARGUMENT_COUNT)));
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
            argumentBytes += bulkLength + Call.ARGUMENT_OVERHEAD_BYTES;
        }
        if (input.readShort() != RespOutput.CRLF) {
            throw Fields.createMalformed("a bulk string does not end with CRLF");
        }
        bulkLength = NEEDS_INPUT;
        return true;
    }

    private @Nullable ErrorReply findRefusal() {
        int count = arguments.size() + remainingCount;
        return count > MAX_ARGUMENT_COUNT && arguments.size() == NAME_ARGUMENT_COUNT
                ? RespErrors.createError(
                        ErrorCode.FRAME_TOO_LARGE,
                        "command has " + count + " arguments; the limit is " + MAX_ARGUMENT_COUNT)
                : admission.findRefusal(argumentBytes + bulkLength + Call.ARGUMENT_OVERHEAD_BYTES, bulkLength);
    }

    /** Returns the length after {@code type}. A negative length of an array is 0. */
    private static int parseHeader(ByteBuf input, char type, int maxLength) {
        int start = input.readerIndex();
        if (input.isReadable() && input.getByte(start) != type) {
            throw Fields.createMalformed("expected '" + type + "', got '" + (char) input.getUnsignedByte(start) + "'");
        }
        boolean negative = type == '*' && input.isReadable(2) && input.getByte(start + 1) == '-';
        int digitsStart = start + (negative ? 2 : 1);
        long value = 0;
        for (int index = digitsStart; index + 1 < input.writerIndex(); index++) {
            int digit = input.getByte(index) - '0';
            boolean hasLeadingZero = index > digitsStart && value == 0;
            if (digit >= 0 && digit <= 9 && !hasLeadingZero && index - digitsStart < MAX_HEADER_DIGITS) {
                value = 10 * value + digit;
            } else if (index > digitsStart
                    && (negative ? value > 0 : value <= maxLength)
                    && input.getShort(index) == RespOutput.CRLF) {
                input.readerIndex(index + 2);
                return negative ? 0 : (int) value;
            } else {
                throw Fields.createMalformed(type == '*' ? "invalid multibulk length" : "invalid bulk length");
            }
        }
        return NEEDS_INPUT;
    }

    private @Nullable Frame parseInline(ByteBuf input) {
        int length = input.bytesBefore(Math.min(input.readableBytes(), MAX_INLINE_BYTES + 1), (byte) '\n');
        if (length < 0 && input.readableBytes() > MAX_INLINE_BYTES) {
            throw Fields.createMalformed("too big inline request");
        }
        ErrorReply lineRefusal = admission.findRefusal(length < 0 ? input.readableBytes() : length, 0);
        if (lineRefusal != null) {
            // The name of an incomplete line may be unknown, although it decides what happens to later commands.
            return new Frame(List.of(), lineRefusal, true);
        } else if (length < 0) {
            return null;
        }
        CharSequence line = input.readCharSequence(length + 1, StandardCharsets.ISO_8859_1);
        return new Frame(InlineCommand.splitLine(line.toString()), null, false);
    }
}
