package io.causalkv.protocol.model;

/** Identifies a value of a {@link Register}: the result of the first {@code sequence} changes under {@code ballot}. */
public record RegisterVersion(Ballot ballot, long sequence) {
    public static final RegisterVersion NONE = new RegisterVersion(Ballot.NONE, 0);

    public boolean isAbove(RegisterVersion other) {
        return ballot.equals(other.ballot) ? sequence > other.sequence : ballot.isAbove(other.ballot);
    }

    /** Returns whether this is {@code other}, or a later version under the same ballot. */
    public boolean includes(RegisterVersion other) {
        return ballot.equals(other.ballot) && sequence >= other.sequence;
    }
}
