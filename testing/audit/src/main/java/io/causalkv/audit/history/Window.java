package io.causalkv.audit.history;

import java.util.List;

/**
 * An interval in which the same sites and links were down throughout, and the time for detecting that had passed.
 *
 * @param promisesAvailability false if more than two groups were down
 * @param replicaSites by cohort and partition
 * @param ledgerReplicaSites by partition of the transactions
 */
public record Window(
        long startMicros,
        long endMicros,
        FaultState faults,
        boolean promisesAvailability,
        List<List<List<String>>> replicaSites,
        List<List<String>> ledgerReplicaSites) {

    /** The documented time in which a fault is detected, and in which a restarted node serves again. */
    public static final long DETECTION_MICROS = 3_000_000;

    /** Returns whether {@code operation} lies within the window, and its client could reach the surviving sites. */
    public boolean coversOperation(Operation operation) {
        return operation.startMicros() >= startMicros
                && operation.endMicros() <= endMicros
                && (operation.protocol() == Operation.Protocol.JAVA || !faults.isSiteDown(operation.site()));
    }
}
