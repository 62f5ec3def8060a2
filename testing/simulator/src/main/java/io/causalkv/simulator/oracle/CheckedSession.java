package io.causalkv.simulator.oracle;

import io.causalkv.client.engine.Callback;
import io.causalkv.client.engine.SessionState;
import io.causalkv.client.model.Failure;
import io.causalkv.client.model.FeedCursor;
import io.causalkv.client.model.FeedPage;
import io.causalkv.client.model.FeedStart;
import io.causalkv.client.model.Mutation;
import io.causalkv.client.model.ReadResult;
import io.causalkv.client.model.ScanPage;
import io.causalkv.client.model.WriteOutcome;
import io.causalkv.client.token.TokenCodec;
import io.causalkv.core.Expiration;
import io.causalkv.core.Key;
import io.causalkv.core.KeyRange;
import io.causalkv.core.Version;
import io.causalkv.core.Versioned;
import io.causalkv.core.transaction.Transaction;
import io.causalkv.core.wire.PartitionSlice;
import io.causalkv.simulator.host.SimulatedClient;
import io.causalkv.simulator.host.SimulatedCluster;
import io.causalkv.simulator.oracle.ReadChecker.Observation;
import io.causalkv.simulator.runtime.Environment;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A client session together with its true causal past, against which every result is checked. Operations may overlap:
 * each depends on those that ended before it began.
 */
public final class CheckedSession {
    private final String name;
    private final SimulatedCluster cluster;
    private final Environment environment;
    private final WriteLedger ledger;
    private final ReadChecker readChecker;
    private final OperationListener listener;
    private final TokenCodec tokenCodec;
    private final SessionState state;
    private final CausalPast past;
    private SimulatedClient client;

    public CheckedSession(
            String name,
            SimulatedCluster cluster,
            WriteLedger ledger,
            OperationListener listener,
            SimulatedClient client) {
        this(name, cluster, ledger, listener, client, new SessionState(), ledger.createEmptyPast());
    }

    CheckedSession(
            String name,
            SimulatedCluster cluster,
            WriteLedger ledger,
            OperationListener listener,
            SimulatedClient client,
            SessionState state,
            CausalPast past) {
        this.state = state;
        this.past = past;
        this.name = name;
        this.cluster = cluster;
        this.ledger = ledger;
        this.listener = listener;
        this.client = client;
        environment = cluster.getEnvironment();
        readChecker = new ReadChecker(ledger, cluster::hasReachedTime);
        tokenCodec = new TokenCodec(cluster.getMap().getClusterId(), List.of());
    }

    public SessionState getState() {
        return state;
    }

    public void moveToClient(SimulatedClient newClient) {
        client = newClient;
    }

    /** Exports the token of {@code source} as text, and merges it into this session. */
    public void importToken(CheckedSession source) {
        environment.traceOperation(() -> name + " imports the token of " + source.name);
        long clusterTimeMicros = Math.max(cluster.getTrueTimeMicros(), source.state.getMaxTimestamp());
        state.mergeState(tokenCodec.decodeText(tokenCodec.encodeText(source.state), clusterTimeMicros));
        past.continueSession(source.past);
        environment.counters().incrementSum("operation.import_token");
    }

    public void getValue(Key key, Callback<ReadResult> callback) {
        client.getEngine()
                .getValue(
                        state, key, beginRead("get", List.of(key), result -> List.of(toObservation(result)), callback));
    }

    public void getValues(List<Key> keys, Callback<List<ReadResult>> callback) {
        client.getEngine()
                .getValues(
                        state, keys, beginRead("multi_get", keys, results -> toObservations(keys, results), callback));
    }

    public void scanRange(KeyRange range, int limit, Callback<ScanPage> callback) {
        List<Key> keys = listKeys(range);
        client.getEngine()
                .scanRange(
                        state,
                        range,
                        limit,
                        beginRead("scan", keys, page -> toObservations(keys, limit, page), callback));
    }

