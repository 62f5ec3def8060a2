package io.causalkv.audit.check;

import io.causalkv.audit.history.Item;
import io.causalkv.audit.history.Operation;
import io.causalkv.audit.history.Window;
import io.causalkv.core.ErrorCode;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Checks which of one cohort's operations succeeded against the replicas that were up. */
public final class OutcomeChecker {
    /** A write that began this long before a fault has reached every replica. It exceeds the client's timeout. */
    private static final long REPLICATION_MICROS = 6_000_000;

    private OutcomeChecker() {}

    public static void checkHistory(int cohort, List<Operation> operations, List<Window> windows, Findings findings) {
        for (Operation operation : operations) {
            String code = operation.error() == null ? "OK" : operation.error().split("[ :]", 2)[0];
            findings.incrementCount("%s %s %s".formatted(operation.kind(), operation.protocol(), code));
            if (operation.error() != null && !isRetryable(code)) {
                addViolation(findings, Rule.PERMANENT_ERROR, cohort, operation);
            }
        }
        for (Window window : windows) {
            Set<Integer> partitionsInDoubt = findPartitionsInDoubt(operations, window);
            operations.stream()
                    .filter(operation -> window.coversOperation(operation)
                            && !operation.items().isEmpty())
                    .forEach(operation -> checkOperation(cohort, operation, window, partitionsInDoubt, findings));
        }
    }

    private static void checkOperation(
            int cohort, Operation operation, Window window, Set<Integer> partitionsInDoubt, Findings findings) {
        int[] liveCounts = window.liveReplicaCounts()[cohort];
        boolean isWrite = operation.kind() == Operation.Kind.WRITE;
        Predicate<Item> isServable = item -> isWrite
                ? liveCounts[item.getPartition()] >= 2
                : liveCounts[item.getPartition()] >= 1 && !partitionsInDoubt.contains(item.getPartition());
        if (operation.items().stream().allMatch(isServable)) {
            if (window.promisesAvailability()) {
                findings.incrementCount(Findings.JUDGED_OPERATIONS);
                if (operation.error() != null) {
                    addViolation(
                            findings,
                            isWrite ? Rule.AVOIDABLE_WRITE_REFUSAL : Rule.AVOIDABLE_READ_REFUSAL,
                            cohort,
                            operation);
                }
            }
        } else if (isWrite) {
            findings.incrementCount("writes that had to fail");
            if (operation.items().stream()
                    .anyMatch(item -> item.outcome() == Item.Outcome.OK && !isServable.test(item))) {
                addViolation(findings, Rule.WEAK_ACKNOWLEDGMENT, cohort, operation);
            }
        }
    }

    /** Returns the partitions of which only failed replicas may hold a write, so that a read may be refused. */
    private static Set<Integer> findPartitionsInDoubt(List<Operation> operations, Window window) {
        return operations.stream()
                .filter(operation -> operation.kind() == Operation.Kind.WRITE
                        && !window.downSites().isEmpty()
                        && operation.startMicros() >= window.faultMicros() - REPLICATION_MICROS
                        && operation.startMicros() < window.startMicros())
                .flatMap(operation -> operation.items().stream())
                .map(Item::getPartition)
                .collect(Collectors.toSet());
    }

    private static boolean isRetryable(String code) {
        return code.equals(Operation.DISCONNECTED)
                || Arrays.stream(ErrorCode.values())
                        .anyMatch(known -> known.name().equals(code) && known.isRetryable());
    }

    private static void addViolation(Findings findings, Rule rule, int cohort, Operation operation) {
        findings.addViolation(
                rule,
                operation.startMicros(),
                String.format(
                        Locale.ROOT,
                        "cohort %d, session %d, %s %s at %s of keys %s: %s",
                        cohort,
                        operation.session(),
                        operation.protocol(),
                        operation.kind(),
                        operation.site(),
                        operation.items().stream().map(Item::key).limit(8).toList(),
                        operation.error()));
    }
}
