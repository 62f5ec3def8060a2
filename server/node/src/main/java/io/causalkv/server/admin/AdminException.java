package io.causalkv.server.admin;

import io.causalkv.client.model.CausalKvException;
import io.causalkv.core.ErrorCode;
import java.io.IOException;

/** A failed administrative request. */
public final class AdminException extends IOException {
    private static final long serialVersionUID = 1;

    private final ErrorCode code;

    AdminException(CausalKvException cause) {
        super(cause.getMessage(), cause);
        code = cause.getCode();
    }

    public ErrorCode getCode() {
        return code;
    }
}
