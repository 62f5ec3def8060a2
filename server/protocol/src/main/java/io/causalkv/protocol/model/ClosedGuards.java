package io.causalkv.protocol.model;

import io.causalkv.core.map.LocatorSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The guards of a register's closed decisions, or a change to them.
 *
 * @param floor every write up to this timestamp counts as conflicting. It replaces the guards that can have no later conflict
 */
public record ClosedGuards(long floor, List<Guard> guards) {
    public static final ClosedGuards EMPTY = new ClosedGuards(0, List.of());

    public boolean isEmpty() {
        return floor == 0 && guards.isEmpty();
    }

    public ClosedGuards applyChange(ClosedGuards change) {
        if (change.isEmpty()) {
            return this;
        }
        var united = new ArrayList<>(guards);
        united.addAll(change.guards);
        if (change.floor > floor) {
            united.removeIf(guard -> guard.computeMaxTimestamp() <= change.floor);
        }
        return new ClosedGuards(Math.max(floor, change.floor), Collections.unmodifiableList(united));
    }

    public ClosedGuards selectGuards(LocatorSet locators) {
        return new ClosedGuards(
                floor,
                guards.stream()
                        .filter(guard -> locators.contains(guard.getPartition()))
                        .toList());
    }
}
