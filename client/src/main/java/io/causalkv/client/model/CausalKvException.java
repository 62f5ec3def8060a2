package io.causalkv.client.model;

import io.causalkv.core.ErrorCode;

/** A failed operation. For a write, {@link #isIndeterminate()} tells whether it may still appear. */
public final class CausalKvException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final ErrorCode code;
    private final boolean indeterminate;

    public CausalKvException(Failure failure) {
        super(failure.code() + ": " + failure.message()
                + (failure.isIndeterminate() ? " (the write may still appear)" : ""));
        code = failure.code();
        indeterminate = failure.isIndeterminate();
    }

    /** Returns the cause, whose name and number are stable across releases. */
    public ErrorCode getCode() {
        return code;
    }

    /** Returns whether the same operation can succeed later. */
    public boolean isRetryable() {
        return code.isRetryable();
    }

    /**
     * Returns true for a write that may still appear, and false for a read or for a write that never will. A later
     * write of the same session to the same key always supersedes an indeterminate one, unless that is a transaction.
     */
    public boolean isIndeterminate() {
        return indeterminate;
    }
}
