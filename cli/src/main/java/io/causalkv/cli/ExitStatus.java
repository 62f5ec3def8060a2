package io.causalkv.cli;

import io.causalkv.core.ErrorCode;

/** The exit statuses of all commands. */
public final class ExitStatus {
    public static final int SUCCESS = 0;
    /** A check or a request failed. */
    public static final int FAILURE = 1;
    /** The arguments or an input file are invalid. */
    public static final int BAD_INPUT = 2;

    private ExitStatus() {}

    /** Returns {@link #BAD_INPUT} if {@code code} rejects an argument, a cursor or the token file, and otherwise {@link #FAILURE}. */
    static int convertErrorCode(ErrorCode code) {
        return switch (code) {
            case KEY_TOO_LARGE,
                    VALUE_TOO_LARGE,
                    FRAME_TOO_LARGE,
                    BATCH_TOO_LARGE,
                    INVALID_REQUEST,
                    UNKNOWN_HOME,
                    UNKNOWN_KEYSPACE,
                    TOKEN_INVALID,
                    FOREIGN_CLUSTER,
                    TOKEN_FROM_FUTURE,
                    FEATURE_NOT_ENABLED,
                    FEED_EXPIRED,
                    UNSUPPORTED_VERSION -> BAD_INPUT;
            default -> FAILURE;
        };
    }
}