    public void readRange(KeyRange range, int pageLimit, Callback<List<ReadResult>> callback) {
        List<Key> keys = listKeys(range);
        client.getEngine()
                .readRange(
                        state,
                        range,
                        pageLimit,
                        page -> page,
                        beginRead(
                                "range",
                                keys,
                                items -> toObservations(keys, keys.size(), new ScanPage(items, null)),
                                callback));
    }

    /** Lists one page of partitions. An empty {@code keyspace} stands for all. */
    public void listPartitions(String keyspace, @Nullable Key start, int limit, Callback<PartitionSlice> callback) {
        var checker = new ListingChecker(ledger, readChecker, keyspace, start, limit);
        client.getEngine()
                .listPartitions(
                        state,
                        keyspace,
                        start,
                        limit,
                        beginShardRead("listing", keyspace + " from " + start, checker::checkPage, callback));
    }

    public void openFeed(String keyspace, FeedStart start, Callback<FeedCursor> callback) {
        client.getEngine()
                .openFeed(state, keyspace, start, beginShardRead("feed_opening", start.name(), (_, _) -> {}, callback));
    }

    /** Checks each change as a get. */
    public void readChanges(FeedCursor cursor, int limit, Callback<FeedPage> callback) {
        BiConsumer<CausalPast, FeedPage> checker = (readPast, page) -> {
            environment.traceOperation(() -> name + " reaches " + page.cursor().partsByShardId());
            environment.counters().addToSum("feed.changes", page.changes().size());
            CausalPast initialPast = readPast.copyPast();
            for (ReadResult change : page.changes()) {
                WriteRecord required = initialPast.findNewest(ledger.getKeyIndex(change.key()));
                // Consumers still run after an operator has given up a write, on which surviving ones may depend.
                boolean isLost = required != null && required.lossAccepted;
                CausalPast changePast = isLost ? ledger.createEmptyPast() : initialPast.copyPast();
                readChecker.checkSnapshot(changePast, List.of(toObservation(change)));
                readPast.uniteWith(changePast);
            }
        };
        client.getEngine()
                .readChanges(
                        state,
                        cursor,
                        limit,
                        beginShardRead("feed", cursor.partsByShardId().toString(), checker, callback));
    }

    /** Puts a unique value. */
    public WriteRecord putValue(Key key, int paddingBytes, Callback<Version> callback) {
        return putValue(key, paddingBytes, Expiration.NEVER, callback);
    }

    public WriteRecord putValue(Key key, int paddingBytes, Expiration expiration, Callback<Version> callback) {
        return submitWrite(ledger.beginPut(past, key, paddingBytes), expiration, callback);
    }

    /** Requires {@link WriteLedger#canBeginDelete}. */
    public WriteRecord deleteValue(Key key, Callback<Version> callback) {
        return submitWrite(ledger.beginDelete(past, key), Expiration.NEVER, callback);
    }

    /** Puts a unique value under each of the distinct {@code keys}. The writes do not depend on each other. */
    public void putBatch(List<Key> keys, Runnable onDone) {
        long startMicros = beginOperation("batch", keys);
        List<WriteRecord> writes =
                keys.stream().map(key -> ledger.beginPut(past, key, 0)).toList();
        List<Mutation> mutations = writes.stream()
                .map(write -> new Mutation(write.getKey(), write.getValue()))
                .toList();
        client.getEngine()
                .writeBatch(
                        state,
                        mutations,
                        Callback.of(
                                outcomes -> {
                                    for (int index = 0; index < writes.size(); index++) {
                                        WriteOutcome outcome = outcomes.get(index);
                                        finishWrite(startMicros, writes.get(index), outcome.failure());
                                    }
                                    onDone.run();
                                },
                                failure -> {
                                    writes.forEach(write -> finishWrite(startMicros, write, failure));
                                    onDone.run();
                                }));
    }

