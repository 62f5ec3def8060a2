package io.causalkv.core.wire;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.InvalidInputException;

/**
 * A version of the client protocol. A client selects one in its hello, and a node serves all of them.
 *
 * <p>A version only adds message types, trailing fields and error numbers. Decoders therefore read every version
 * without knowing which, and only the encoder of replies needs the version of the connection.
 */
public enum WireVersion {
    V2(2),
    /** Adds the revision and the expiry of a version. */
    V3(3),
    /** Adds the time bounds of writes and transactions, the scan modes, and the refusals of feature level 6. */
    V4(4);

    public static final WireVersion LATEST = V4;

    private final int number;

    WireVersion(int number) {
        this.number = number;
    }

    public int getNumber() {
        return number;
    }

    /**
     * Returns {@code code}, or its substitute if a client of this version cannot decode it. After the substitute, a client
     * repeats a write that no attempt has stored with a new version.
     */
    public ErrorCode toKnownCode(ErrorCode code) {
        return switch (code) {
            case DEADLINE_PASSED, WRITE_CONFLICT -> number >= V4.number ? code : ErrorCode.VERSION_EXPIRED;
            default -> code;
        };
    }

    /** Returns the version that a hello names, or throws {@link ErrorCode#UNSUPPORTED_VERSION}. */
    public static WireVersion fromNumber(int number) {
        for (WireVersion version : values()) {
            if (version.number == number) {
                return version;
            }
        }
        throw new InvalidInputException(
                ErrorCode.UNSUPPORTED_VERSION,
                "client has wire version " + number + "; this node serves versions " + V2.number + " to "
                        + LATEST.number + (number < V2.number ? "; upgrade the client library" : ""));
    }
}
