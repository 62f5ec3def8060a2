package io.causalkv.resp;

import io.causalkv.core.transaction.Counters;
import io.causalkv.core.wire.Fields;
import java.nio.charset.StandardCharsets;
import java.util.Locale;

/** Interprets the arguments of commands. */
final class Arguments {
    static final String SYNTAX_ERROR = "syntax error";
    static final String NOT_AN_INTEGER = "value is not an integer or out of range";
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
        return parseInteger(argument, NOT_AN_INTEGER);
    }

    /** Accepts, as Redis does, only the canonical form of a 64-bit integer. */
    static long parseInteger(byte[] argument, String errorMessage) {
        return Counters.parseCounter(argument).orElseThrow(() -> Fields.createMalformed(errorMessage));
    }
}
