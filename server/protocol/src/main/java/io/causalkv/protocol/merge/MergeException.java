package io.causalkv.protocol.merge;

/** A merge cannot go on. It has lost nothing, and the message tells the operator what to do. */
public final class MergeException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public MergeException(String message) {
        super(message);
    }
}
