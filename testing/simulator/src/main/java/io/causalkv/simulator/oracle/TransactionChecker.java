package io.causalkv.simulator.oracle;

import static io.causalkv.simulator.oracle.KeyHistory.createViolation;

import io.causalkv.core.Expiration;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.Versioned;
import io.causalkv.core.WriteItem;
import io.causalkv.core.transaction.Condition;
import io.causalkv.core.transaction.Counters;
import io.causalkv.core.transaction.Step;
import io.causalkv.core.transaction.StepResult;
import io.causalkv.core.transaction.Transaction;
import io.causalkv.core.transaction.TransactionOutcome;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Checks that transactions are linearizable and atomic, and that one which failed never appears.
 *
 * <p>It requires that each put has a unique value, that a read of the key precedes and follows each step that writes, except on a {@link
 * CounterHistory counter}, and that conditions are {@link Condition.Absent} or {@link Condition.VersionEquals}.
 */
public final class TransactionChecker {
    private final WriteLedger ledger;
    private final Map<Key, KeyHistory> historiesByKey = new TreeMap<>();
    private final Map<Key, CounterHistory> countersByKey = new TreeMap<>();
    private final Map<ByteBuffer, TransactionRecord> writersByValue = new HashMap<>();
    private final List<Runnable> deferredChecks = new ArrayList<>();
    private final List<List<WriteItem>> decisionsOfSeveralKeys = new ArrayList<>();
    private int transactionCount;

    TransactionChecker(WriteLedger ledger) {
        this.ledger = ledger;
    }

    /** Runs the checks that need the outcomes of all transactions. */
    public void checkHistory() {
        deferredChecks.forEach(Runnable::run);
        historiesByKey.values().forEach(KeyHistory::checkUpdates);
        countersByKey.values().forEach(CounterHistory::checkTotal);
        checkBatches();
    }

    TransactionRecord beginTransaction(CausalPast past, Transaction transaction, LongPredicate isTimeReached) {
        var record = new TransactionRecord(transactionCount++, transaction, past.copyPast());
        for (Step step : transaction.steps()) {
            KeyHistory history =
                    historiesByKey.computeIfAbsent(step.key(), key -> new KeyHistory(key, ledger, isTimeReached));
            history.recordFloors(record);
            switch (step) {
                case Step.Read _ -> {}
                case Step.Add _ ->
                    countersByKey
                            .computeIfAbsent(step.key(), CounterHistory::new)
                            .addDecrement(record);
                case Step.Put put -> {
                    writersByValue.put(ByteBuffer.wrap(put.value()), record);
                    history.addWriter(record, !Expiration.NEVER.equals(put.expiration()));
                }
                default -> history.addWriter(record, true);
            }
        }
        return record;
    }

    void handleFailure(TransactionRecord record, boolean isIndeterminate) {
        record.outcome = isIndeterminate ? WriteRecord.Outcome.INDETERMINATE : WriteRecord.Outcome.REJECTED;
        checkNotRejected(record);
    }

    /** Checks {@code outcome}, and adds what it has read and written to {@code past}. */
    void handleOutcome(TransactionRecord record, TransactionOutcome outcome, CausalPast past) {
        record.outcome = outcome.isApplied() ? WriteRecord.Outcome.ACKNOWLEDGED : WriteRecord.Outcome.REJECTED;
        checkNotRejected(record);
        Map<Key, KeyHistory.Floor> floors = record.floorsByKey;
        if (outcome.falseConditionIndex() != TransactionOutcome.NO_FALSE_CONDITION) {
            Condition condition = record.transaction.conditions().get(outcome.falseConditionIndex());
            KeyHistory history = getHistory(condition.key());
            deferredChecks.add(history.recordFalseCondition(
                    record,
                    Objects.requireNonNull(floors.get(condition.key())),
                    item -> (item.value() != null && !testCondition(condition, item))
                            || (history.isDead(item) && !testCondition(condition, null))));
        }
        List<StepResult> results = outcome.results();
        for (int index = 0; index < results.size(); index++) {
            Step step = record.transaction.steps().get(index);
            KeyHistory.Floor floor = Objects.requireNonNull(floors.get(step.key()));
            StepResult result = results.get(index);
            switch (step) {
                case Step.Read _ -> checkRead(record, step.key(), floor, result.findItem(), past);
                case Step.Add add -> checkDecrement(record, add, floor, result, past);
                default -> {
                    WriteItem base = results.get(index - 1).findItem();
                    Version version = result.version();
                    WriteItem written = results.get(++index).findItem();
                    if (version != null) {
                        getHistory(step.key())
                                .addUpdate(
                                        record,
                                        base == null ? null : base.version(),
                                        written == null
                                                ? new WriteItem(step.key(), version, null, Versioned.NO_EXPIRY)
                                                : written);
                        ledger.acknowledgeResult(past, step.key(), version);
                    }
                }
            }
        }
    }

