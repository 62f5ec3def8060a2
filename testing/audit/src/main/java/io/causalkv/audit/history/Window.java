package io.causalkv.audit.history;

import java.util.Set;

/**
 * An interval in which the same sites were down throughout, and the time for detecting that had passed.
 *
 * @param faultMicros when the sites went down
 * @param promisesAvailability false if more than two groups were down
 * @param liveReplicaCounts by cohort and partition
 */
public record Window(
        long faultMicros,
        long startMicros,
        long endMicros,
        Set<String> downSites,
        boolean promisesAvailability,
        int[][] liveReplicaCounts) {
    /** Returns whether {@code operation} lies within the window, and its client could reach the surviving sites. */
    public boolean coversOperation(Operation operation) {
        return operation.startMicros() >= startMicros
                && operation.endMicros() <= endMicros
                && (operation.protocol() == Operation.Protocol.JAVA || !downSites.contains(operation.site()));
    }
}
