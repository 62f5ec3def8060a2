package io.causalkv.simulator.support;

import io.causalkv.core.Version;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A few concurrent writes and transactions on the fields of one partition, as their clients saw them. It uses no version of a result.
 *
 * <p>The history is valid if some of the indeterminate operations can be left out, and each pair of the others can be given one order for
 * all fields that they share, such that each transaction has read its predecessor and the last operation has left the final value.
 */
public final class RaceHistory {
    /** The value of a field that is absent. */
    public static final String ABSENT = "-";

    /** What a client knows. */
    public enum Outcome {
        ACKNOWLEDGED,
        REJECTED,
        INDETERMINATE
    }

    /** A plain write, or a transaction if {@link #version} is null. */
    public static final class Operation {
        private final @Nullable Version version;
        private final Map<Integer, String> valuesByField;
        private boolean deletesPartition;
        private Outcome outcome = Outcome.INDETERMINATE;
        private Map<Integer, String> readValuesByField = Map.of();
        /** The operations that a transaction must follow: those acknowledged before it began, and its session's failed write. */
        private final List<Operation> predecessors = new ArrayList<>();

        private Operation(@Nullable Version version, Map<Integer, String> valuesByField) {
            this.version = version;
            this.valuesByField = valuesByField;
        }

        public void finishOperation(Outcome result, Map<Integer, String> readValues) {
            outcome = result;
            readValuesByField = readValues;
        }

        @Override
        public String toString() {
            return "%s %s writes %s and reads %s"
                    .formatted(outcome, version == null ? "transaction" : version, valuesByField, readValuesByField);
        }
    }

    private record Pair(Operation first, Operation second) {
        Pair reversePair() {
            return new Pair(/* first= */ second, /* second= */ first);
        }
    }

    private record Observation(int field, String value) {}

    private final List<Operation> operations = new ArrayList<>();
    private final Set<Observation> observations = new HashSet<>();

    public Operation addWrite(Version version, Map<Integer, String> valuesByField) {
        operations.add(new Operation(version, valuesByField));
        return operations.getLast();
    }

    /** Call it when the transaction begins. */
    public Operation addTransaction(
            Map<Integer, String> valuesByField, boolean deletesPartition, @Nullable Operation failedWrite) {
        var transaction = new Operation(null, valuesByField);
        transaction.deletesPartition = deletesPartition;
        operations.stream()
                .filter(other -> other.outcome == Outcome.ACKNOWLEDGED || other.equals(failedWrite))
                .forEach(transaction.predecessors::add);
        operations.add(transaction);
        return transaction;
    }

    /** Records the result of a get. */
    public void addObservation(int field, String value) {
        if (!value.equals(ABSENT)) {
            observations.add(new Observation(field, value));
        }
    }

    public boolean hasIndeterminateWrite() {
        return operations.stream()
                .anyMatch(operation -> operation.version != null && operation.outcome == Outcome.INDETERMINATE);
    }

    /** {@code finalValues} has one for each field. */
    public boolean isValid(List<String> finalValues) {
        return searchSubsets(0, List.of(), finalValues);
    }

    @Override
    public String toString() {
        return operations + " with the gets " + observations;
    }

    private boolean searchSubsets(int index, List<Operation> included, List<String> finalValues) {
        if (index == operations.size()) {
            return observations.stream()
                            .allMatch(seen -> included.stream()
                                    .anyMatch(operation -> seen.value.equals(operation.valuesByField.get(seen.field))))
                    && searchOrders(included, finalValues);
        }
        Operation operation = operations.get(index);
        var extended = new ArrayList<>(included);
        extended.add(operation);
        return (operation.outcome != Outcome.ACKNOWLEDGED && searchSubsets(index + 1, included, finalValues))
                || (operation.outcome != Outcome.REJECTED && searchSubsets(index + 1, extended, finalValues));
    }

    private boolean searchOrders(List<Operation> included, List<String> finalValues) {
        var fixedPairs = new HashSet<Pair>();
        var freePairs = new ArrayList<Pair>();
        for (int index = 0; index < included.size(); index++) {
            Operation later = included.get(index);
            for (Operation earlier : included.subList(0, index)) {
                if (earlier.version != null && later.version != null) {
                    fixedPairs.add(
                            later.version.isNewerThan(earlier.version)
                                    ? new Pair(earlier, later)
                                    : new Pair(later, earlier));
                } else {
                    (later.predecessors.contains(earlier) ? fixedPairs : freePairs).add(new Pair(earlier, later));
                }
            }
        }
        for (int choices = 0; choices < 1 << freePairs.size(); choices++) {
            var order = new HashSet<>(fixedPairs);
            for (int index = 0; index < freePairs.size(); index++) {
                Pair pair = freePairs.get(index);
                order.add((choices >> index & 1) == 0 ? pair : pair.reversePair());
            }
            int field = 0;
            while (field < finalValues.size() && explainsField(included, order, field, finalValues.get(field))) {
                field++;
            }
            if (field == finalValues.size()) {
                return true;
            }
        }
        return false;
    }

    private boolean explainsField(List<Operation> included, Set<Pair> order, int field, String finalValue) {
        List<Operation> writers = included.stream()
                .filter(operation -> operation.valuesByField.containsKey(field))
                .toList();
        return explainsWriters(writers, order, field, finalValue);
    }

    /** The deletion of a partition does not write a field that another operation has deleted. */
    private boolean explainsWriters(List<Operation> writers, Set<Pair> order, int field, String finalValue) {
        List<Operation> deleters = writers.stream()
                .filter(operation -> ABSENT.equals(operation.valuesByField.get(field)))
                .toList();
        return explainsSequence(writers, order, field, finalValue)
                || (deleters.size() > 1
                        && deleters.stream()
                                .filter(deleter -> deleter.deletesPartition
                                        && deleter.readValuesByField
                                                .getOrDefault(field, ABSENT)
                                                .equals(ABSENT))
                                .anyMatch(deleter -> explainsWriters(
                                        writers.stream()
                                                .filter(other -> !other.equals(deleter))
                                                .toList(),
                                        order,
                                        field,
                                        finalValue)));
    }

    private boolean explainsSequence(List<Operation> writers, Set<Pair> order, int field, String finalValue) {
        List<Operation> sequence = writers.stream()
                .sorted(Comparator.comparingLong(operation -> writers.stream()
                        .filter(other -> order.contains(new Pair(other, operation)))
                        .count()))
                .toList();
        // A transaction may miss an indeterminate plain write, unless somebody has read that value.
        var readableValues = new HashSet<>(Set.of(ABSENT));
        String value = ABSENT;
        for (int index = 0; index < sequence.size(); index++) {
            Operation operation = sequence.get(index);
            String readValue = operation.readValuesByField.get(field);
            if ((readValue != null && !readableValues.contains(readValue))
                    || sequence.subList(0, index).stream()
                            .anyMatch(other -> order.contains(new Pair(operation, other)))) {
                return false;
            }
            value = Objects.requireNonNull(operation.valuesByField.get(field));
            if (operation.version == null
                    || operation.outcome == Outcome.ACKNOWLEDGED
                    || observations.contains(new Observation(field, value))) {
                readableValues.clear();
            }
            readableValues.add(value);
        }
        return value.equals(finalValue);
    }
}
