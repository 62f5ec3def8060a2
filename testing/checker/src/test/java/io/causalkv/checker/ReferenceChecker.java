package io.causalkv.checker;

import io.causalkv.checker.Operation.Item;
import io.causalkv.checker.history.Outcome;
import io.causalkv.checker.history.RowType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The rules of docs/history-format.md, applied literally to the transitive closure of causality. */
final class ReferenceChecker {
    private final List<Operation> operations;
    private final List<BitSet> pasts = new ArrayList<>();

    ReferenceChecker(List<Operation> operations) {
        this.operations = operations;
        List<int[]> parents = IntStream.range(0, operations.size())
                .mapToObj(this::findParents)
                .toList();
        operations.forEach(_ -> pasts.add(new BitSet()));
        for (boolean hasChanged = true; hasChanged; ) {
            hasChanged = false;
            for (int index = 0; index < operations.size(); index++) {
                BitSet past = pasts.get(index);
                int oldSize = past.cardinality();
                for (int parent : parents.get(index)) {
                    past.set(parent);
                    past.or(pasts.get(parent));
                }
                hasChanged |= past.cardinality() != oldSize;
            }
        }
    }

    boolean hasCycle() {
        return findAll(index -> pasts.get(index).get(index)).findAny().isPresent();
    }

    long countStaleReads() {
        return findAll(index -> getType(index).isRead() && getType(index) != RowType.READ_REFUSED)
                .mapToLong(index -> operations.get(index).items().stream()
                        .filter(read -> isStale(index, read))
                        .count())
                .sum();
    }

    long countMisorderedWrites() {
        return findAll(this::isPossibleWrite)
                .filter(index -> findAll(other -> mustPrecede(other, index))
                        .anyMatch(other ->
                                getItem(other).timestamp() >= getItem(index).timestamp()))
                .count();
    }

    /** Returns whether {@code read} would be stale as a result of the operation at {@code index}. */
    boolean isStale(int index, Item read) {
        int[] deletes = findBegunDeletes(index, read.key());
        return findAll(other -> getType(other) == RowType.PRELOAD
                        || (pasts.get(index).get(other) && getType(other).isWrite()))
                .boxed()
                .flatMap(other -> operations.get(other).items().stream())
                .filter(write -> write.key() == read.key())
                .anyMatch(write -> read.type() == RowType.READ_ABSENT
                        ? IntStream.of(deletes).allMatch(delete -> write.isNewerThan(getItem(delete)))
                        : write.isNewerThan(read));
    }

    private boolean mustPrecede(int other, int index) {
        boolean isEarlierInSession = other < index
                && operations.get(other).session() == operations.get(index).session();
        return isPossibleWrite(other) && (pasts.get(index).get(other) || isEarlierInSession);
    }

    private int[] findParents(int index) {
        Operation operation = operations.get(index);
        IntStream predecessors = findAll(other -> other < index
                && operations.get(other).session() == operation.session()
                && getType(other) != RowType.PRELOAD
                && operations.get(other).outcome() == Outcome.OK);
        IntStream sources =
                IntStream.range(0, operation.items().size()).flatMap(itemIndex -> findSources(index, itemIndex));
        return IntStream.concat(predecessors, sources).toArray();
    }

    private IntStream findSources(int index, int itemIndex) {
        Item item = operations.get(index).items().get(itemIndex);
        return switch (item.type()) {
            case READ_VALUE, READ_TOMBSTONE ->
                findAll(other -> isPossibleWrite(other)
                        && operations.get(other).items().stream().anyMatch(item::hasSameVersion));
            case IMPORT ->
                findAll(other ->
                        getType(other) == RowType.EXPORT && getItem(other).id() == item.id());
            case READ_ABSENT -> inferDelete(index, itemIndex, item.key());
            default -> IntStream.empty();
        };
    }

    private IntStream inferDelete(int index, int itemIndex, int key) {
        Operation read = operations.get(index);
        Stream<Item> earlierItems = findAll(other -> getType(other) == RowType.PRELOAD
                        || (other < index
                                && operations.get(other).session() == read.session()
                                && operations.get(other).outcome() == Outcome.OK))
                .boxed()
                .flatMap(other -> operations.get(other).items().stream());
        Item known = Stream.concat(earlierItems, read.items().stream().limit(itemIndex))
                .filter(item -> item.type().hasKey() && item.type() != RowType.READ_ABSENT && item.key() == key)
                .reduce((first, second) -> second.isNewerThan(first) ? second : first)
                .orElse(null);
        if (known == null || !known.type().hasValue()) {
            return IntStream.empty();
        }
        int[] begunDeletes = findBegunDeletes(index, key);
        int[] candidates = findDeletes(key)
                .filter(delete -> getItem(delete).isNewerThan(known)
                        && IntStream.of(begunDeletes)
                                .anyMatch(begun -> !getItem(delete).isNewerThan(getItem(begun))))
                .toArray();
        return IntStream.of(begunDeletes)
                .filter(oldest -> getItem(oldest).isNewerThan(known)
                        && IntStream.of(candidates)
                                .allMatch(other -> other == oldest || isLaterInSession(other, oldest)));
    }

    private boolean isLaterInSession(int write, int earlier) {
        return operations.get(earlier).outcome() == Outcome.OK
                && operations.get(earlier).session() == operations.get(write).session()
                && getItem(write).isNewerThan(getItem(earlier));
    }

    private int[] findBegunDeletes(int index, int key) {
        return findDeletes(key)
                .filter(other -> operations.get(other).startMicros()
                        <= operations.get(index).endMicros())
                .toArray();
    }

    private IntStream findDeletes(int key) {
        return findAll(other -> isPossibleWrite(other)
                && operations.get(other).items().stream()
                        .anyMatch(item -> item.type() == RowType.DELETE && item.key() == key));
    }

    private boolean isPossibleWrite(int index) {
        return getType(index).isWrite() && operations.get(index).outcome() != Outcome.REJECTED;
    }

    private IntStream findAll(IntPredicate predicate) {
        return IntStream.range(0, operations.size()).filter(predicate);
    }

    private Item getItem(int index) {
        return operations.get(index).getItem();
    }

    private RowType getType(int index) {
        return getItem(index).type();
    }
}
