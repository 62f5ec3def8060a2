package io.causalkv.checker;

import io.causalkv.checker.history.Access;
import io.causalkv.checker.history.DataOperation;
import io.causalkv.checker.history.History;
import io.causalkv.checker.history.Outcome;
import io.causalkv.checker.history.RowType;
import io.causalkv.checker.history.TransactionLog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks that transactions are linearizable, see every acknowledged write, and overwrite none that they have not read. */
final class TransactionChecker {
    private final History history;
    private final TransactionLog log;
    private final Findings findings;
    private final List<DataOperation> transactions;

    /** For each transaction, those that read or overwrite its writes, or overwrite what it has read. */
    private final IdentityHashMap<DataOperation, List<DataOperation>> successors = new IdentityHashMap<>();

    private final IdentityHashMap<DataOperation, Integer> predecessorCounts = new IdentityHashMap<>();

    TransactionChecker(History history, Findings findings) {
        this.history = history;
        this.findings = findings;
        log = history.getTransactionLog();
        transactions = log.getOperations().stream()
                .filter(operation -> operation.isTransaction() && operation.outcome() == Outcome.OK)
                .sorted(Comparator.comparingLong(DataOperation::startMicros))
                .toList();
    }

    void checkTransactions() {
        var unfinished = new ArrayDeque<>(log.getOperations().stream()
                .filter(operation -> operation.outcome() == Outcome.OK)
                .sorted(Comparator.comparingLong(DataOperation::endMicros))
                .toList());
        var newestByKey = new HashMap<Integer, Access>();
        for (DataOperation transaction : transactions) {
            while (endsBefore(unfinished.element(), transaction)) {
                DataOperation finished = unfinished.remove();
                Stream.concat(
                                finished.writes().stream(),
                                finished.reads().stream().filter(_ -> finished.isTransaction()))
                        .filter(access -> access.type() != RowType.READ_ABSENT)
                        .forEach(access ->
                                newestByKey.merge(access.key(), access, BinaryOperator.maxBy(Access.VERSION_ORDER)));
            }
            for (Access read : transaction.reads()) {
                checkRecency(transaction, read, newestByKey.get(read.key()));
                addReadEdges(transaction, read);
            }
            transaction.writes().forEach(write -> checkWrite(transaction, write));
        }
        checkSerialOrder();
    }

    private void checkRecency(DataOperation transaction, Access read, @Nullable Access newest) {
        boolean isStale = newest != null
                && (read.type() == RowType.READ_ABSENT
                        ? log.getWrites(read.key()).tailMap(newest, true).values().stream()
                                .noneMatch(write -> mayBeAbsent(write, transaction))
                        : Access.VERSION_ORDER.compare(read, newest) < 0);
        if (isStale && !(read.type() == RowType.READ_ABSENT && hasUnknownRemoval(read.key(), transaction))) {
            reportViolation(
                    ViolationType.STALE_TRANSACTION,
                    transaction,
                    read.key(),
                    "a transaction missed a write that had completed");
        }
    }

    private void checkWrite(DataOperation transaction, Access write) {
        Map.Entry<Access, TransactionLog.Write> previous =
                log.getWrites(write.key()).lowerEntry(write);
        addEdge(previous == null ? null : previous.getValue().writer(), transaction);
        for (Access read : transaction.reads()) {
            if (read.key() == write.key()
                    && !isReadOf(transaction, read, previous == null ? null : previous.getValue())) {
                reportViolation(
                        ViolationType.LOST_UPDATE,
                        transaction,
                        write.key(),
                        "a transaction replaced a version that it had not read");
            }
        }
    }

    private boolean isReadOf(DataOperation transaction, Access read, TransactionLog.@Nullable Write write) {
        return read.type() == RowType.READ_ABSENT
                ? write == null || mayBeAbsent(write, transaction) || hasUnknownRemoval(read.key(), transaction)
                : write != null && Access.VERSION_ORDER.compare(read, write.access()) == 0;
    }

