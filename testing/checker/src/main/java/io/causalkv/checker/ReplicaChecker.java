package io.causalkv.checker;

import static io.causalkv.checker.WriteIndex.NONE;

import io.causalkv.checker.history.RowType;
import io.causalkv.checker.history.Rows;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Checks the replicas' final contents against the writes and against each other. Each key counts at most once. */
final class ReplicaChecker {
    private final Rows rows;
    private final WriteIndex writes;
    private final Sources sources;
    private final Findings findings;

    ReplicaChecker(Rows rows, WriteIndex writes, Sources sources, Findings findings) {
        this.rows = rows;
        this.writes = writes;
        this.sources = sources;
        this.findings = findings;
    }

    void checkReplicas() {
        var items = new KeyGroups(rows, writes.getKeyCount(), RowType::isReplicaItem);
        IntStream.range(0, writes.getKeyCount())
                .parallel()
                .forEach(key ->
                        checkKey(key, Arrays.copyOfRange(items.rowNumbers, items.starts[key], items.starts[key + 1])));
    }

    private void checkKey(int key, int[] items) {
        int requiredWrite = findNewestEffectiveWrite(key);
        boolean hasAbsentReplica = items.length == 0 || items.length < rows.getReplicaCount(items[0]);
        if (requiredWrite != NONE && isLost(key, requiredWrite, items, hasAbsentReplica)) {
            int writeRow = writes.getRow(requiredWrite);
            findings.addViolation(
                    ViolationType.LOST_WRITE,
                    writeRow,
                    "no replica holds this acknowledged or observed write, or a newer one",
                    () -> IntStream.concat(IntStream.of(writeRow), IntStream.of(items))
                            .toArray());
        } else if (isDivergent(items, hasAbsentReplica)) {
            findings.addViolation(
                    ViolationType.DIVERGENT_REPLICAS,
                    items[0],
                    "its " + rows.getReplicaCount(items[0]) + " replicas differ; those not listed hold no version",
                    () -> items);
        }
    }

    private int findNewestEffectiveWrite(int key) {
        for (int write = writes.getEnd(key) - 1; write >= writes.getStart(key); write--) {
            if (sources.isEffective(write)) {
                return write;
            }
        }
        return NONE;
    }

    private boolean isLost(int key, int requiredWrite, int[] items, boolean hasAbsentReplica) {
        boolean mayBePurged = hasAbsentReplica && writes.findFirstAfterDeletes(key, Long.MAX_VALUE - 1) > requiredWrite;
        return !mayBePurged && IntStream.of(items).allMatch(item -> sources.getSource(item) < requiredWrite);
    }

    /** Replicas purge tombstones at different times, so all forms of "not found" are equal. */
    private boolean isDivergent(int[] items, boolean hasAbsentReplica) {
        if (IntStream.of(items).noneMatch(item -> rows.getType(item).hasValue())) {
            return false;
        }
        return hasAbsentReplica
                || IntStream.of(items)
                        .anyMatch(item -> rows.getTimestamp(item) != rows.getTimestamp(items[0])
                                || rows.getVersionId(item) != rows.getVersionId(items[0]));
    }
}
