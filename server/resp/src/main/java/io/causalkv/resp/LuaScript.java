package io.causalkv.resp;

import io.causalkv.core.InvalidInputException;
import io.causalkv.core.Limits;
import io.causalkv.core.wire.Fields;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One run of a Redis script in a new {@link LuaState}, and the conversions between replies and Lua values. */
final class LuaScript {
    static final long MAX_MEMORY_BYTES = 32 << 20;
    static final long MAX_DURATION_MILLIS = 1000;

    /** Each level takes one of the 20 slots that Lua guarantees on its stack. */
    private static final int MAX_REPLY_DEPTH = 16;

    private static final byte[] SANDBOX = readSandbox();

    private final LuaState lua;
    private long replyBytes;

    private LuaScript(LuaState lua) {
        this.lua = lua;
    }

    /**
     * Returns the script's reply, which may be an error. It only compiles the script if {@code keys} is null.
     *
     * @throws InvalidInputException if the script exceeds a limit
     */
    static RespValue runScript(
            byte[] source,
            @Nullable List<byte[]> keys,
            List<byte[]> arguments,
            Function<List<byte[]>, RespValue> runCommand) {
        long[] deadlineNanos = {0};
        BooleanSupplier isLate = () -> System.nanoTime() - deadlineNanos[0] > 0;
        try (var lua = new LuaState(MAX_MEMORY_BYTES, isLate)) {
            var script = new LuaScript(lua);
            lua.loadChunk(SANDBOX);
            lua.pushBytes(source);
            if (keys == null) {
                lua.pushBoolean(false);
            } else {
                lua.pushList(keys, lua::pushBytes);
            }
            lua.pushList(arguments, lua::pushBytes);
            lua.pushCallback(() -> script.pushReply(script.runCommand(runCommand)));
            lua.pushCallback(() -> lua.pushBoolean(isLate.getAsBoolean()));
            deadlineNanos[0] = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(MAX_DURATION_MILLIS);
            if (!lua.callProtected(5) || lua.hasRefusedAllocation() || isLate.getAsBoolean()) {
                throw Fields.createMalformed("the script has written nothing, because it exceeds "
                        + (isLate.getAsBoolean()
                                ? MAX_DURATION_MILLIS + " ms"
                                : MAX_MEMORY_BYTES + " bytes of memory"));
            }
            return script.readReply(0);
        }
    }

    private RespValue runCommand(Function<List<byte[]>, RespValue> runCommand) {
        try {
            replyBytes = 0;
            List<byte[]> command = readList(() -> {
                byte[] argument = lua.getBytes();
                countReplyBytes(argument.length);
                return argument;
            });
            return command.isEmpty()
                    ? RespValue.ofError("ERR Please specify at least one argument for this redis lib call")
                    : runCommand.apply(command);
        } catch (InvalidInputException e) {
            return RespErrors.createError(e, false);
        } finally {
            replyBytes = 0;
        }
    }

    private void pushReply(RespValue reply) {
        switch (reply) {
            case RespValue.Status status -> lua.pushRecord("ok", status.text());
            case RespValue.ErrorReply error -> lua.pushRecord("err", error.text());
            case RespValue.Numeric number -> lua.pushNumber((double) number.value());
            case RespValue.Verbatim text -> lua.pushBytes(text.text().getBytes(StandardCharsets.UTF_8));
            case RespValue.Aggregate aggregate -> lua.pushList(aggregate.elements(), this::pushReply);
            case RespValue.Bulk(byte[] bytes) -> {
                if (bytes == null) {
                    lua.pushBoolean(false);
                } else {
                    lua.pushBytes(bytes);
                }
            }
        }
    }

    /** Converts the value on top. A table may contain itself, or another many times. */
    private RespValue readReply(int depth) {
        if (depth == MAX_REPLY_DEPTH) {
            throw Fields.createMalformed("the script's reply is nested deeper than " + MAX_REPLY_DEPTH + " levels");
        }
        int type = lua.getType();
        if (type == LuaState.TYPE_TABLE) {
            countReplyBytes(0);
            String error = findLine("err");
            String status = findLine("ok");
            if (error != null || status != null) {
                return error != null ? RespValue.ofError(error) : new RespValue.Status(Objects.requireNonNull(status));
            }
            return RespValue.ofArray(readList(() -> readReply(depth + 1)));
        }
        byte[] bytes = type == LuaState.TYPE_STRING ? lua.getBytes() : null;
        countReplyBytes(bytes == null ? 0 : bytes.length);
        if (type == LuaState.TYPE_NUMBER) {
            return new RespValue.Numeric((long) lua.getNumber());
        }
        return type == LuaState.TYPE_BOOLEAN && lua.getBoolean() ? new RespValue.Numeric(1) : new RespValue.Bulk(bytes);
    }

    /** Reads the elements of the table on top, up to the first nil. */
    private <T> List<T> readList(Supplier<T> readElement) {
        var elements = new ArrayList<T>();
        for (lua.pushElement(1); lua.getType() != 0; lua.pushElement(elements.size() + 1)) {
            elements.add(readElement.get());
            lua.popValue();
        }
        lua.popValue();
        return elements;
    }

    private @Nullable String findLine(String fieldName) {
        lua.pushField(fieldName);
        String text = lua.getType() == LuaState.TYPE_STRING ? Arguments.toText(lua.getBytes()) : null;
        lua.popValue();
        countReplyBytes(text == null ? 0 : text.length());
        return text == null ? null : text.replace('\r', ' ').replace('\n', ' ');
    }

    private void countReplyBytes(int byteCount) {
        replyBytes += RespValue.OVERHEAD_BYTES + byteCount;
        if (replyBytes > Limits.MAX_FRAME_BYTES) {
            throw Fields.createMalformed(
                    "a command or the reply of the script exceeds " + Limits.MAX_FRAME_BYTES + " bytes");
        }
    }

    private static byte[] readSandbox() {
        try (InputStream input = Objects.requireNonNull(LuaScript.class.getResourceAsStream("sandbox.lua"))) {
            return input.readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
