package io.causalkv.protocol.backup;

/** One replica cannot serve an {@link ExportRequest}. */
public final class ExportException extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** What can still succeed. */
    public enum Kind {
        /** Another replica, or a later attempt. */
        UNAVAILABLE,
        /** A cut whose request arrives longer before its position. */
        LATE,
        /** Another replica, if it has kept the deletes since the cursor. */
        PURGED,
        /** Only new scans of the shard. */
        RESET
    }

    private final Kind kind;

    public ExportException(String message, Kind kind) {
        super(message);
        this.kind = kind;
    }

    public Kind getKind() {
        return kind;
    }
}
