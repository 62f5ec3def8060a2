package io.causalkv.protocol.model;

import io.causalkv.core.Versioned;
import io.causalkv.core.context.Context;
import io.causalkv.core.map.LocatorSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One member's state of a shard's Paxos register.
 *
 * @param promised the member accepts no change under a lower ballot
 * @param decisions the open decisions at the version {@code accepted}, in the order of their ids
 * @param guards the other part of that value, from feature level 6
 */
public record Register(Ballot promised, RegisterVersion accepted, List<Decision> decisions, ClosedGuards guards) {
    public static final Register UNUSED = new Register(Ballot.NONE, RegisterVersion.NONE, List.of());

    public Register(Ballot promised, RegisterVersion accepted, List<Decision> decisions) {
        this(promised, accepted, decisions, ClosedGuards.EMPTY);
    }

    public boolean isUsed() {
        return promised.isAbove(Ballot.NONE);
    }

    /** Promises the ballot of {@code change}, accepts its value if that is newer and applies to this version, and records its statuses. */
    public Register applyChange(RegisterChange change) {
        Ballot ballot = change.version().ballot();
        Register changed = canAccept(change)
                ? acceptValue(change)
                : new Register(Ballot.selectHigher(promised, ballot), accepted, decisions, guards);
        return changed.accepted.ballot().equals(ballot) ? changed.raiseStatuses(change.statusesById()) : changed;
    }

    /** Returns the higher promise, with the value that has the higher version, and the higher status of each of its decisions. */
    public Register uniteWith(Register other) {
        boolean isOtherNewer = other.accepted.isAbove(accepted);
        Register newer = isOtherNewer ? other : this;
        return new Register(
                        Ballot.selectHigher(promised, other.promised), newer.accepted, newer.decisions, newer.guards)
                .raiseStatuses((isOtherNewer ? this : other).collectStatuses(newer.accepted.ballot()));
    }

    /** Returns the statuses of the decisions by id, or none if the value was not accepted under {@code ballot}. */
    public Map<Long, Decision.Status> collectStatuses(Ballot ballot) {
        return accepted.ballot().equals(ballot)
                ? decisions.stream().collect(Collectors.toMap(Decision::id, Decision::status))
                : Map.of();
    }

    public boolean hasStatus(long decisionId, Decision.Status status) {
        int index = findIndex(decisionId);
        return index >= 0 && decisions.get(index).status() == status;
    }

    public Register mapDecisions(UnaryOperator<Decision> mapper) {
        return new Register(promised, accepted, decisions.stream().map(mapper).toList(), guards);
    }

    /** Returns the part of the register that a split gives to the shard with {@code locators}. */
    public Register selectDecisions(LocatorSet locators) {
        return new Register(
                promised,
                accepted,
                decisions.stream()
                        .filter(decision -> locators.contains(decision.getLocator()))
                        .toList(),
                guards.selectGuards(locators));
    }

    /** Returns the lowest {@link Decision#readPosition}, or {@link Long#MAX_VALUE} if no decision is open. */
    public long computeReadPosition() {
        return decisions.stream().mapToLong(Decision::readPosition).min().orElse(Long.MAX_VALUE);
    }

    /** Returns the lowest {@link Decision#extendedExpiry}. */
    public long computeExtendedExpiry() {
        return decisions.stream().mapToLong(Decision::extendedExpiry).min().orElse(Versioned.NO_EXPIRY);
    }

    private Register acceptValue(RegisterChange change) {
        Ballot ballot = change.version().ballot();
        if (change.baseSequence() == RegisterChange.NO_BASE) {
            return new Register(ballot, change.version(), change.addedDecisions(), change.addedGuards())
                    .raiseStatuses(collectStatuses(ballot));
        }
        Set<Long> removedIds = Set.copyOf(change.removedIds());
        Stream<Decision> retained = decisions.stream().filter(decision -> !removedIds.contains(decision.id()));
        return new Register(
                ballot,
                change.version(),
                Stream.concat(retained, change.addedDecisions().stream()).toList(),
                guards.applyChange(change.addedGuards()));
    }

    private Register raiseStatuses(Map<Long, Decision.Status> statusesById) {
        if (statusesById.isEmpty()) {
            return this;
        }
        var raised = new ArrayList<>(decisions);
        statusesById.forEach((id, status) -> {
            int index = findIndex(id);
            if (index >= 0 && status.compareTo(raised.get(index).status()) > 0) {
                raised.set(index, raised.get(index).withStatus(status));
            }
        });
        return new Register(promised, accepted, Collections.unmodifiableList(raised), guards);
    }

    /** Returns a negative number if no decision has {@code decisionId}. */
    private int findIndex(long decisionId) {
        return Collections.binarySearch(
                decisions,
                new Decision(decisionId, 0, List.of(), Context.EMPTY),
                Comparator.comparingLong(Decision::id));
    }

    private boolean canAccept(RegisterChange change) {
        Ballot ballot = change.version().ballot();
        return !promised.isAbove(ballot)
                && change.version().isAbove(accepted)
                && (change.baseSequence() == RegisterChange.NO_BASE
                        || accepted.equals(new RegisterVersion(ballot, change.baseSequence())));
    }
}
