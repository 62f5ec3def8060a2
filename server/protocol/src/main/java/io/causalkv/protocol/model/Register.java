package io.causalkv.protocol.model;

import io.causalkv.core.map.LocatorSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * One member's state of a shard's Paxos register.
 *
 * @param promised the member accepts no change under a lower ballot
 * @param decisions the open decisions at the version {@code accepted}, oldest first
 */
public record Register(Ballot promised, RegisterVersion accepted, List<Decision> decisions) {
    public static final Register UNUSED = new Register(Ballot.NONE, RegisterVersion.NONE, List.of());

    public boolean isUsed() {
        return promised.isAbove(Ballot.NONE);
    }

    /** Promises the ballot of {@code change}, and accepts its value if that is newer and applies to this version. */
    public Register applyChange(RegisterChange change) {
        Ballot ballot = change.version().ballot();
        if (!canAccept(change)) {
            return new Register(Ballot.selectHigher(promised, ballot), accepted, decisions);
        }
        Set<Long> removedIds = Set.copyOf(change.removedIds());
        Stream<Decision> retained = change.baseSequence() == RegisterChange.NO_BASE
                ? Stream.empty()
                : decisions.stream().filter(decision -> !removedIds.contains(decision.id()));
        return new Register(
                ballot,
                change.version(),
                Stream.concat(retained, change.addedDecisions().stream()).toList());
    }

    /** Returns the higher promise, with the value that has the higher version. */
    public Register uniteWith(Register other) {
        Register newer = other.accepted.isAbove(accepted) ? other : this;
        return new Register(Ballot.selectHigher(promised, other.promised), newer.accepted, newer.decisions);
    }

    /** Returns the part of the register that a split gives to the shard with {@code locators}. */
    public Register selectDecisions(LocatorSet locators) {
        return new Register(
                promised,
                accepted,
                decisions.stream()
                        .filter(decision -> locators.contains(decision.getLocator()))
                        .toList());
    }

    /** Returns the lowest {@link Decision#readPosition}, or {@link Long#MAX_VALUE} if no decision is open. */
    public long computeReadPosition() {
        return decisions.stream().mapToLong(Decision::readPosition).min().orElse(Long.MAX_VALUE);
    }

    private boolean canAccept(RegisterChange change) {
        Ballot ballot = change.version().ballot();
        return !promised.isAbove(ballot)
                && change.version().isAbove(accepted)
                && (change.baseSequence() == RegisterChange.NO_BASE
                        || accepted.equals(new RegisterVersion(ballot, change.baseSequence())));
    }
}
