package io.causalkv.protocol.message;

import io.causalkv.protocol.model.Guard;
import org.jspecify.annotations.Nullable;

/**
 * One proposal of a round, on which each voter reports its writes.
 *
 * @param decisionId the decision that an empty report supports, or {@link #NO_DECISION}, as always below feature level 6
 * @param guard that of the decision. The reports include the writes that conflict with it
 */
public record VoteRequest(
        ReadSet reads, long decisionId, @Nullable Guard guard) {
    public static final long NO_DECISION = 0;

    public VoteRequest(ReadSet reads) {
        this(reads, NO_DECISION, null);
    }

    public boolean hasDecision() {
        return decisionId != NO_DECISION;
    }
}
