package io.causalkv.storage;

import java.io.IOException;

/**
 * Reports that data which was once durable is damaged or missing. The node must not use the directory again: it calls
 * {@link NodeStorage#quarantineDirectory} and recovers from its peers.
 */
public final class CorruptStorageException extends IOException {
    private static final long serialVersionUID = 1;

    public CorruptStorageException(String message) {
        super(message);
    }

    public CorruptStorageException(String message, Throwable cause) {
        super(message, cause);
    }
}