    /** Checks the {@code items} of a decision that has entered a stream. Returns the pasts of those of its transactions that the values identify. */
    CausalPast handlePublication(List<WriteItem> items) {
        if (items.size() > 1) {
            decisionsOfSeveralKeys.add(items);
        }
        CausalPast dependencies = ledger.createEmptyPast();
        List<Key> keys = items.stream().map(WriteItem::key).toList();
        for (WriteItem item : items) {
            TransactionRecord writer = findWriter(item);
            if (writer != null && !writer.hasAppeared) {
                if (!keys.containsAll(writer.listWrittenKeys())) {
                    throw createViolation("%s writes %s, but its entry has %s", writer, writer.listWrittenKeys(), keys);
                }
                dependencies.uniteWith(writer.dependencies);
            }
            if (writer != null) {
                checkPublishedVersion(writer, item);
            }
            recordValue(item);
        }
        return dependencies;
    }

    /** This covers the transactions that a change of the leader has left without a reply. */
    private static void checkPublishedVersion(TransactionRecord writer, WriteItem item) {
        KeyHistory.Floor floor = Objects.requireNonNull(writer.floorsByKey.get(item.key()));
        if (!item.version().isNewerThan(floor.version())) {
            throw createViolation(
                    "%s wrote %s at %s; expected a version above %s", writer, item.key(), item.version(), floor);
        }
        WriteRecord failed = writer.dependencies.findOwnIndeterminate();
        if (failed != null && !item.version().isNewerThan(failed.getVersion())) {
            throw createViolation(
                    "%s wrote %s at %s, below its session's failed %s", writer, item.key(), item.version(), failed);
        }
    }

    /**
     * Checks that an atomic batch that took effect has one winner at all the keys that it shares with a transaction, whose results have one
     * revision. One that was acknowledged must not lie between two transactions of a decision either.
     */
    private void checkBatches() {
        for (List<WriteItem> decision : decisionsOfSeveralKeys) {
            checkBatches(decision, WriteRecord::wasAcknowledged);
            decision.stream()
                    .collect(Collectors.groupingBy(result -> result.version().revision()))
                    .values()
                    .forEach(results -> checkBatches(results, write -> write.wasRead));
        }
    }

    private void checkBatches(List<WriteItem> results, Predicate<WriteRecord> hasTakenEffect) {
        var winningBatches = new HashSet<List<WriteRecord>>();
        var losingBatches = new HashSet<List<WriteRecord>>();
        for (WriteItem result : results) {
            for (WriteRecord write : ledger.getWrites(result.key())) {
                if (!write.isResult() && write.batch.stream().anyMatch(hasTakenEffect)) {
                    (write.getVersion().isNewerThan(result.version()) ? winningBatches : losingBatches)
                            .add(write.batch);
                    if (winningBatches.contains(write.batch) && losingBatches.contains(write.batch)) {
                        throw createViolation(
                                "the %s batch %s splits the results %s", write.outcome, write.batch, results);
                    }
                }
            }
        }
    }

    private void checkRead(
            TransactionRecord record, Key key, KeyHistory.Floor floor, @Nullable WriteItem item, CausalPast past) {
        for (Condition condition : record.transaction.conditions()) {
            if (condition.key().equals(key) && !testCondition(condition, item)) {
                throw createViolation("%s ran although %s is false for %s", record, condition, String.valueOf(item));
            }
        }
        if (item == null) {
            deferredChecks.add(getHistory(key).recordAbsence(record, floor));
            return;
        }
        getHistory(key).checkPresent(record, floor, item);
        recordValue(item);
        if (item.version().revision() == 0) {
            WriteRecord write = ledger.getWrite(key, item.version(), item.value());
            write.wasRead = true;
            past.addWrite(write);
        } else {
            ledger.acknowledgeResult(past, key, item.version());
        }
    }

    private void checkDecrement(
            TransactionRecord record, Step.Add step, KeyHistory.Floor floor, StepResult result, CausalPast past) {
        Version version = result.version();
        if (version == null) {
            Objects.requireNonNull(countersByKey.get(step.key())).checkExhausted(record, step.minimum());
        } else if (result.number() < step.minimum() || !version.isNewerThan(floor.version())) {
            throw createViolation("%s of %s has %s; expected a version above %s", step, record, result, floor);
        } else {
            checkRead(
                    record,
                    step.key(),
                    floor,
                    new WriteItem(step.key(), version, Counters.encodeCounter(result.number()), Versioned.NO_EXPIRY),
                    past);
        }
    }

    private void recordValue(WriteItem item) {
        TransactionRecord writer = findWriter(item);
        CounterHistory counter = countersByKey.get(item.key());
        if (writer != null) {
            writer.hasAppeared = true;
            checkNotRejected(writer);
        } else if (counter != null) {
            counter.addValue(
                    item.version(),
                    Counters.parseCounter(Objects.requireNonNull(item.value())).orElseThrow());
        }
    }

    private @Nullable TransactionRecord findWriter(WriteItem item) {
        byte[] value = item.value();
        return value == null ? null : writersByValue.get(ByteBuffer.wrap(value));
    }

    private KeyHistory getHistory(Key key) {
        return Objects.requireNonNull(historiesByKey.get(key));
    }

    /** {@code item} is null if the key is absent. */
    private static boolean testCondition(Condition condition, @Nullable WriteItem item) {
        return condition instanceof Condition.VersionEquals expected
                ? item != null && item.version().equals(expected.version())
                : item == null;
    }

    private static void checkNotRejected(TransactionRecord record) {
        if (record.hasAppeared && record.outcome == WriteRecord.Outcome.REJECTED) {
            throw new Violation(
                    Violation.Kind.REJECTED_WRITE_STORED,
                    record + " was reported as not applied, but its value has appeared");
        }
    }
}
