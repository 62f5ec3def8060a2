package io.causalkv.resp;

import io.causalkv.client.model.Failure;
import io.causalkv.core.ErrorCode;
import java.nio.charset.StandardCharsets;

/** Formats error replies as {@code CODE (retryable|permanent[, indeterminate]) message}. */
final class RespErrors {
    static final String NO_AUTHENTICATION = "NOAUTH Authentication required.";
    private static final int MAX_QUOTED_BYTES = 64;

    private RespErrors() {}

    static String formatError(ErrorCode code, String message) {
        return formatError(new Failure(code, message));
    }

    static String formatError(Failure failure) {
        // Redis clients have exception types for these prefixes.
        return switch (failure.code()) {
            case UNAUTHENTICATED -> "NOAUTH " + failure.message();
            case FORBIDDEN -> "NOPERM " + failure.message();
            case INVALID_REQUEST -> "ERR " + failure.message();
            default ->
                "%s (%s%s) %s"
                        .formatted(
                                failure.code(),
                                failure.code().isRetryable() ? "retryable" : "permanent",
                                failure.isIndeterminate() ? ", indeterminate" : "",
                                failure.message());
        };
    }

    /** Returns the start of a client's argument, for an error message. */
    static String quoteArgument(byte[] argument) {
        return "'" + new String(argument, 0, Math.min(argument.length, MAX_QUOTED_BYTES), StandardCharsets.UTF_8) + "'";
    }
}
