package io.causalkv.resp;

import io.causalkv.client.model.Failure;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.InvalidInputException;
import io.causalkv.resp.RespValue.ErrorReply;
import java.nio.charset.StandardCharsets;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates error replies of the form {@code CODE (retryable|permanent[, indeterminate]) message}. */
final class RespErrors {
    static final String AUTHENTICATION_REQUIRED = "Authentication required.";
    static final int MAX_QUOTED_BYTES = 128;
    static final ErrorReply COUNT_READ_FAILED = RespValue.ofError(
            "COUNT_UNKNOWN (permanent, indeterminate) the write has taken effect, but the read for its count has failed");
    private static final Logger LOGGER = LoggerFactory.getLogger(RespErrors.class);

    private RespErrors() {}

    static ErrorReply createError(ErrorCode code, String message) {
        return createError(code, message, false);
    }

    static ErrorReply createError(Failure failure) {
        return createError(failure.code(), failure.message(), failure.isIndeterminate());
    }

    /** Reports invalid input. Any other exception is a defect, which is logged and fails only its command. */
    static ErrorReply createError(RuntimeException exception, boolean mayHaveWritten) {
        if (exception instanceof InvalidInputException invalid) {
            return createError(invalid.getCode(), String.valueOf(invalid.getMessage()), mayHaveWritten);
        }
        LOGGER.error("event=resp_command_failed", exception);
        return RespValue.ofError("ERR (permanent, indeterminate) internal error; see the node's log");
    }

    static ErrorReply createError(ErrorCode code, String message, boolean indeterminate) {
        // Redis clients have exception types for the first three prefixes.
        String name = switch (code) {
            case UNAUTHENTICATED -> "NOAUTH";
            case FORBIDDEN -> "NOPERM";
            case INVALID_REQUEST -> "ERR";
            default -> code.name();
        };
        String flags =
                (code.isRetryable() ? "(retryable" : "(permanent") + (indeterminate ? ", indeterminate) " : ") ");
        return new ErrorReply(name + " " + (indeterminate || name.equals(code.name()) ? flags : "") + message, code);
    }

    /** Returns the start of a client's argument, for an error message. */
    static String quoteArgument(byte[] argument) {
        return quoteArgument(argument, MAX_QUOTED_BYTES);
    }

    static String quoteArgument(byte[] argument, int maxBytes) {
        return "'" + new String(argument, 0, Math.min(argument.length, maxBytes), StandardCharsets.UTF_8) + "'";
    }
}
