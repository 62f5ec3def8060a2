package io.causalkv.resp;

import io.causalkv.core.wire.Fields;
import java.nio.charset.StandardCharsets;
import java.util.Locale;

/** Interprets the arguments of commands. */
final class Arguments {
    static final String SYNTAX_ERROR = "syntax error";
    private static final int MAX_NAME_BYTES = 32;

    private Arguments() {}

    /** Returns a command, subcommand or option name in upper case. */
    static String toName(byte[] argument) {
        return new String(argument, 0, Math.min(argument.length, MAX_NAME_BYTES), StandardCharsets.ISO_8859_1)
                .toUpperCase(Locale.ROOT);
    }

    static String toText(byte[] argument) {
        return new String(argument, StandardCharsets.UTF_8);
    }

    static long parseInteger(byte[] argument) {
        return parseInteger(argument, "value is not an integer or out of range");
    }

    /** Accepts, as Redis does, only the canonical form of a 64-bit integer. */
    static long parseInteger(byte[] argument, String errorMessage) {
        String digits = toName(argument);
        long value;
        try {
            value = Long.parseLong(digits);
        } catch (NumberFormatException e) {
            throw Fields.createMalformed(errorMessage);
        }
        if (!Long.toString(value).equals(digits)) {
            throw Fields.createMalformed(errorMessage);
        }
        return value;
    }
}
