package io.causalkv.resp;

import io.causalkv.core.InvalidInputException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The commands that a connection has received. They stay encoded, which is their smallest form, until their turn. */
final class CommandInput {
    /** From this size the buffer doubles as it grows. A smaller one has no spare capacity, since there may be thousands. */
    private static final int MIN_GROWING_BYTES = 32 << 10;

    private final RespParser parser;
    private final ArrayDeque<Call> parsedCalls = new ArrayDeque<>(1);
    private ByteBuf buffer = Unpooled.EMPTY_BUFFER;
    private long parsedBytes;
    private long removedCount;
    private boolean ended;
    private RespValue.@Nullable ErrorReply finalError;

    CommandInput(RespParser.Admission admission) {
        parser = new RespParser(admission);
    }

    /** Takes ownership of {@code chunk}. */
    void addChunk(ByteBuf chunk) {
        if (ended) {
            chunk.release();
        } else if (buffer.isReadable() && buffer.readableBytes() < MIN_GROWING_BYTES) {
            ByteBuf merged = chunk.alloc().ioBuffer(buffer.readableBytes() + chunk.readableBytes());
            merged.writeBytes(buffer).writeBytes(chunk);
            buffer.release();
            chunk.release();
            buffer = merged;
        } else {
            buffer = ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(chunk.alloc(), buffer.discardSomeReadBytes(), chunk);
        }
    }

    /** Accepts no more input. The received commands remain. */
    void endInput() {
        ended = true;
    }

    /** Ends the input. {@code error} is the reply that follows those to the complete commands. */
    void truncateInput(RespValue.ErrorReply error) {
        finalError = ended ? finalError : error;
        ended = true;
    }

    /** Ends the input, and drops the commands that have not started. */
    void discardInput() {
        ended = true;
        finalError = null;
        parsedCalls.clear();
        parsedBytes = 0;
        parser.discardCommand();
        releaseBuffer();
    }

    boolean hasEnded() {
        return ended;
    }

    /** Returns whether {@link #peekCall} would parse many arguments. */
    boolean hasUnparsedLargeCall() {
        return parsedCalls.isEmpty() && buffer.isReadable() && parser.isAtLargeCommand(buffer);
    }

    /** Returns the next command, or null if it is incomplete. */
    @Nullable
    Call peekCall() {
        if (parsedCalls.isEmpty()) {
            Call call = parseCall();
            if (call != null) {
                addFirst(call);
            }
        }
        return parsedCalls.peek();
    }

    /** Removes the result of {@link #peekCall}. */
    Call removeCall() {
        Call call = parsedCalls.remove();
        parsedBytes -= call.getByteCount();
        removedCount++;
        return call;
    }

    /** Returns the number of commands that have been removed and not restored, which is the index of the next. */
    long getRemovedCount() {
        return removedCount;
    }

    /** Makes {@code calls}, which were removed last, the next commands. */
    void restoreCalls(List<Call> calls) {
        calls.reversed().forEach(this::addFirst);
        removedCount -= calls.size();
    }

    /** Returns by how much the buffer may grow for {@code chunkBytes} more. Netty doubles it, by at most 4 MiB. */
    int estimateGrowth(int chunkBytes) {
        return buffer.writableBytes() >= chunkBytes ? 0 : Math.min(buffer.capacity(), 4 << 20) + chunkBytes;
    }

    /** Frees the spare capacity of a large buffer, and returns whether there was enough to be worth a copy. */
    boolean tryTrimBuffer() {
        if (buffer.capacity() - buffer.readableBytes() < Math.max(2 * MIN_GROWING_BYTES, buffer.capacity() / 4)) {
            return false;
        }
        ByteBuf rest = buffer.alloc().ioBuffer(buffer.readableBytes()).writeBytes(buffer);
        buffer.release();
        buffer = rest;
        return true;
    }

    /** Returns whether there is no command, and no part of one. */
    boolean isEmpty() {
        return parsedCalls.isEmpty() && !buffer.isReadable() && !parser.isInsideCommand();
    }

    int getUnparsedBytes() {
        return buffer.readableBytes();
    }

    long getMemoryBytes() {
        return buffer.capacity() + parser.getArgumentBytes() + parsedBytes;
    }

    private void addFirst(Call call) {
        parsedCalls.addFirst(call);
        parsedBytes += call.getByteCount();
    }

    private @Nullable Call parseCall() {
        Call call = null;
        try {
            while (call == null && buffer.isReadable()) {
                RespParser.Frame frame = parser.parseFrame(buffer);
                if (frame == null) {
                    break;
                }
                call = frame.refusal() == null && frame.arguments().isEmpty() ? null : Call.of(frame);
                if (frame.isLast()) {
                    discardInput();
                }
            }
        } catch (InvalidInputException e) {
            discardInput();
            call = Call.createRefused(RespValue.ofError("ERR Protocol error: " + e.getMessage()));
        }
        if (call == null && finalError != null) {
            call = Call.createRefused(finalError);
            discardInput();
        }
        if (!buffer.isReadable()) {
            releaseBuffer();
        }
        return call;
    }

    private void releaseBuffer() {
        buffer.release();
        buffer = Unpooled.EMPTY_BUFFER;
    }
}