    /** Writes an atomic batch, with a unique value in place of that of each put. Deletes require {@link WriteLedger#canBeginDelete}. */
    public void writeAtomically(List<Mutation> templates, Callback<Version> callback) {
        var writes = new ArrayList<WriteRecord>();
        var mutations = new ArrayList<Mutation>();
        for (Mutation template : templates) {
            Key key = template.key();
            writes.add(
                    template.value() == null
                            ? ledger.beginDelete(past, key)
                            : ledger.beginPut(past, key, template.value().length));
            mutations.add(new Mutation(key, writes.getLast().getValue(), template.expiration()));
        }
        ledger.joinBatch(writes);
        long startMicros = beginOperation("atomic_batch", writes);
        client.getEngine()
                .writeAtomically(
                        state,
                        mutations,
                        Callback.of(
                                version -> {
                                    writes.forEach(write -> finishWrite(startMicros, write, null));
                                    callback.handleSuccess(version);
                                },
                                failure -> {
                                    writes.forEach(write -> finishWrite(startMicros, write, failure));
                                    callback.handleFailure(failure);
                                }));
    }

    /** {@code transaction} must meet the requirements of {@link TransactionChecker}. */
    public void runTransaction(Transaction transaction, Runnable onDone) {
        TransactionChecker checker = ledger.getTransactions();
        TransactionRecord record = checker.beginTransaction(past, transaction, cluster::hasReachedTime);
        long startMicros = beginOperation("transaction", List.of(record, transaction));
        client.getEngine()
                .runTransaction(
                        state,
                        transaction,
                        Callback.of(
                                outcome -> {
                                    environment.traceOperation(() -> "%s %s returns %s: %s"
                                            .formatted(name, record, outcome, state.getContext()));
                                    environment
                                            .counters()
                                            .incrementSum(
                                                    outcome.isReplayed()
                                                            ? "transaction.replayed"
                                                            : outcome.isApplied()
                                                                    ? "transaction.applied"
                                                                    : "transaction.not_applied");
                                    checker.handleOutcome(record, outcome, past);
                                    listener.handleTokenChanged(state);
                                    onDone.run();
                                },
                                failure -> {
                                    environment.traceOperation(
                                            () -> "%s %s fails: %s".formatted(name, record, failure));
                                    checker.handleFailure(record, failure.isIndeterminate());
                                    environment.counters().incrementSum("transaction", record.outcome);
                                    listener.handleTransactionFailed(startMicros, transaction, failure);
                                    onDone.run();
                                }));
    }

    private List<Key> listKeys(KeyRange range) {
        List<Key> keys =
                ledger.getKeys().stream().filter(range::containsKey).sorted().toList();
        return range.isDescending() ? keys.reversed() : keys;
    }

    private WriteRecord submitWrite(WriteRecord write, Expiration expiration, Callback<Version> callback) {
        byte[] value = write.getValue();
        long startMicros = beginOperation(value == null ? "delete" : "put", write);
        Callback<Version> checkingCallback = Callback.of(
                version -> {
                    ledger.getWrite(write.getKey(), version, value);
                    finishWrite(startMicros, write, null);
                    callback.handleSuccess(version);
                },
                failure -> {
                    finishWrite(startMicros, write, failure);
                    callback.handleFailure(failure);
                });
        client.getEngine().applyMutation(state, new Mutation(write.getKey(), value, expiration), checkingCallback);
        return write;
    }

    private void finishWrite(long startMicros, WriteRecord write, @Nullable Failure failure) {
        WriteRecord.Outcome outcome = failure == null
                ? WriteRecord.Outcome.ACKNOWLEDGED
                : failure.isIndeterminate() ? WriteRecord.Outcome.INDETERMINATE : WriteRecord.Outcome.REJECTED;
        environment.traceOperation(
                () -> "%s %s %s: %s".formatted(name, write, outcome, failure == null ? state.getContext() : failure));
        environment.counters().incrementSum("write", outcome);
        ledger.finishWrite(past, write, outcome);
        if (failure == null) {
            listener.handleTokenChanged(state);
            listener.handleWriteAcknowledged(write);
        } else {
            listener.handleWriteFailed(startMicros, write, failure);
        }
    }

