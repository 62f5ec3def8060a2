package io.causalkv.core.transaction;

import static io.causalkv.core.transaction.TransactionOutcome.NO_FALSE_CONDITION;
import static java.util.Objects.requireNonNull;

import io.causalkv.core.Expiration;
import io.causalkv.core.Key;
import io.causalkv.core.Limits;
import io.causalkv.core.Version;
import io.causalkv.core.Versioned;
import io.causalkv.core.WriteItem;
import io.causalkv.core.transaction.StepResult.Status;
import io.causalkv.core.wire.OutcomeCodec;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Defines the meaning of conditions and steps, as a pure function of a partition's rows and the time. */
public final class TransactionEvaluator {
    private static final byte[] OMITTED_VALUE = {};

    /**
     * What a leader answers and publishes.
     *
     * @param writes in ascending key order, within the limits of a batch. Even if the outcome is not applied, they have
     *     the receipt, and a tombstone for each item that was found expired
     */
    public record Evaluation(TransactionOutcome outcome, List<WriteItem> writes) {}

    private final Transaction transaction;
    private final SortedMap<Key, ? extends Versioned> rows;
    private final PartitionBuffer partition;
    private final long nowMicros;
    private int returnedItemCount;
    private long returnedByteCount;

    private TransactionEvaluator(
            Transaction transaction,
            SortedMap<Key, ? extends Versioned> rows,
            PartitionBuffer partition,
            long nowMicros) {
        this.transaction = transaction;
        this.rows = rows;
        this.partition = partition;
        this.nowMicros = nowMicros;
    }

    /**
     * Evaluates {@code transaction}, and changes no argument.
     *
     * @param rows the newest states in the partition, also deleted and expired ones: all if {@link
     *     Transaction#readsWholePartition}, and otherwise at least those of {@link Transaction#listReadKeys}
     * @param assignVersion returns the version of this transaction's write to a key
     * @throws io.causalkv.core.InvalidInputException if the writes or results exceed their limits, or the receipt's key
     *     holds another value
     */
    public static Evaluation evaluateTransaction(
            Transaction transaction,
            SortedMap<Key, ? extends Versioned> rows,
            long nowMicros,
            Function<Key, Version> assignVersion) {
        var partition = new PartitionBuffer(transaction.getKey(), rows, nowMicros, assignVersion);
        Receipt receipt = transaction.receipt();
        WriteItem stored = receipt == null ? null : partition.findItem(receipt.key());
        if (stored != null) {
            return new Evaluation(OutcomeCodec.decodeReceipt(stored), List.of());
        }
        TransactionOutcome outcome = new TransactionEvaluator(transaction, rows, partition, nowMicros).computeOutcome();
        if (receipt != null) {
            partition.writeItem(
                    receipt.key(),
                    OutcomeCodec.encodeReceipt(outcome),
                    receipt.expiration().computeExpiry(nowMicros));
        }
        List<WriteItem> writes = partition.listWrites();
        Limits.checkBatchSize(writes.size(), countBytes(writes));
        return new Evaluation(outcome, writes);
    }

    private TransactionOutcome computeOutcome() {
        int falseConditionIndex = findFalseCondition(transaction.conditions());
        if (falseConditionIndex != NO_FALSE_CONDITION) {
            return new TransactionOutcome(false, falseConditionIndex, List.of(), false);
        }
        var results = new ArrayList<StepResult>();
        for (Step step : transaction.steps()) {
            StepResult result = runStep(step);
            results.add(result);
            if (!result.isDone() && !(step instanceof Step.Try)) {
                partition.discardWrites();
                return new TransactionOutcome(false, NO_FALSE_CONDITION, results, false);
            }
        }
        return new TransactionOutcome(true, NO_FALSE_CONDITION, results, false);
    }

    private int findFalseCondition(List<Condition> conditions) {
        for (int index = 0; index < conditions.size(); index++) {
            if (!testCondition(conditions.get(index))) {
                return index;
            }
        }
        return NO_FALSE_CONDITION;
    }

    private boolean testCondition(Condition condition) {
        if (condition instanceof Condition.PartitionUnchanged unchanged) {
            return partition.computeDigest() == unchanged.digest();
        } else if (condition instanceof Condition.PartitionExpiryCompares expected) {
            return expected.relation()
                    == Condition.Relation.compareValues(
                            partition.getPartitionExpiry(), expected.bound().computeExpiry(nowMicros));
        } else if (condition instanceof Condition.NotWrittenAfter bound) {
            return (transaction.readsWholePartition() ? rows.keySet() : transaction.listReadKeys())
                    .stream()
                            .map(rows::get)
                            .allMatch(row -> row == null
                                    || (row.version().timestamp() <= bound.timestamp()
                                            && row.version().revision() <= bound.revision()));
        }
        WriteItem item = partition.findItem(condition.key());
        if (item == null) {
            return condition instanceof Condition.Absent;
        } else if (condition instanceof Condition.ValueEquals expected) {
            return Arrays.equals(item.value(), expected.value());
        } else if (condition instanceof Condition.VersionEquals expected) {
            return item.version().equals(expected.version());
        }
        return condition instanceof Condition.Present;
    }

