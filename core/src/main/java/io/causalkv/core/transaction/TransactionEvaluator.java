package io.causalkv.core.transaction;

import static io.causalkv.core.transaction.TransactionOutcome.NO_FALSE_CONDITION;
import static java.util.Objects.requireNonNull;

import io.causalkv.core.Expiration;
import io.causalkv.core.Key;
import io.causalkv.core.Limits;
import io.causalkv.core.PartitionHeader;
import io.causalkv.core.Version;
import io.causalkv.core.Versioned;
import io.causalkv.core.WriteItem;
import io.causalkv.core.transaction.StepResult.Status;
import io.causalkv.core.wire.OutcomeCodec;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Defines the meaning of conditions and steps, as a pure function of a partition's rows and the time. */
public final class TransactionEvaluator {
    private static final byte[] OMITTED_VALUE = {};

    /**
     * What a leader answers and publishes.
     *
     * @param writes in ascending key order, within the limits of a batch. Even if the outcome is not applied, they have
     *     the receipt, and below feature level 6 the tombstones of the masked fields that were read
     * @param needsOtherFields if true, the evaluation is invalid. The partition has an expiry, and the rows do not show whether it
     *     has a live field
     */
    public record Evaluation(TransactionOutcome outcome, List<WriteItem> writes, boolean needsOtherFields) {}

    private final Transaction transaction;
    private final PartitionRows rows;
    private final EvaluationClock clock;
    private final DigestValidity digests;
    private final PartitionBuffer partition;
    private int returnedItemCount;
    private long returnedByteCount;

    /** The highest timestamp and the highest revision of the rows that are read; null until a condition needs them. */
    private @Nullable Version versionBounds;

    private TransactionEvaluator(
            Transaction transaction,
            PartitionRows rows,
            EvaluationClock clock,
            DigestValidity digests,
            Function<@Nullable Version, Version> assignVersion) {
        this.digests = digests;
        this.transaction = transaction;
        this.rows = rows;
        this.clock = clock;
        partition = new PartitionBuffer(transaction.getKey(), rows, clock, assignVersion);
    }

    /**
     * Evaluates {@code transaction}. It changes no argument but {@code clock}, which then says whether the result is valid.
     *
     * @param assignVersion returns the version of a write from its base, which is null if there is none. The base may be a
     *     version that it has returned
     * @throws io.causalkv.core.InvalidInputException if the writes or results exceed their limits, or the receipt's key
     *     holds another value
     */
    public static Evaluation evaluateTransaction(
            Transaction transaction,
            PartitionRows rows,
            EvaluationClock clock,
            DigestValidity digests,
            Function<@Nullable Version, Version> assignVersion) {
        return new TransactionEvaluator(transaction, rows, clock, digests, assignVersion).computeEvaluation();
    }

    /** Evaluates {@code transaction} on a copy of a whole partition without a tombstone, at one time. */
    public static Evaluation evaluateTransaction(
            Transaction transaction,
            SortedMap<Key, ? extends Versioned> rows,
            long nowMicros,
            Function<@Nullable Version, Version> assignVersion) {
        return evaluateTransaction(
                transaction,
                new PartitionRows(rows, true, false),
                new EvaluationClock(nowMicros, nowMicros, nowMicros),
                DigestValidity.UNLIMITED,
                assignVersion);
    }

