package io.causalkv.resp;

import java.util.Arrays;

/** Redis's patterns: {@code *}, {@code ?}, {@code [a-c]}, {@code [^a]} and backslash escapes, over bytes. */
final class Glob {
    private static final int NO_MATCH = -1;

    private Glob() {}

    /** Backtracks only to the last star, so the time is at most the product of the two lengths. */
    static boolean matchesPattern(byte[] pattern, byte[] text) {
        int patternIndex = 0;
        int textIndex = 0;
        int afterStarIndex = NO_MATCH;
        int starTextIndex = 0;
        while (textIndex < text.length || patternIndex < pattern.length) {
            if (patternIndex < pattern.length && pattern[patternIndex] == '*') {
                afterStarIndex = ++patternIndex;
                starTextIndex = textIndex;
                continue;
            }
            patternIndex = patternIndex < pattern.length && textIndex < text.length
                    ? matchElement(pattern, patternIndex, text[textIndex++])
                    : NO_MATCH;
            if (patternIndex == NO_MATCH) {
                if (afterStarIndex == NO_MATCH || starTextIndex == text.length) {
                    return false;
                }
                patternIndex = afterStarIndex;
                textIndex = ++starTextIndex;
            }
        }
        return true;
    }

    /** Returns bytes with which every text that matches {@code pattern} starts. */
    static byte[] findLiteralPrefix(byte[] pattern) {
        int length = 0;
        while (length < pattern.length && "*?[\\".indexOf(pattern[length]) < 0) {
            length++;
        }
        return Arrays.copyOf(pattern, length);
    }

    /** Returns the index after the element at {@code index} if it matches {@code value}. */
    private static int matchElement(byte[] pattern, int index, byte value) {
        if (pattern[index] == '[') {
            return matchClass(pattern, index + 1, value & 0xFF);
        }
        int literalIndex = skipEscape(pattern, index);
        return pattern[index] == '?' || pattern[literalIndex] == value ? literalIndex + 1 : NO_MATCH;
    }

    private static int matchClass(byte[] pattern, int start, int value) {
        boolean negated = start < pattern.length && pattern[start] == '^';
        boolean found = false;
        int index = negated ? start + 1 : start;
        while (index < pattern.length && pattern[index] != ']') {
            index = skipEscape(pattern, index);
            boolean isRange = index + 2 < pattern.length && pattern[index + 1] == '-' && pattern[index + 2] != ']';
            int first = pattern[index] & 0xFF;
            int last = isRange ? pattern[index + 2] & 0xFF : first;
            found |= value >= Math.min(first, last) && value <= Math.max(first, last);
            index += isRange ? 3 : 1;
        }
        return found != negated ? Math.min(index + 1, pattern.length) : NO_MATCH;
    }

    private static int skipEscape(byte[] pattern, int index) {
        return pattern[index] == '\\' && index + 1 < pattern.length ? index + 1 : index;
    }
}
