package io.causalkv.core.transaction;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.OptionalLong;

/** The stored form of a counter: a signed 64-bit integer in decimal ASCII, without a plus sign or leading zeros. */
public final class Counters {
    private static final int MAX_LENGTH = 20;

    private Counters() {}

    public static byte[] encodeCounter(long counter) {
        return Long.toString(counter).getBytes(StandardCharsets.US_ASCII);
    }

    /** Returns an empty result if {@code value} is not a counter. */
    public static OptionalLong parseCounter(byte[] value) {
        if (value.length > MAX_LENGTH) {
            return OptionalLong.empty();
        }
        try {
            long counter = Long.parseLong(new String(value, StandardCharsets.US_ASCII));
            return Arrays.equals(encodeCounter(counter), value) ? OptionalLong.of(counter) : OptionalLong.empty();
        } catch (NumberFormatException e) {
            return OptionalLong.empty();
        }
    }
}
