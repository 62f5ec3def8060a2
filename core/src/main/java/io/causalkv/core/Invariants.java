package io.causalkv.core;

import java.util.Locale;

/**
 * Checks of the program's own assumptions. They run in production, and a node that fails one stops, because its state
 * can no longer be trusted. They are never used for input from a client or a file.
 *
 * <p>A message is a format string that names each value, such as {@code "decidedThrough=%d exceeds received=%d"}. The
 * overloads take primitives, so a check that passes allocates nothing.
 */
public final class Invariants {
    private Invariants() {}

    public static void checkInvariant(boolean condition, String message) {
        if (!condition) {
            throw new ViolationError(message);
        }
    }

    public static void checkInvariant(boolean condition, String format, long first, long second) {
        if (!condition) {
            throw createViolation(format, first, second);
        }
    }

    public static void checkInvariant(boolean condition, String format, long first, long second, long third) {
        if (!condition) {
            throw createViolation(format, first, second, third);
        }
    }

    /** Returns the error for the caller to throw, where the message has values other than two or three numbers. */
    @SuppressWarnings("AnnotateFormatMethod")
    public static ViolationError createViolation(String format, Object... values) {
        return new ViolationError(String.format(Locale.ROOT, format, values));
    }

    /** An {@link Error}, so that no handler of malformed input or of a failed request catches it. */
    public static final class ViolationError extends Error {
        private static final long serialVersionUID = 1;

        private ViolationError(String message) {
            super("invariant violated: " + message);
        }
    }
}