    private <T> Callback<T> beginRead(
            String type, List<Key> keys, Function<T, List<Observation>> toObservations, Callback<T> callback) {
        long startMicros = beginOperation(type, keys);
        CausalPast readPast = past.copyPast();
        return Callback.of(
                result -> {
                    List<Observation> observations = toObservations.apply(result);
                    environment.traceOperation(() -> "%s %s returns %s: %s"
                            .formatted(
                                    name,
                                    type,
                                    observations.stream()
                                            .map(readChecker::describeObservation)
                                            .toList(),
                                    state.getContext()));
                    environment.counters().incrementSum("read.served");
                    if (client.getEngine().wasServedFromCache()) {
                        environment.counters().incrementSum("read.cached");
                    }
                    environment
                            .counters()
                            .addToSum(
                                    "read.expired_values",
                                    observations.stream()
                                            .filter(observation -> observation instanceof Observation.Found found
                                                    && found.value() == null
                                                    && found.expiry() != Versioned.NO_EXPIRY)
                                            .count());
                    readChecker.checkSnapshot(readPast, observations);
                    past.uniteWith(readPast);
                    listener.handleTokenChanged(state);
                    callback.handleSuccess(result);
                },
                failure -> {
                    environment.traceOperation(() -> "%s %s %s fails: %s".formatted(name, type, keys, failure));
                    environment.counters().incrementSum("read.refused");
                    listener.handleReadFailed(startMicros, keys, readPast, state.getContext(), failure);
                    callback.handleFailure(failure);
                });
    }

    /** {@code checker} checks a result against the causal past at the start, and extends that past. */
    private <T> Callback<T> beginShardRead(
            String type, String subject, BiConsumer<CausalPast, T> checker, Callback<T> callback) {
        beginOperation(type, subject);
        CausalPast readPast = past.copyPast();
        return Callback.of(
                result -> {
                    environment.traceOperation(
                            () -> "%s %s returns %s: %s".formatted(name, type, result, state.getContext()));
                    environment.counters().incrementSum(type + ".served");
                    checker.accept(readPast, result);
                    past.uniteWith(readPast);
                    callback.handleSuccess(result);
                },
                failure -> {
                    environment.traceOperation(() -> "%s %s fails: %s".formatted(name, type, failure));
                    environment.counters().incrementSum(type + ".refused", failure.code());
                    callback.handleFailure(failure);
                });
    }

    private long beginOperation(String type, Object subject) {
        environment.traceOperation(
                () -> "%s@%s begins %s %s".formatted(name, client.getSite().name(), type, subject));
        environment.counters().incrementSum("operation." + type);
        listener.handleOperationBegun();
        return environment.getNowMicros();
    }

    private static Observation toObservation(ReadResult result) {
        Version version = result.version();
        if (version == null && result.isFound()) {
            throw new Violation(Violation.Kind.CORRUPT_DATA, "the value of %s has no version".formatted(result.key()));
        }
        return version == null
                ? new Observation.Absent(result.key())
                : new Observation.Found(result.key(), version, result.value(), result.expiry());
    }

    private static List<Observation> toObservations(List<Key> keys, List<ReadResult> results) {
        if (!results.stream().map(ReadResult::key).toList().equals(keys)) {
            throw new Violation(Violation.Kind.CORRUPT_DATA, "a multi-get of %s returned %s".formatted(keys, results));
        }
        return results.stream().map(CheckedSession::toObservation).toList();
    }

    /** Returns an observation of each of the ordered {@code rangeKeys} before the end of the page. */
    private static List<Observation> toObservations(List<Key> rangeKeys, int limit, ScanPage page) {
        KeyRange remainingRange = page.remainingRange();
        List<ReadResult> items = page.items();
        var observations = new ArrayList<Observation>();
        int itemIndex = 0;
        for (Key key : rangeKeys) {
            if (remainingRange == null || !remainingRange.containsKey(key)) {
                boolean returned =
                        itemIndex < items.size() && items.get(itemIndex).key().equals(key);
                observations.add(returned ? toObservation(items.get(itemIndex++)) : new Observation.Skipped(key));
            }
        }
        if (itemIndex < items.size() || items.size() > limit || !items.stream().allMatch(ReadResult::isFound)) {
            throw new Violation(
                    Violation.Kind.CORRUPT_DATA,
                    String.format(Locale.ROOT, "a scan of %s with limit=%d returned %s", rangeKeys, limit, page));
        }
        return observations;
    }
}