    private boolean mayBeAbsent(TransactionLog.Write write, DataOperation reader) {
        DataOperation writer = write.writer();
        if (!write.access().type().hasValue()) {
            return writer == null || !endsBefore(reader, writer);
        }
        return writer != null
                && writer.timeToLiveMicros() != null
                && writer.startMicros() + writer.timeToLiveMicros()
                        <= reader.endMicros() + history.getClockErrorMicros();
    }

    /** An absent result names no version, so it may come from an indeterminate write that nobody else has observed. */
    private boolean hasUnknownRemoval(int key, DataOperation reader) {
        return log.getIndeterminateWrites(key).stream().anyMatch(write -> mayBeAbsent(write, reader));
    }

    private void addReadEdges(DataOperation transaction, Access read) {
        NavigableMap<Access, TransactionLog.Write> writes = log.getWrites(read.key());
        Map.Entry<Access, TransactionLog.Write> next = null;
        if (read.type() != RowType.READ_ABSENT) {
            TransactionLog.Write source = writes.get(read);
            addEdge(source == null ? null : source.writer(), transaction);
            next = writes.higherEntry(read);
        } else if (writes.values().stream().noneMatch(write -> mayBeAbsent(write, transaction))
                && !hasUnknownRemoval(read.key(), transaction)) {
            next = writes.firstEntry();
        }
        addEdge(transaction, next == null ? null : next.getValue().writer());
    }

    @SuppressWarnings("ReferenceEquality") // Two operations may have equal fields.
    private void addEdge(@Nullable DataOperation earlier, @Nullable DataOperation later) {
        if (earlier != null && later != null && earlier != later && earlier.isTransaction() && later.isTransaction()) {
            successors.computeIfAbsent(earlier, _ -> new ArrayList<>()).add(later);
            predecessorCounts.merge(later, 1, Integer::sum);
        }
    }

    /** Sorts topologically. A transaction is ready once it has no predecessor left, and none that is left ended before it. */
    private void checkSerialOrder() {
        var ready = new PriorityQueue<>(Comparator.comparingLong(DataOperation::startMicros));
        transactions.stream()
                .filter(each -> !predecessorCounts.containsKey(each))
                .forEach(ready::add);
        Set<DataOperation> sorted = Collections.newSetFromMap(new IdentityHashMap<>());
        for (DataOperation oldest : transactions.stream()
                .sorted(Comparator.comparingLong(DataOperation::endMicros))
                .toList()) {
            while (!sorted.contains(oldest)) {
                DataOperation next = ready.poll();
                if (next == null || endsBefore(oldest, next)) {
                    int key = (oldest.reads().isEmpty() ? oldest.writes() : oldest.reads())
                            .getFirst()
                            .key();
                    reportViolation(
                            ViolationType.NOT_LINEARIZABLE,
                            oldest,
                            key,
                            "no order of the transactions agrees with their results and times");
                    return;
                }
                sorted.add(next);
                for (DataOperation successor : successors.getOrDefault(next, List.of())) {
                    if (predecessorCounts.merge(successor, -1, Integer::sum) == 0) {
                        ready.add(successor);
                    }
                }
            }
        }
    }

    private boolean endsBefore(DataOperation earlier, DataOperation later) {
        return earlier.endMicros() + history.getClockErrorMicros() < later.startMicros();
    }

    private void reportViolation(ViolationType type, DataOperation transaction, int key, String cause) {
        findings.addViolation(
                type,
                () -> new Violation(
                        type,
                        "key " + history.getKeyName(key) + ": " + cause,
                        Stream.concat(transaction.reads().stream(), transaction.writes().stream())
                                .map(access -> String.format(
                                        Locale.ROOT,
                                        "[%.6f s, %.6f s] session %s: %s %s, version (%d, %d, %d)",
                                        transaction.startMicros() / 1e6,
                                        transaction.endMicros() / 1e6,
                                        history.getSessionName(transaction.session()),
                                        access.type().name().toLowerCase(Locale.ROOT),
                                        history.getKeyName(access.key()),
                                        access.timestamp(),
                                        access.versionId(),
                                        access.revision()))
                                .toList()));
    }
}
