package io.causalkv.protocol.node;

/** The node must stop, because its disk would overwrite newer writes, or lose its last copies. The message tells the operator what to do. */
public final class ConflictingDiskException extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    public ConflictingDiskException(String message) {
        super(message);
    }
}
