package io.causalkv.protocol.model;

import io.causalkv.core.context.NodeSet;
import java.util.Set;

/** The members that could vote on a decision when it was proposed, of which {@code quorumSize} had to. */
public record VoterSet(NodeSet nodeIds, int quorumSize) {
    public static final VoterSet EMPTY = new VoterSet(NodeSet.EMPTY, 0);
    public static final VoterSet UNATTAINABLE = new VoterSet(NodeSet.EMPTY, 1);

    /** Returns whether the votes of {@code voterIds} suffice. */
    public boolean isMetBy(Set<Integer> voterIds) {
        return voterIds.stream().filter(nodeIds::contains).count() >= quorumSize;
    }
}
