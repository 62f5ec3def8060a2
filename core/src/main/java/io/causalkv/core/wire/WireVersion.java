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
    /** Release 0.1.0. Its decoder rejects unknown error numbers, trailing fields, and maps with sections. */
    V1(1),
    V2(2);

    public static final WireVersion LATEST = V2;

    private final int number;

    WireVersion(int number) {
        this.number = number;
    }

    public int getNumber() {
        return number;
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
                "client has wire version " + number + "; this node serves versions " + V1.number + " to "
                        + LATEST.number);
    }
}
