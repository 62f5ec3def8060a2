package io.causalkv.protocol.model;

import io.causalkv.core.context.NodeSet;

/** The members that could vote on a decision when it was proposed, of which {@code quorumSize} had to. */
public record VoterSet(NodeSet nodeIds, int quorumSize) {
    public static final VoterSet EMPTY = new VoterSet(NodeSet.EMPTY, 0);
}
