package io.causalkv.resp;

import io.causalkv.core.InvalidInputException;
import io.causalkv.core.wire.Fields;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/** Splits a line into arguments, with the quotes and escapes that Redis accepts. */
final class InlineCommand {
    private static final String WHITESPACE = " \t\r\n\f\013";
    private static final String ESCAPE_LETTERS = "nrtba";
    private static final String ESCAPED_CHARACTERS = "\n\r\t\b\007";

    private final String line;
    private final ByteArrayOutputStream argument = new ByteArrayOutputStream();
    private int index;

    private InlineCommand(String line) {
        this.line = line;
    }

    /** Each character of {@code line} is one byte. */
    static List<byte[]> splitLine(String line) {
        return new InlineCommand(line).readArguments();
    }

    private List<byte[]> readArguments() {
        var arguments = new ArrayList<byte[]>();
        for (; index < line.length(); index++) {
            if (!isAtSeparator()) {
                arguments.add(readArgument());
            }
        }
        return arguments;
    }

    private byte[] readArgument() {
        argument.reset();
        while (!isAtSeparator()) {
            char next = readCharacter();
            if (next == '"' || next == '\'') {
                readQuoted(next);
            } else {
                argument.write(next);
            }
        }
        return argument.toByteArray();
    }

    private void readQuoted(char quote) {
        for (char next = readCharacter(); next != quote; next = readCharacter()) {
            boolean isEscape = next == '\\' && (quote == '"' || line.startsWith("'", index));
            argument.write(isEscape ? readEscape() : next);
        }
        if (!isAtSeparator()) {
            throw createUnbalanced();
        }
    }

    private int readEscape() {
        char letter = readCharacter();
        if (letter == 'x'
                && index + 1 < line.length()
                && HexFormat.isHexDigit(line.charAt(index))
                && HexFormat.isHexDigit(line.charAt(index + 1))) {
            index += 2;
            return HexFormat.fromHexDigits(line, index - 2, index);
        }
        int letterIndex = ESCAPE_LETTERS.indexOf(letter);
        return letterIndex < 0 ? letter : ESCAPED_CHARACTERS.charAt(letterIndex);
    }

    private char readCharacter() {
        if (index == line.length()) {
            throw createUnbalanced();
        }
        return line.charAt(index++);
    }

    private boolean isAtSeparator() {
        return index == line.length() || WHITESPACE.indexOf(line.charAt(index)) >= 0;
    }

    private static InvalidInputException createUnbalanced() {
        return Fields.createMalformed("unbalanced quotes in request");
    }
}
