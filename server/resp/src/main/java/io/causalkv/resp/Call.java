package io.causalkv.resp;

import io.causalkv.core.Limits;
import java.util.List;

/**
 * A command with its arguments.
 *
 * @param name in upper case; that of a subcommand has the form {@code CLIENT|ID}
 */
record Call(String name, Command command, List<byte[]> arguments) {
    /** An estimate of the memory for one argument, beyond its bytes. */
    static final int ARGUMENT_OVERHEAD_BYTES = 24;

    /** A command with more arguments is {@link #isLarge large}. */
    static final int MAX_SMALL_ARGUMENT_COUNT = 64;

    static Call createRefused(RespValue.ErrorReply error) {
        return new Call("", new Command.Refused(error), List.of());
    }

    static Call of(RespParser.Frame frame) {
        if (frame.refusal() == null) {
            return CommandTable.createCall(frame.arguments());
        }
        // The name of a skipped SESSION IMPORT or MULTI decides what happens to the commands behind it.
        String name = frame.arguments().isEmpty() ? "" : CommandTable.createCall(frame.arguments()).name;
        return new Call(name, new Command.Refused(frame.refusal()), List.of());
    }

    /** Returns whether the command must not delay the small ones of other connections. */
    boolean isLarge() {
        return arguments.size() > MAX_SMALL_ARGUMENT_COUNT;
    }

    long getByteCount() {
        long byteCount = 0;
        for (byte[] argument : arguments) {
            byteCount += argument.length + ARGUMENT_OVERHEAD_BYTES;
        }
        return byteCount;
    }

    /** Returns the bytes of the copies of a hash's key, of which the key of each field has one. */
    long countCopiedKeyBytes() {
        long fieldCount = switch (name) {
            case "HDEL", "HMGET" -> arguments.size() - 2;
            case "HSET", "HMSET" -> (arguments.size() - 2) / 2;
            default -> 0;
        };
        return fieldCount <= 1 ? 0 : fieldCount * Math.min(arguments.get(1).length, Limits.MAX_KEY_BYTES);
    }

    /** A refused command only reports why. */
    boolean needsAuthentication() {
        return switch (name) {
            case "AUTH", "HELLO", "QUIT", "RESET" -> false;
            default -> !(command instanceof Command.Refused);
        };
    }
}
