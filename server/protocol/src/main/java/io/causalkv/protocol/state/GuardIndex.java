package io.causalkv.protocol.state;

import io.causalkv.core.Locator;
import io.causalkv.core.WriteItem;
import io.causalkv.protocol.model.Decision;
import io.causalkv.protocol.model.Guard;
import io.causalkv.protocol.model.Register;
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

    /** {@code extendsClosed} states that the closed guards of {@code previous} begin those of {@code changed}, unless the floor has moved. */
    void followRegister(Register previous, Register changed, boolean extendsClosed) {
        List<Guard> closed = changed.guards().guards();
        int indexedCount = previous.guards().guards().size();
        if (!extendsClosed || changed.guards().floor() != floor) {
            closedByPartition.clear();
            indexedCount = 0;
        }
        closed.subList(indexedCount, closed.size()).forEach(guard -> addGuard(closedByPartition, guard));
        floor = changed.guards().floor();
        openByPartition = changed.decisions().stream()
                .map(Decision::guard)
                .filter(Objects::nonNull)
                .collect(Collectors.groupingBy(Guard::getPartition));
    }

    /** A vote that was staged for the predecessor is logged for this replica. */
    void shareStagedGuards(GuardIndex predecessor) {
        stagedByPartition = predecessor.stagedByPartition;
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
