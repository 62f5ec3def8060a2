package io.causalkv.protocol.message;

/**
 * One proposal of a round, on which each voter reports its writes.
 *
 * @param decisionId the decision that an empty report supports, or {@link #NO_DECISION}, as always below feature level 6
 */
public record VoteRequest(ReadSet reads, long decisionId) {
    public static final long NO_DECISION = 0;

    public boolean hasDecision() {
        return decisionId != NO_DECISION;
    }
}
