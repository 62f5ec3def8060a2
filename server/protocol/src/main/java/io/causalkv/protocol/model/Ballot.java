package io.causalkv.protocol.model;

/** Identifies one attempt of {@code nodeId} to lead a shard. A higher ballot supersedes a lower one. */
public record Ballot(long position, int nodeId) {
    public static final Ballot NONE = new Ballot(0, 0);

    public static Ballot selectHigher(Ballot first, Ballot second) {
        return second.isAbove(first) ? second : first;
    }

    public boolean isAbove(Ballot other) {
        return position != other.position ? position > other.position : nodeId > other.nodeId;
    }
}
