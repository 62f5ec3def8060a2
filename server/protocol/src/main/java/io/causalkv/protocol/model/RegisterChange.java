package io.causalkv.protocol.model;

import java.util.List;

/**
 * Takes a {@link Register} to {@code version}.
 *
 * @param baseSequence that of the version, under the same ballot, to which it applies, or {@link #NO_BASE}
 */
public record RegisterChange(
        RegisterVersion version, long baseSequence, List<Decision> addedDecisions, List<Long> removedIds) {
    /** As {@code baseSequence}, states that {@code addedDecisions} is the whole value. */
    public static final long NO_BASE = 0;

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
}
