package io.causalkv.audit.transaction;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * The model of a partition. Each append counts itself, so a state names its index in the serial order, and the checker
 * needs no search. A state is the values of {@link #FIELDS}, where 0 is an absent item.
 */
final class Ledger {
    static final String COUNT = "count";
    static final String HEAD = "head";
    static final String SUM = "sum";
    static final String ENTRY_PREFIX = "entry-";
    static final List<String> FIELDS = List.of(COUNT, HEAD, SUM, "slot-0", "slot-1", "slot-2", "slot-3");
    static final List<Long> EMPTY_STATE = FIELDS.stream().map(_ -> 0L).toList();

    private static final int FIRST_SLOT_INDEX = 3;
    private static final int SLOT_COUNT = 4;

    private Ledger() {}

    static long getCount(List<Long> state) {
        return state.get(0);
    }

    static long getHead(List<Long> state) {
        return state.get(1);
    }

    static long getSum(List<Long> state) {
        return state.get(2);
    }

    static List<Action> createReads() {
        return FIELDS.stream()
                .map(field -> new Action(Action.Type.GET, field, 0))
                .toList();
    }

    /** Returns a transaction that reads the state, and then appends {@code id}. */
    static List<Action> createAppend(long id) {
        List<Action> actions = new ArrayList<>(createReads());
        actions.add(new Action(Action.Type.ADD, COUNT, 1));
        actions.add(new Action(Action.Type.PUT, HEAD, id));
        actions.add(new Action(Action.Type.ADD, SUM, id));
        actions.add(new Action(Action.Type.PUT, ENTRY_PREFIX + id, id));
        actions.add(new Action(
                computeSlotValue(id) == 0 ? Action.Type.DELETE : Action.Type.PUT,
                FIELDS.get(computeSlotIndex(id)),
                id));
        return actions;
    }

    /** Returns the state after the append of {@code id} to {@code state}. */
    static List<Long> applyAppend(List<Long> state, long id) {
        List<Long> next = new ArrayList<>(state);
        next.set(0, getCount(state) + 1);
        next.set(1, id);
        next.set(2, getSum(state) + id);
        next.set(computeSlotIndex(id), computeSlotValue(id));
        return next;
    }

    /** Returns the state in {@code items}, followed by the count and the sum of its entries. */
    static List<Long> summarizeItems(Map<String, Long> items) {
        List<Long> values = new ArrayList<>();
        FIELDS.forEach(field -> values.add(items.getOrDefault(field, 0L)));
        var entries = items.entrySet().stream()
                .filter(item -> item.getKey().startsWith(ENTRY_PREFIX))
                .mapToLong(Map.Entry::getValue)
                .summaryStatistics();
        values.addAll(List.of(entries.getCount(), entries.getSum()));
        return values;
    }

    private static int computeSlotIndex(long id) {
        return FIRST_SLOT_INDEX + (int) (id % SLOT_COUNT);
    }

    private static long computeSlotValue(long id) {
        return id % 3 == 0 ? 0 : id;
    }
}
