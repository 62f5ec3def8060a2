package io.causalkv.protocol.consensus;

import io.causalkv.protocol.message.VoteRequest;
import io.causalkv.protocol.message.WriteReport;
import io.causalkv.protocol.model.Decision;
import io.causalkv.protocol.state.Replica;

/** The part of the node that evaluates transactions and publishes their decisions. */
public interface TransactionHandler {
    /** Returns whether the node could publish a decision in its stream of {@code replica} now. */
    boolean canCoordinateWrites(Replica replica);

    /** Appends a decision of an earlier leader until it commits or {@code leadership} ends, and calls {@link Leadership#markPublished} after the commit. */
    void publishDecision(Leadership leadership, Decision decision);

    /** From now on the replica has every chosen decision as a committed write, and {@code leadership} takes proposals. */
    void handleLeadershipStarted(Leadership leadership);

    /** This node has stopped leading {@code replica}, or another member is about to lead. A later leader may publish any proposed decision. */
    void handleLeaderChange(Replica replica);

    /** Returns the contents of this node's vote on {@code request}. */
    WriteReport reportWrites(Replica replica, VoteRequest request);
}
