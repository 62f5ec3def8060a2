package io.causalkv.control;

import io.causalkv.core.context.NodeSet;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Divides a change of the voters into steps that leave the group able to elect a leader, whenever its members crash.
 *
 * <p>A step adds or removes one voter. A new Ratis leader ends a joint configuration without committing it first, which
 * is safe only if every majority of the old voters overlaps every majority of the new ones.
 *
 * <p>A Ratis member that restarts takes no part in elections if its last configuration entry lacks it, or is a joint
 * one that adds or removes it. So the voters that a step keeps, and that have the entry that ended the previous step,
 * must be a majority both before and after it.
 *
 * @param voters the committed voters
 * @param upToDateVoters those of {@code voters} that run and have the entry that commits them
 */
record VoterSteps(NodeSet voters, NodeSet upToDateVoters) {
    /** Returns the voters after the next safe step towards {@code target}, if there is one. Additions come first. */
    Optional<NodeSet> findNextVoters(NodeSet target) {
        return Stream.concat(
                        target.subtract(voters).stream().mapToObj(id -> voters.uniteWith(NodeSet.of(id))),
                        voters.subtract(target).stream().mapToObj(id -> voters.subtract(NodeSet.of(id))))
                .filter(this::isSafeStep)
                .findFirst();
    }

    private boolean isSafeStep(NodeSet nextVoters) {
        long voterCount = voters.stream().count();
        long keptCount = nextVoters.stream().filter(upToDateVoters::contains).count();
        // A sole voter has no other way to grow. RaftMember lets the second voter take part after a restart.
        return voterCount == 1
                || 2 * keptCount > Math.max(voterCount, nextVoters.stream().count());
    }
}
