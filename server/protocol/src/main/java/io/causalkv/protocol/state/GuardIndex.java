package io.causalkv.protocol.state;

import io.causalkv.core.Locator;
import io.causalkv.core.WriteItem;
import io.causalkv.protocol.model.Decision;
import io.causalkv.protocol.model.Guard;
import io.causalkv.protocol.model.Register;
import io.causalkv.protocol.model.RegisterChange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The guards that bind one member, by partition: those of its register, and those of the votes that it is logging (C12). */
public final class GuardIndex {
    private final Map<Long, List<Guard>> closedByPartition = new HashMap<>();
    private Map<Long, List<Guard>> openByPartition = Map.of();
    private Map<Long, List<Guard>> stagedByPartition = new HashMap<>();
    private long floor;

    /** Binds the member from its report on, although its register does not have {@code guard} yet. */
    public void addStagedGuard(Guard guard) {
        addGuard(stagedByPartition, guard);
    }

    public void removeStagedGuard(Guard guard) {
        stagedByPartition.computeIfPresent(
                guard.getPartition(), (_, guards) -> guards.remove(guard) && guards.isEmpty() ? null : guards);
    }

    /** Returns false if no write with a timestamp above {@code minTimestamp} can conflict. */
    public boolean mayHaveConflicts(long minTimestamp) {
        return floor > minTimestamp
                || !closedByPartition.isEmpty()
                || !openByPartition.isEmpty()
                || !stagedByPartition.isEmpty();
    }

    /** See {@link Guard#conflictsWith}. */
    public boolean conflictsWith(List<WriteItem> writes) {
        long partition = Locator.toPartition(writes.getFirst().key().getLocator());
        return writes.getFirst().version().timestamp() <= floor
                || hasConflict(closedByPartition.get(partition), writes)
                || hasConflict(openByPartition.get(partition), writes)
                || hasConflict(stagedByPartition.get(partition), writes);
    }

    /** As {@link #conflictsWith}, without the guards of closed decisions. */
    public boolean conflictsWithOpenDecision(List<WriteItem> writes) {
        long partition = Locator.toPartition(writes.getFirst().key().getLocator());
        return hasConflict(openByPartition.get(partition), writes)
                || hasConflict(stagedByPartition.get(partition), writes);
    }

    /** Indexes the guards of {@code register} anew. */
    void indexRegister(Register register) {
        closedByPartition.clear();
        register.guards().guards().forEach(guard -> addGuard(closedByPartition, guard));
        floor = register.guards().floor();
        indexOpenGuards(register);
    }

    /** Follows {@code change}, which has taken the register to the new version of {@code register}. */
    void followChange(RegisterChange change, Register register) {
        if (change.baseSequence() == RegisterChange.NO_BASE || register.guards().floor() != floor) {
            indexRegister(register);
            return;
        }
        change.addedGuards().guards().forEach(guard -> addGuard(closedByPartition, guard));
        if (!openByPartition.isEmpty()
                || change.addedDecisions().stream().anyMatch(decision -> decision.guard() != null)) {
            indexOpenGuards(register);
        }
    }

    /** A vote that was staged for the predecessor is logged for this replica. */
    void shareStagedGuards(GuardIndex predecessor) {
        stagedByPartition = predecessor.stagedByPartition;
    }

    private void indexOpenGuards(Register register) {
        openByPartition = register.decisions().stream()
                .map(Decision::guard)
                .filter(Objects::nonNull)
                .collect(Collectors.groupingBy(Guard::getPartition));
    }

    private static void addGuard(Map<Long, List<Guard>> guardsByPartition, Guard guard) {
        guardsByPartition
                .computeIfAbsent(guard.getPartition(), _ -> new ArrayList<>(1))
                .add(guard);
    }

    private static boolean hasConflict(@Nullable List<Guard> guards, List<WriteItem> writes) {
        return guards != null && guards.stream().anyMatch(guard -> guard.conflictsWith(writes));
    }
}
