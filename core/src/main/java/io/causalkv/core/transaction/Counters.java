package io.causalkv.core.transaction;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** The stored form of a counter: a signed 64-bit integer in decimal ASCII, without a plus sign or leading zeros. */
public final class Counters {
    private static final int MAX_LENGTH = 20;

    /** Bounds both the characters and the exponent of a decimal number, and with them the time of an addition. */
    private static final int MAX_DECIMAL_DIGITS = 400;

    private static final int DECIMAL_SCALE = 17;

    private Counters() {}

    public static byte[] encodeCounter(long counter) {
        return Long.toString(counter).getBytes(StandardCharsets.US_ASCII);
    }

    /** Returns null unless {@code value} is a decimal number, with an optional exponent, within the supported range. */
    public static @Nullable BigDecimal parseDecimal(byte[] value) {
        if (value.length > MAX_DECIMAL_DIGITS) {
            return null;
        }
        try {
            var number = new BigDecimal(new String(value, StandardCharsets.US_ASCII));
            return Math.abs((long) number.scale()) > MAX_DECIMAL_DIGITS ? null : number;
        } catch (NumberFormatException e) {
            return null;
        }
    }

    /** Returns {@code number} without an exponent or trailing zeros, or null if {@link #parseDecimal} would refuse that. */
    static byte @Nullable [] encodeDecimal(BigDecimal number) {
        String text = number.setScale(DECIMAL_SCALE, RoundingMode.HALF_EVEN)
                .stripTrailingZeros()
                .toPlainString();
        return text.length() > MAX_DECIMAL_DIGITS ? null : text.getBytes(StandardCharsets.US_ASCII);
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