    private Evaluation computeEvaluation() {
        Receipt receipt = transaction.receipt();
        WriteItem stored = receipt == null ? null : partition.findReceipt(receipt.key());
        if (stored != null) {
            return new Evaluation(OutcomeCodec.decodeReceipt(stored), List.of(), false);
        }
        TransactionOutcome outcome = computeOutcome();
        if (receipt != null) {
            prepareWrite(receipt.key());
            partition.writeReceipt(
                    receipt.key(), OutcomeCodec.encodeReceipt(outcome), computeExpiry(receipt.expiration()));
        }
        List<WriteItem> writes = partition.finishWrites();
        Limits.checkBatchSize(writes.size(), countBytes(writes));
        return new Evaluation(outcome, writes, partition.needsOtherFields());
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
            return digests.matchesDigest(unchanged.digest(), partition.computeDigest());
        } else if (condition instanceof Condition.PartitionExpiryCompares expected) {
            return expected.relation()
                    == Condition.Relation.compareValues(
                            partition.getPartitionExpiry(), computeExpiry(expected.bound()));
        } else if (condition instanceof Condition.TimeBefore bound) {
            return clock.getRevision() < bound.micros();
        } else if (condition instanceof Condition.NotWrittenAfter bound) {
            Version bounds = getVersionBounds();
            return bounds.timestamp() <= bound.timestamp() && bounds.revision() <= bound.revision();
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

    private Version getVersionBounds() {
        if (versionBounds == null) {
            long timestamp = 0;
            long revision = 0;
            for (Key key :
                    transaction.readsWholePartition() ? rows.statesByKey().keySet() : transaction.listReadKeys()) {
                Versioned row = rows.statesByKey().get(key);
                if (row != null) {
                    timestamp = Math.max(timestamp, row.version().timestamp());
                    revision = Math.max(revision, row.version().revision());
                }
            }
            versionBounds = new Version(timestamp, 0, revision);
        }
        return versionBounds;
    }

    private StepResult runStep(Step step) {
        Step action = step instanceof Step.Try attempt ? attempt.step() : step;
        if (action instanceof Step.ExpirePartition
                || action instanceof Step.DescribePartition
                || action instanceof Step.RemoveExpiryIfEmpty) {
            partition.removeExpiryIfEmpty();
        }
        if (step instanceof Step.Try attempt && findFalseCondition(attempt.conditions()) != NO_FALSE_CONDITION) {
            if (action instanceof Step.ExpirePartition change
                    && change.expiration().equals(Expiration.NEVER)) {
                partition.confirmPermanentFields();
            }
            return createResult(Status.SKIPPED, 0);
        } else if (action instanceof Step.ReadPartition read) {
            return createReadResult(List.copyOf(partition.getItems().values()), read.includesValues());
        } else if (action instanceof Step.DigestPartition) {
            return createResult(Status.DONE, digests.createDigest(partition.computeDigest()));
        } else if (action instanceof Step.DeletePartition) {
            return deletePartition();
        } else if (action instanceof Step.ExpirePartition change) {
            return expirePartition(change);
        } else if (action instanceof Step.DescribePartition) {
            return describePartition();
        } else if (action instanceof Step.RemoveExpiryIfEmpty) {
            return createResult(Status.DONE, 0);
        } else if (action instanceof Step.BeginSweep) {
            partition.beginSweep();
            return createResult(Status.DONE, 0);
        } else if (!(action instanceof Step.Read || action instanceof Step.Delete)) {
            prepareWrite(action.key());
        }
        return runItemStep(action, partition.findItem(action.key()));
    }

    private void prepareWrite(Key key) {
        if (PartitionHeader.isFieldKey(key)) {
            partition.removeExpiryIfEmpty();
        }
    }

    private StepResult deletePartition() {
        int itemCount = partition.getItems().size();
        partition.deletePartition();
        return createResult(Status.DONE, itemCount);
    }

    private StepResult expirePartition(Step.ExpirePartition change) {
        long expiry = computeExpiry(change.expiration());
        NavigableMap<Key, WriteItem> items;
        if (change.readsWholePartition()) {
            items = partition.getItems();
        } else {
            WriteItem item = partition.findItem(change.key());
            items = new TreeMap<>(item == null ? Map.of() : Map.of(item.key(), item));
        }
        int itemCount = items.size();
        // Even an absent partition gets its tombstones, because an import may still bring older items.
        if (change.readsWholePartition() && clock.hasPassed(expiry)) {
            return deletePartition();
        }
        if (itemCount == 0) {
            return createResult(Status.DONE, 0);
        }
        WriteItem first = items.firstEntry().getValue();
        boolean hasFields = items.lastKey().getSortKey().length > 0;
        if (first.key().getSortKey().length == 0) {
            partition.writeItem(first.key(), first.value(), expiry);
        }
        if (hasFields) {
            partition.setFieldExpiry(expiry);
        }
        return createResult(Status.DONE, itemCount);
    }

    private StepResult describePartition() {
        if (partition.getItems().isEmpty()) {
            return createResult(Status.DONE, 0);
        }
        WriteItem first = partition.getItems().firstEntry().getValue();
        return createReadResult(
                List.of(new WriteItem(first.key(), first.version(), OMITTED_VALUE, partition.getPartitionExpiry())),
                true);
    }

    private StepResult runItemStep(Step step, @Nullable WriteItem item) {
        long currentExpiry = item == null ? Versioned.NO_EXPIRY : item.expiry();
        if (step instanceof Step.Put put) {
            Expiration expiration = put.expiration();
            long expiry = expiration == null ? currentExpiry : computeExpiry(expiration);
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
        } else if (step instanceof Step.Delete && partition.isSkippedBySweep(step.key())) {
            return createResult(Status.DONE, 0);
        } else if (step instanceof Step.Delete) {
            // Even an absent item gets a tombstone, because an import may still bring an older value.
            return createWriteResult(item == null ? 0 : 1, partition.deleteItem(step.key()));
        } else if (item == null) {
            return createResult(Status.DONE, 0);
        } else if (step instanceof Step.Read read) {
            return createReadResult(List.of(item), read.includesValue());
        }
        long expiry = computeExpiry(((Step.SetExpiry) step).expiration());
        return createWriteResult(1, partition.writeItem(item.key(), item.value(), expiry));
    }

    private long computeExpiry(Expiration expiration) {
        return expiration.computeExpiry(clock.getRevision());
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
