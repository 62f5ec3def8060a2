package io.causalkv.topology;

/** Thrown for a topology, or a change of one, that is invalid or cannot keep the guarantees. */
public final class TopologyException extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    public TopologyException(String message) {
        super(message);
    }
}
