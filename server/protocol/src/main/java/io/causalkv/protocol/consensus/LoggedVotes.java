package io.causalkv.protocol.consensus;

import io.causalkv.protocol.model.Ballot;
import io.causalkv.protocol.model.Decision;
import io.causalkv.protocol.model.Register;
import java.util.HashMap;
import java.util.Map;

/** C2: tells from the registers of some members which decisions of one ballot its leader, their proposer, may have published. */
final class LoggedVotes {
    private final int proposerId;
    private final Map<Integer, Map<Long, Decision.Status>> statusesByMemberId = new HashMap<>();

    /** The proposer must be unable to count any vote that the members of {@code registersByMemberId} cast later. */
    LoggedVotes(Ballot ballot, Map<Integer, Register> registersByMemberId) {
        proposerId = ballot.nodeId();
        registersByMemberId.forEach(
                (memberId, register) -> statusesByMemberId.put(memberId, register.collectStatuses(ballot)));
    }

    /**
     * Returns true if {@code decision} may be published, and false if it may have missed an acknowledged write. One excludes the other
     * if at most the proposer has not answered, because a quorum includes a copy of every such write.
     */
    boolean isValid(Decision decision) {
        if (decision.isValidated()
                || statusesByMemberId.keySet().stream()
                        .anyMatch(id -> findStatus(id, decision) == Decision.Status.VALIDATED)) {
            return true;
        }
        // The proposer logs the validation before it publishes. Without its answer, any other missing vote may be
        // clean.
        boolean countsMissingVotes = !statusesByMemberId.containsKey(proposerId);
        long cleanVoteCount = decision.voters().nodeIds().stream()
                .filter(id -> id == proposerId
                        || (statusesByMemberId.containsKey(id)
                                ? findStatus(id, decision) == Decision.Status.CLEAN
                                : countsMissingVotes))
                .count();
        return cleanVoteCount >= decision.voters().quorumSize();
    }

    private Decision.Status findStatus(int memberId, Decision decision) {
        return statusesByMemberId
                .getOrDefault(memberId, Map.of())
                .getOrDefault(decision.id(), Decision.Status.PROPOSED);
    }
}
