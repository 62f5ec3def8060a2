package io.causalkv.protocol.model;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Takes a {@link Register} to {@code version}.
 *
 * @param baseSequence that of the version, under the same ballot, to which it applies, or {@link #NO_BASE}
 * @param statusesById what the member has learned of decisions under the ballot. It is only logged, from feature level 6
 */
public record RegisterChange(
        RegisterVersion version,
        long baseSequence,
        List<Decision> addedDecisions,
        List<Long> removedIds,
        ClosedGuards addedGuards,
        Map<Long, Decision.Status> statusesById) {
    /** As {@code baseSequence}, states that {@code addedDecisions} and {@code addedGuards} are the whole value. */
    public static final long NO_BASE = 0;

    public RegisterChange(
            RegisterVersion version, long baseSequence, List<Decision> addedDecisions, List<Long> removedIds) {
        this(version, baseSequence, addedDecisions, removedIds, ClosedGuards.EMPTY, Map.of());
    }

    public static RegisterChange createWhole(RegisterVersion version, List<Decision> decisions) {
        return new RegisterChange(version, NO_BASE, decisions, List.of());
    }

    /** Returns a change that has no effect on any value. {@code version} must have a positive sequence. */
    public static RegisterChange createEmpty(RegisterVersion version) {
        return new RegisterChange(version, version.sequence(), List.of(), List.of());
    }

    /** Returns a change that only promises {@code ballot}. */
    public static RegisterChange createPromise(Ballot ballot) {
        return createEmpty(new RegisterVersion(ballot, 1));
    }

    /** Returns this change, which also raises the decisions with {@code decisionIds} to {@code status}. */
    public RegisterChange withStatus(List<Long> decisionIds, Decision.Status status) {
        var statuses = new LinkedHashMap<>(statusesById);
        decisionIds.forEach(id -> statuses.put(id, status));
        return new RegisterChange(version, baseSequence, addedDecisions, removedIds, addedGuards, statuses);
    }

    public RegisterChange withGuards(ClosedGuards guards) {
        return new RegisterChange(version, baseSequence, addedDecisions, removedIds, guards, statusesById);
    }
}
