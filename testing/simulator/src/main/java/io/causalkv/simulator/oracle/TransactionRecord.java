package io.causalkv.simulator.oracle;

import io.causalkv.core.Key;
import io.causalkv.core.transaction.Step;
import io.causalkv.core.transaction.Transaction;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Everything that the oracle knows about one transaction. */
final class TransactionRecord {
    final int id;
    final Transaction transaction;

    /** The session's causal past when the transaction began. Never modified. */
    final CausalPast dependencies;

    /** What the transaction must see of each key: all that was acknowledged before it began. */
    final Map<Key, KeyHistory.Floor> floorsByKey = new HashMap<>();

    /** REJECTED also stands for a false condition or a failed step. */
    WriteRecord.Outcome outcome = WriteRecord.Outcome.PENDING;

    /** Whether a stream or another transaction has shown one of its values. */
    boolean hasAppeared;

    TransactionRecord(int id, Transaction transaction, CausalPast dependencies) {
        this.id = id;
        this.transaction = transaction;
        this.dependencies = dependencies;
    }

    boolean hasUnknownOutcome() {
        return outcome == WriteRecord.Outcome.PENDING || outcome == WriteRecord.Outcome.INDETERMINATE;
    }

    /** Omits the steps that write nothing if their key is absent. */
    List<Key> listWrittenKeys() {
        return transaction.steps().stream()
                .filter(step -> step instanceof Step.Put || step instanceof Step.Add)
                .map(Step::key)
                .toList();
    }

    @Override
    public String toString() {
        return "t" + id;
    }
}
