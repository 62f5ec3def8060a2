package io.causalkv.resp;

import java.util.List;

/** A command that has been received and waits for its turn. */
record Call(String name, Command command, List<byte[]> arguments, long byteCount) {
    static Call createRefused(String error) {
        return new Call("", CommandTable.createRefusal(error), List.of(), 0);
    }

    static Call of(RespParser.Frame frame) {
        if (frame.refusal() != null) {
            return createRefused(frame.refusal());
        }
        String name = CommandTable.toName(frame.arguments().getFirst());
        return new Call(name, CommandTable.findCommand(name, frame.arguments()), frame.arguments(), frame.byteCount());
    }

    /** A skipped command, which has no name, only reports why. */
    boolean needsAuthentication() {
        return switch (name) {
            case "", "AUTH", "HELLO", "QUIT", "RESET" -> false;
            default -> true;
        };
    }
}
