package io.causalkv.audit.check;

import io.causalkv.audit.history.Item;
import io.causalkv.audit.history.Operation;
import io.causalkv.audit.history.Window;
import io.causalkv.core.ErrorCode;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** Checks which of one cohort's operations succeeded against the replicas that were up. */
public final class OutcomeChecker {
    /** The target for the duration of a request that cannot succeed. */
    private static final long FAST_FAILURE_MICROS = 250_000;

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
            var availability = new PartitionAvailability(cohort, operations, window);
            operations.stream()
                    .filter(operation -> window.coversOperation(operation)
                            && !operation.items().isEmpty())
                    .forEach(operation -> checkOperation(cohort, operation, window, availability, findings));
        }
    }

    private static void checkOperation(
            int cohort, Operation operation, Window window, PartitionAvailability availability, Findings findings) {
        boolean isWrite = operation.kind() == Operation.Kind.WRITE;
        if (operation.items().stream().allMatch(item -> availability.canServeItem(operation, item))) {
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
            return;
        }
        if (operation.error() != null
                && (!isWrite
                        || operation.items().stream().noneMatch(item -> availability.canServeItem(operation, item)))) {
            boolean isFast = operation.endMicros() - operation.startMicros() <= FAST_FAILURE_MICROS;
            findings.incrementCount(
                    "unavoidable %s refusals %s 250 ms".formatted(operation.kind(), isFast ? "within" : "after"));
        }
        if (isWrite) {
            findings.incrementCount("writes that had to fail");
            if (operation.items().stream()
                    .anyMatch(item -> item.outcome() == Item.Outcome.OK && !availability.hasTwoLiveReplicas(item))) {
                addViolation(findings, Rule.WEAK_ACKNOWLEDGMENT, cohort, operation);
            }
        }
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
