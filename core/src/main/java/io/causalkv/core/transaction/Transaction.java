package io.causalkv.core.transaction;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.InvalidInputException;
import io.causalkv.core.Key;
import io.causalkv.core.Limits;
import io.causalkv.core.PartitionHeader;
import io.causalkv.core.RetainedReceipts;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A linearizable operation on one partition: if all {@code conditions} hold and no step fails, all {@code steps} take
 * effect atomically. The constructor throws {@link InvalidInputException} for keys of two partitions, or past a limit.
 */
public record Transaction(
        List<Condition> conditions,
        List<Step> steps,
        @Nullable Receipt receipt) {
    public Transaction(List<Condition> conditions, List<Step> steps, @Nullable Receipt receipt) {
        this.conditions = List.copyOf(conditions);
        this.steps = List.copyOf(steps);
        this.receipt = receipt;
        List<Key> keys = listNamedKeys();
        if (keys.isEmpty()) {
            throw createInvalid("a transaction needs at least 1 condition or step");
        }
        Limits.checkTransactionSize(keys.size(), countBytes());
        if (receipt != null) {
            if (keys.contains(receipt.key())) {
                throw createInvalid("the receipt key " + receipt.key() + " is also that of a condition or step");
            }
            keys.add(receipt.key());
        }
        for (Key key : keys) {
            if (!key.isInSamePartition(keys.get(0))) {
                throw createInvalid(
                        "a transaction must stay in one partition, but has the keys " + keys.get(0) + " and " + key);
            }
        }
    }

    public Transaction(List<Condition> conditions, List<Step> steps) {
        this(conditions, steps, null);
    }

    /** Returns a transaction without conditions. */
    public static Transaction of(Step... steps) {
        return new Transaction(List.of(), List.of(steps));
    }

    public Transaction withReceipt(Receipt newReceipt) {
        return new Transaction(conditions, steps, newReceipt);
    }

    /** Returns the first key, which determines the shard and the access rights of all. */
    public Key getKey() {
        return conditions.isEmpty() ? steps.get(0).key() : conditions.get(0).key();
    }

    /** Returns, in ascending order, all keys that an evaluation reads or writes, unless {@link #readsWholePartition}. */
    public List<Key> listReadKeys() {
        var keys = new TreeSet<>(listNamedKeys());
        if (receipt != null) {
            keys.add(receipt.key());
        }
        if (receipt != null && RetainedReceipts.canRetain(receipt.key())) {
            keys.add(RetainedReceipts.createRetainedKey(receipt.key()));
        }
        Key lastKey = keys.last();
        boolean usesExpiry = listAllConditions().stream()
                        .anyMatch(condition -> condition instanceof Condition.PartitionExpiryCompares)
                || steps.stream()
                        .anyMatch(step -> unwrapStep(step) instanceof Step.ExpirePartition
                                || unwrapStep(step) instanceof Step.RemoveExpiryIfEmpty);
        if (usesExpiry) {
            keys.add(lastKey.withSortKey(new byte[0]));
        }
        if ((usesExpiry || lastKey.getSortKey().length > 0) && PartitionHeader.fitsPartition(lastKey)) {
            keys.add(PartitionHeader.createHeaderKey(lastKey));
            keys.add(PartitionHeader.createTombstoneKey(lastKey));
            if (usesExpiry) {
                keys.add(PartitionHeader.createTimerKey(lastKey));
            }
        }
        return List.copyOf(keys);
    }

    /** Returns whether an evaluation needs every row of the partition; see {@link Limits#checkTransactionReadSize}. */
    public boolean readsWholePartition() {
        return listAllConditions().stream().anyMatch(condition -> condition instanceof Condition.PartitionUnchanged)
                || steps.stream()
                        .map(Transaction::unwrapStep)
                        .anyMatch(step -> step instanceof Step.ReadPartition
                                || step instanceof Step.DeletePartition
                                || step instanceof Step.DescribePartition
                                || (step instanceof Step.ExpirePartition expire && expire.readsWholePartition())
                                || step instanceof Step.DigestPartition);
    }

    /** Returns whether the transaction changes no value, so that it is safe to repeat. */
    public boolean isReadOnly() {
        return receipt == null
                && steps.stream()
                        .map(Transaction::unwrapStep)
                        .allMatch(step -> step instanceof Step.Read
                                || step instanceof Step.ReadPartition
                                || step instanceof Step.DescribePartition
                                || step instanceof Step.DigestPartition);
    }

    /** Returns whether it has a condition or a step that a node below feature level 6 may not know. */
    public boolean needsLevel6() {
        return listAllConditions().stream().anyMatch(condition -> condition instanceof Condition.TimeBefore)
                || steps.stream()
                        .map(Transaction::unwrapStep)
                        .anyMatch(step -> step instanceof Step.RemoveExpiryIfEmpty || step instanceof Step.BeginSweep);
    }

    /** Returns the number of conditions and steps. */
    public int countElements() {
        return listAllConditions().size() + steps.size();
    }

    /** Returns the size of the sort keys and values of the conditions and steps. */
    public long countBytes() {
        long byteCount = 0;
        for (Condition condition : listAllConditions()) {
            byteCount += Limits.computeBatchItemBytes(
                    condition.key(), condition instanceof Condition.ValueEquals equals ? equals.value() : null);
        }
        for (Step step : steps) {
            byteCount += Limits.computeBatchItemBytes(
                    step.key(), unwrapStep(step) instanceof Step.Put put ? put.value() : null);
        }
        return byteCount;
    }

    private List<Condition> listAllConditions() {
        var all = new ArrayList<>(conditions);
        for (Step step : steps) {
            if (step instanceof Step.Try attempt) {
                all.addAll(attempt.conditions());
            }
        }
        return all;
    }

    private List<Key> listNamedKeys() {
        var keys = new ArrayList<Key>();
        listAllConditions().forEach(condition -> keys.add(condition.key()));
        steps.forEach(step -> keys.add(step.key()));
        return keys;
    }

    private static Step unwrapStep(Step step) {
        return step instanceof Step.Try attempt ? attempt.step() : step;
    }

    private static InvalidInputException createInvalid(String message) {
        return new InvalidInputException(ErrorCode.INVALID_REQUEST, message);
    }
}
