package io.causalkv.checker;

import java.util.List;
import java.util.Map;

/**
 * The verdict on a history.
 *
 * @param operationCount puts, deletes, gets, multi-gets and scans, with any outcome
 * @param replicaItemCount the final replica items that were checked; 0 means that durability was not checked
 * @param violationCounts the exact count of each type that occurred
 * @param examples the first few violations of each type
 */
public record CheckResult(
        long operationCount,
        long replicaItemCount,
        Map<ViolationType, Long> violationCounts,
        List<Violation> examples,
        Refusals refusals) {

    public long getViolationCount() {
        return violationCounts.values().stream().mapToLong(Long::longValue).sum();
    }

    /**
     * The failed operations that a {@link FaultTimeline} judged; all 0 without one.
     *
     * @param judgedCountsBySecond by the second in which the operation ended
     * @param avoidableCountsBySecond by the same second
     * @param examples the first few avoidable ones
     */
    public record Refusals(
            long judgedCount,
            long avoidableReadCount,
            long avoidableWriteCount,
            Map<Long, Long> judgedCountsBySecond,
            Map<Long, Long> avoidableCountsBySecond,
            List<String> examples) {
        public long getAvoidableCount() {
            return avoidableReadCount + avoidableWriteCount;
        }
    }
}
