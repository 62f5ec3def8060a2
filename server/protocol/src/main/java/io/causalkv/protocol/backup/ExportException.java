package io.causalkv.protocol.backup;

/** One replica cannot serve an {@link ExportRequest}. Another replica, or a later attempt, may. */
public final class ExportException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final boolean isCursorExpired;

    public ExportException(String message, boolean isCursorExpired) {
        super(message);
        this.isCursorExpired = isCursorExpired;
    }

    /** Returns whether the replica can never tell what has changed since the request's cursor. */
    public boolean isCursorExpired() {
        return isCursorExpired;
    }
}
