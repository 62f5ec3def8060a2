package io.causalkv.simulator.oracle;

import io.causalkv.core.Key;
import io.causalkv.protocol.model.Row;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Checks that a backup is one causal snapshot of all keys. */
public final class CutChecker {
    private final WriteLedger ledger;
    private final ReadChecker reads;

    /** {@code isTimeReached} tests whether any node has reached a cluster time. */
    public CutChecker(WriteLedger ledger, LongPredicate isTimeReached) {
        this.ledger = ledger;
        reads = new ReadChecker(ledger, isTimeReached);
    }

    /** Returns a past with every write that has been acknowledged so far. */
    public CausalPast captureAcknowledgedWrites() {
        CausalPast past = ledger.createEmptyPast();
        for (Key key : ledger.getKeys()) {
            ledger.getWrites(key).stream()
                    .filter(write -> write.outcome == WriteRecord.Outcome.ACKNOWLEDGED)
                    .forEach(past::addWrite);
        }
        return past;
    }

    /** Checks {@code rowsByKey} as the result of one multi-get by a session with {@code past}, which it extends. */
    public void checkCut(CausalPast past, Map<Key, Row> rowsByKey, long cutPosition) {
        // The cluster itself lacks the writes whose loss an operator has accepted.
        List<Key> excusedKeys = LossChecker.listExcusedKeys(ledger);
        List<ReadChecker.Observation> observations = ledger.getKeys().stream()
                .filter(key -> !excusedKeys.contains(key))
                .map(key -> toObservation(key, rowsByKey.get(key), cutPosition))
                .toList();
        try {
            reads.checkSnapshot(past, observations);
        } catch (Violation violation) {
            throw new Violation(Violation.Kind.INCONSISTENT_BACKUP, String.valueOf(violation.getMessage()));
        }
    }

    private static ReadChecker.Observation toObservation(Key key, @Nullable Row row, long cutPosition) {
        return row == null
                ? new ReadChecker.Observation.Absent(key)
                : new ReadChecker.Observation.Found(
                        key, row.version(), row.applyExpiry(cutPosition).value(), row.expiry());
    }
}