    private StepResult runStep(Step step) {
        if (step instanceof Step.Try attempt) {
            return findFalseCondition(attempt.conditions()) == NO_FALSE_CONDITION
                    ? runStep(attempt.step())
                    : createResult(Status.SKIPPED, 0);
        } else if (step instanceof Step.ReadPartition read) {
            return createReadResult(partition.listItems(), read.includesValues());
        } else if (step instanceof Step.DigestPartition) {
            return createResult(Status.DONE, partition.computeDigest());
        } else if (step instanceof Step.DeletePartition) {
            return deletePartition();
        } else if (step instanceof Step.ExpirePartition change) {
            return expirePartition(change);
        } else if (step instanceof Step.DescribePartition) {
            return describePartition();
        }
        return runItemStep(step, partition.findItem(step.key()));
    }

    private StepResult deletePartition() {
        List<WriteItem> items = partition.listItems();
        items.forEach(item -> partition.deleteItem(item.key()));
        partition.removeFieldExpiry();
        return createResult(Status.DONE, items.size());
    }

    private StepResult expirePartition(Step.ExpirePartition change) {
        long expiry = change.expiration().computeExpiry(nowMicros);
        if (change.readsWholePartition() && expiry <= nowMicros) {
            return deletePartition();
        }
        List<WriteItem> items = change.readsWholePartition()
                ? partition.listItems()
                : Stream.<WriteItem>ofNullable(partition.findItem(change.key())).toList();
        if (!items.isEmpty()) {
            partition.setPartitionExpiry(items, expiry);
        }
        return createResult(Status.DONE, items.size());
    }

    /** As in Redis, an empty partition loses its expiry. */
    private StepResult describePartition() {
        List<WriteItem> items = partition.listItems();
        if (items.isEmpty()) {
            partition.removeFieldExpiry();
            return createResult(Status.DONE, 0);
        }
        WriteItem first = items.get(0);
        return createReadResult(
                List.of(new WriteItem(first.key(), first.version(), OMITTED_VALUE, partition.getPartitionExpiry())),
                true);
    }

    private StepResult runItemStep(Step step, @Nullable WriteItem item) {
        long currentExpiry = item == null ? Versioned.NO_EXPIRY : item.expiry();
        if (step instanceof Step.Put put) {
            Expiration expiration = put.expiration();
            long expiry = expiration == null ? currentExpiry : expiration.computeExpiry(nowMicros);
            return createWriteResult(item == null ? 0 : 1, partition.writeItem(put.key(), put.value(), expiry));
        } else if (step instanceof Step.Add add) {
            OptionalLong counter =
                    item == null ? OptionalLong.of(0) : Counters.parseCounter(requireNonNull(item.value()));
            return counter.isEmpty()
                    ? createResult(Status.NOT_AN_INTEGER, 0)
                    : addToCounter(add, counter.getAsLong(), currentExpiry);
        } else if (step instanceof Step.AddDecimal add) {
            BigDecimal number = item == null ? BigDecimal.ZERO : Counters.parseDecimal(requireNonNull(item.value()));
            return number == null ? createResult(Status.NOT_A_DECIMAL, 0) : addToDecimal(add, number, currentExpiry);
        } else if (item == null) {
            return createResult(Status.DONE, 0);
        } else if (step instanceof Step.Read read) {
            return createReadResult(List.of(item), read.includesValue());
        } else if (step instanceof Step.SetExpiry change) {
            return createWriteResult(
                    1,
                    partition.writeItem(
                            item.key(), item.value(), change.expiration().computeExpiry(nowMicros)));
        }
        return createWriteResult(1, partition.deleteItem(((Step.Delete) step).key()));
    }

    private StepResult addToCounter(Step.Add add, long counter, long expiry) {
        long sum = counter + add.delta();
        if ((sum < counter) != (add.delta() < 0)) {
            return createResult(Status.OVERFLOW, counter);
        }
        return sum < add.minimum()
                ? createResult(Status.BELOW_MINIMUM, counter)
                : createWriteResult(sum, partition.writeItem(add.key(), Counters.encodeCounter(sum), expiry));
    }

    private StepResult addToDecimal(Step.AddDecimal add, BigDecimal number, long expiry) {
        byte[] sum = Counters.encodeDecimal(number.add(requireNonNull(Counters.parseDecimal(add.delta()))));
        if (sum == null) {
            return createResult(Status.OVERFLOW, 0);
        }
        WriteItem written = partition.writeItem(add.key(), sum, expiry);
        return new StepResult(Status.DONE, 1, written.version(), List.of(written));
    }

    private StepResult createReadResult(List<WriteItem> items, boolean includesValues) {
        List<WriteItem> returned = includesValues
                ? items
                : items.stream()
                        .map(item -> new WriteItem(item.key(), item.version(), OMITTED_VALUE, item.expiry()))
                        .toList();
        returnedItemCount += returned.size();
        returnedByteCount += countBytes(returned);
        Limits.checkTransactionReadSize(returnedItemCount, returnedByteCount);
        return new StepResult(Status.DONE, returned.size(), null, returned);
    }

    private static StepResult createWriteResult(long number, WriteItem written) {
        return new StepResult(Status.DONE, number, written.version(), List.of());
    }

    private static StepResult createResult(Status status, long number) {
        return new StepResult(status, number, null, List.of());
    }

    private static long countBytes(List<WriteItem> items) {
        return items.stream().mapToLong(WriteItem::getByteCount).sum();
    }
}
