package io.causalkv.client.engine;

import io.causalkv.client.model.ClientHealth;
import io.causalkv.client.model.Failure;
import io.causalkv.client.model.FeedCursor;
import io.causalkv.client.model.FeedPage;
import io.causalkv.client.model.FeedStart;
import io.causalkv.client.model.Mutation;
import io.causalkv.client.model.ReadResult;
import io.causalkv.client.model.ScanPage;
import io.causalkv.client.model.VersionedValue;
import io.causalkv.client.model.WriteOutcome;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.InvalidInputException;
import io.causalkv.core.Key;
import io.causalkv.core.KeyRange;
import io.causalkv.core.Limits;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Site;
import io.causalkv.core.transaction.Transaction;
import io.causalkv.core.transaction.TransactionOutcome;
import io.causalkv.core.wire.PartitionSlice;
import io.causalkv.core.wire.Request;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs the operations of any number of sessions against one cluster. Not thread-safe: one thread calls all methods and
 * delivers all connection events.
 *
 * <p>Every operation ends in exactly one call of its callback, invalid arguments included. That call may happen before
 * the method returns, so a callback that starts the next operation must guard against unbounded recursion. Operations
 * of one session that overlap in time are concurrent: neither is ordered after the other, and the session afterwards
 * covers both.
 */
public final class ClientEngine {
    /** The interval at which the host calls {@link #handleTick}. */
    public static final long TICK_MICROS = 10_000;

    public static final int NO_NODE = -1;

    public static final int MAX_MULTI_GET_KEYS = 4096;
    public static final int MAX_MULTI_GET_BYTES = 64 << 20;

    private final Dispatcher dispatcher;
    private final List<PolledTask> tasks = new ArrayList<>();

    public ClientEngine(EngineConfig config, EngineHost host) {
        dispatcher = new Dispatcher(config, host);
    }

    /** Supplies the cluster map, so that no seed is needed. Ignored unless it is the first or has a higher epoch. */
    public void installMap(ClusterMap map) {
        dispatcher.installMap(map, 0);
    }

    /** Reports the map once there is one, or a failure once every seed has failed. */
    public void awaitMap(Callback<ClusterMap> callback) {
        Failure terminal = dispatcher.getTerminalFailure();
        if (terminal != null) {
            callback.handleFailure(terminal);
        } else if (dispatcher.findMap() != null) {
            callback.handleSuccess(dispatcher.getMap());
        } else {
            dispatcher.discovery.addWaiter(callback);
        }
    }

    public void handleTick() {
        dispatcher.handleTick();
        advanceTasks();
    }

    public @Nullable ClusterMap getMap() {
        return dispatcher.findMap();
    }

    /** Returns the estimate of cluster time in microseconds, or 0 if no node has reported it. */
    public long getClusterTimeMicros() {
        return toClusterMicros(dispatcher.host.getMonotonicMicros());
    }

    /** As {@link #getClusterTimeMicros}, at the host's time {@code monotonicMicros}. */
    public long toClusterMicros(long monotonicMicros) {
        return dispatcher.view.getClusterTime(monotonicMicros);
    }

    /** As {@link #getClusterTimeMicros}, but an upper bound. A time to live counts from it. */
    public long getMaxClusterTimeMicros() {
        return dispatcher.view.getMaxClusterTime(dispatcher.host.getMonotonicMicros());
    }

    /** Returns the bound site, or null before the first map. During a return, it is the site that is being left. */
    public @Nullable Site getBoundSite() {
        SiteSelector selector = dispatcher.findSelector();
        return selector == null ? null : selector.getCurrent().getSite();
    }

    /** Within a success callback, returns the site that the operation was bound to. */
    public @Nullable Site getServingSite() {
        return dispatcher.servingSite;
    }

    /** Within a success callback, returns whether the cache answered the operation without a node. */
    public boolean wasServedFromCache() {
        return dispatcher.outcomeNodeId == NO_NODE;
    }

    /** Within a callback, returns the node at which the last request succeeded or failed, or {@link #NO_NODE}. */
    public int getOutcomeNodeId() {
        return dispatcher.outcomeNodeId;
    }

    public EngineCounters getCounters() {
        return dispatcher.counters;
    }

    public void getValue(SessionState session, Key key, Callback<ReadResult> callback) {
        if (checkSession(session, key, callback)) {
            new GetOperation(dispatcher, session, key, callback).startRead();
        }
    }

    /** As {@link #getValue}, but never from the cache, which may lack a write that the session does not depend on. */
    public void getUncachedValue(SessionState session, Key key, Callback<ReadResult> callback) {
        if (checkSession(session, key, callback)) {
            new GetOperation(dispatcher, session, key, callback).startOperation();
        }
    }

    /** Reads {@code keys} from one causally consistent snapshot. The results are in the order of the keys. */
    public void getValues(SessionState session, List<Key> keys, Callback<List<ReadResult>> callback) {
        getValues(session, keys, addedBytes -> {}, callback);
    }

    /**
     * As the method without a listener.
     *
     * @param memoryListener sees by how many bytes each result changes what the read holds, and may end the read with an
     *     {@link InvalidInputException}
     */
    public void getValues(
            SessionState session, List<Key> keys, LongConsumer memoryListener, Callback<List<ReadResult>> callback) {
        getValues(session, keys, List.of(), memoryListener, callback);
    }

    /** As the method without {@code reservedKeys}, whose results follow the others and do not count toward the key limit. */
    public void getValues(
            SessionState session,
            List<Key> keys,
            List<Key> reservedKeys,
            LongConsumer memoryListener,
            Callback<List<ReadResult>> callback) {
        if (keys.isEmpty()) {
            callback.handleSuccess(List.of());
        } else if (keys.size() > MAX_MULTI_GET_KEYS) {
            rejectArgument(
                    callback,
                    String.format(
                            Locale.ROOT, "multi-get has %d keys; the limit is %d", keys.size(), MAX_MULTI_GET_KEYS));
        } else if (checkSession(session, keys.get(0), callback) && admitCall(callback)) {
            List<Key> allKeys = reservedKeys.isEmpty()
                    ? keys
                    : Stream.concat(keys.stream(), reservedKeys.stream()).toList();
            new MultiGet(dispatcher, session, allKeys, memoryListener, dispatcher.callQuota.releaseOnOutcome(callback))
                    .startRead(this::startTask);
        }
    }

    /** Reads the first page of {@code range}, with at most {@code limit} items. */
    public void scanRange(SessionState session, KeyRange range, int limit, Callback<ScanPage> callback) {
        scanRange(session, range, limit, Request.ScanMode.MASKED, callback);
    }

    /** As the other overload, for the rows of {@code mode}. */
    public void scanRange(
            SessionState session, KeyRange range, int limit, Request.ScanMode mode, Callback<ScanPage> callback) {
        if (checkLimit(limit, callback) && checkSession(session, range.start(), callback)) {
            new ScanOperation(dispatcher, session, range, limit, mode, callback).startOperation();
        }
    }

    /**
     * Reports the first item of up to {@code limit} partitions, in key order.
     *
     * @param keyspace empty for all keyspaces
     * @param start null, or where the previous page has ended
     */
    public void listPartitions(
            SessionState session, String keyspace, @Nullable Key start, int limit, Callback<PartitionSlice> callback) {
        listPartitions(session, keyspace, start, limit, key -> true, callback);
    }

    /** As above, but may omit the partitions that {@code isRequired} rejects. None of them is scanned, so none can fail the call. */
    public void listPartitions(
            SessionState session,
            String keyspace,
            @Nullable Key start,
            int limit,
            Predicate<Key> isRequired,
            Callback<PartitionSlice> callback) {
        if (checkLimit(limit, callback) && admitFanOut(session, callback)) {
            startTask(new PartitionListing(
                    dispatcher,
                    session,
                    keyspace,
                    start,
                    limit,
                    isRequired,
                    dispatcher.callQuota.releaseOnOutcome(callback)));
        }
    }

    /** Reports a cursor of all shards of the change feed of {@code keyspace}. */
    public void openFeed(SessionState session, String keyspace, FeedStart start, Callback<FeedCursor> callback) {
        if (admitFanOut(session, callback)) {
            startTask(new FeedOpening(
                    dispatcher, session, keyspace, start, dispatcher.callQuota.releaseOnOutcome(callback)));
        }
    }

    /** Reads up to {@code limit} changes from each shard of {@code cursor}. */
    public void readChanges(SessionState session, FeedCursor cursor, int limit, Callback<FeedPage> callback) {
        readChanges(session, cursor, limit, addedBytes -> {}, callback);
    }

    /** As the method without a listener, which sees the size of each shard's page, and may end the read as in {@link #getValues}. */
    public void readChanges(
            SessionState session,
            FeedCursor cursor,
            int limit,
            LongConsumer memoryListener,
            Callback<FeedPage> callback) {
        if (checkLimit(limit, callback) && admitFanOut(session, callback)) {
            startTask(new FeedRead(
                    dispatcher,
                    session,
                    cursor,
                    limit,
                    memoryListener,
                    dispatcher.callQuota.releaseOnOutcome(callback)));
        }
    }

    /** Reads all of the ascending {@code range}, up to {@link Limits#MAX_RANGE_BYTES}, from one snapshot and within the timeout. */
    public void getRange(SessionState session, KeyRange range, Callback<List<ReadResult>> callback) {
        if (checkSession(session, range.start(), callback)) {
            long deadlineMicros = dispatcher.host.getMonotonicMicros() + dispatcher.config.timeoutMicros();
            new RangeRead<>(
                            dispatcher,
                            session,
                            range,
                            Limits.MAX_SCAN_ITEMS,
                            deadlineMicros,
                            page -> page,
                            () -> {},
                            callback)
                    .startSnapshot();
        }
    }

    /**
     * As {@link #getRange}, but the timeout applies to each page. The first may take 25 s more at a responsive replica.
     *
     * @param pageLimit the most items that one reply carries
     * @param pageConverter returns what the result keeps of each page, and may end the read with an {@link InvalidInputException}
     */
    public <T> void readRange(
            SessionState session,
            KeyRange range,
            int pageLimit,
            Function<List<ReadResult>, List<T>> pageConverter,
            Callback<List<T>> callback) {
        readRange(session, range, pageLimit, pageConverter, () -> {}, callback);
    }

    /** As the other overload. {@code restartListener} runs whenever the read drops its pages and starts a new snapshot. */
    public <T> void readRange(
            SessionState session,
            KeyRange range,
            int pageLimit,
            Function<List<ReadResult>, List<T>> pageConverter,
            Runnable restartListener,
            Callback<List<T>> callback) {
        if (checkSession(session, range.start(), callback)) {
            new RangeRead<>(
                            dispatcher,
                            session,
                            range,
                            pageLimit,
                            RangeRead.NO_DEADLINE,
                            pageConverter,
                            restartListener,
                            callback)
                    .startSnapshot();
        }
    }

    /** Writes {@code value}, which is not copied: a hedged attempt may still read it after the callback. */
    public void putValue(SessionState session, Key key, byte[] value, Callback<Version> callback) {
        applyMutation(session, new Mutation(key, value), callback);
    }

    /** Puts or deletes one key. See {@link #putValue}. */
    public void applyMutation(SessionState session, Mutation mutation, Callback<Version> callback) {
        if ((mutation.value() == null || checkValue(mutation.value(), callback))
                && checkSession(session, mutation.key(), callback)) {
            new WriteOperation(dispatcher, session, mutation, callback).startOperation();
        }
    }

    /** Applies writes to distinct keys of one partition as one write, with one version. See {@link #putValue}. */
    public void writeAtomically(SessionState session, List<Mutation> mutations, Callback<Version> callback) {
        WriteOperation operation;
        try {
            operation = WriteOperation.createBatch(dispatcher, session, mutations, callback);
        } catch (InvalidInputException e) {
            callback.handleFailure(new Failure(e.getCode(), String.valueOf(e.getMessage())));
            return;
        }
        if (checkSession(session, operation.key, callback)) {
            operation.startOperation();
        }
    }

    /** Runs {@code transaction} at the leader of its partition. Its values are not copied. */
    public void runTransaction(SessionState session, Transaction transaction, Callback<TransactionOutcome> callback) {
        if (checkSession(session, transaction.getKey(), callback)) {
            new TransactionOperation(dispatcher, session, transaction, callback).startOperation();
        }
    }

    /** Writes {@code item} at its own version, outside any session. */
    public void importValue(VersionedValue item, Callback<Version> callback) {
        importValue(item, Context.EMPTY, callback);
    }

    /** As {@link #importValue(VersionedValue, Callback)}, with {@code dependencies} as the write's context. */
    public void importValue(VersionedValue item, Context dependencies, Callback<Version> callback) {
        if (checkValue(item.value(), callback)) {
            WriteOperation.createImport(dispatcher, item, dependencies, callback)
                    .startOperation();
        }
    }

    /** As {@link #importValue}, unless a read shows that the key already has that version or a newer one. */
    public void importValueIfMissing(VersionedValue item, Context dependencies, Callback<Version> callback) {
        getValue(
                new SessionState(),
                item.key(),
                Callback.of(
                        result -> {
                            Version storedVersion = result.version();
                            if (storedVersion == null || item.version().isNewerThan(storedVersion)) {
                                importValue(item, dependencies, callback);
                            } else {
                                callback.handleSuccess(item.version());
                            }
                        },
                        failure -> importValue(item, dependencies, callback)));
    }

    public void deleteValue(SessionState session, Key key, Callback<Version> callback) {
        applyMutation(session, new Mutation(key, null), callback);
    }

    /**
     * Applies independent writes to distinct keys, and reports their outcomes in the same order. The batch is not
     * atomic, and ends within the timeout. The callback gets a failure only if no write was attempted.
     */
    public void writeBatch(SessionState session, List<Mutation> mutations, Callback<List<WriteOutcome>> callback) {
        startBatch(
                session,
                mutations.stream().map(List::of).toList(),
                dispatcher.host.getMonotonicMicros() + dispatcher.config.timeoutMicros(),
                callback);
    }

    /**
     * As {@link #writeBatch}, for valid atomic batches. Each has one outcome, with its first key. The timeout applies to each
     * batch, and to the final wait for their replication.
     */
    public void writeAtomicBatches(
            SessionState session, List<List<Mutation>> batches, Callback<List<WriteOutcome>> callback) {
        startBatch(session, batches, Long.MAX_VALUE, callback);
    }

    private void startBatch(
            SessionState session,
            List<List<Mutation>> writes,
            long deadlineMicros,
            Callback<List<WriteOutcome>> callback) {
        List<Mutation> mutations = writes.stream().flatMap(List::stream).toList();
        var keys = new HashSet<Key>();
        for (Mutation mutation : mutations) {
            if (!keys.add(mutation.key())) {
                rejectArgument(
                        callback,
                        "batch has two writes to key %s, whose order would be undefined".formatted(mutation.key()));
                return;
            }
            if (mutation.value() != null && !checkValue(mutation.value(), callback)) {
                return;
            }
        }
        if ((mutations.isEmpty() || checkSession(session, mutations.get(0).key(), callback)) && admitCall(callback)) {
            startTask(new BatchWrite(
                    dispatcher, session, writes, deadlineMicros, dispatcher.callQuota.releaseOnOutcome(callback)));
        }
    }

    /**
     * Reports the state to encode as the token of {@code session}: at once a copy if that fits a token, and
     * otherwise, within 3 seconds, a compacted copy. Fails with TOO_MANY_DEPENDENCIES if no copy fits.
     */
    public void compactSession(SessionState session, Callback<SessionState> callback) {
        SessionState snapshot = TokenBudget.findFittingSnapshot(session);
        if (snapshot != null) {
            callback.handleSuccess(snapshot);
        } else {
            startTask(new TokenCompaction(dispatcher, session, TokenBudget::fitsToken, callback));
        }
    }

    /** As {@link #compactSession}, but also waits briefly for a context that {@link TokenBudget#fitsCookie fits a cookie}. */
    public void compactForCookie(SessionState session, Callback<SessionState> callback) {
        SessionState snapshot = session.copyState();
        if (TokenBudget.fitsCookie(snapshot.getContext())) {
            callback.handleSuccess(snapshot);
        } else {
            startTask(new TokenCompaction(dispatcher, session, TokenBudget::fitsCookie, callback));
        }
    }

    /**
     * Reports the session of a token: within the call, unless the token is ahead of the engine's estimate of cluster time.
     *
     * @param decoder decodes the token at a given cluster time, or throws an {@link InvalidInputException}
     */
    public void importToken(LongFunction<SessionState> decoder, Callback<SessionState> callback) {
        startTask(new TokenImport(dispatcher, decoder, callback));
    }

    /** Reports a token of the engine's user that covers {@code token}, which another user or the cluster has signed. */
    public void exchangeToken(byte[] token, Callback<byte[]> callback) {
        if (admitCall(callback)) {
            startTask(new TokenExchange(dispatcher, token, dispatcher.callQuota.releaseOnOutcome(callback)));
        }
    }

    /** Reports the user's token keys repeatedly, in the format of {@link io.causalkv.core.wire.TokenKeysCodec}. */
    public void watchTokenKeys(Callback<byte[]> listener) {
        dispatcher.tokenKeys.startFetching(listener);
        dispatcher.pings.requestPing();
    }

    /** Succeeds once the listener of {@link #watchTokenKeys} has received the keys again. */
    public void refreshTokenKeys(long maxWaitMicros, Callback<Boolean> callback) {
        if (admitCall(callback)) {
            startTask(new TokenKeyRefresh(dispatcher, maxWaitMicros, dispatcher.callQuota.releaseOnOutcome(callback)));
        }
    }

    /** Reports within a second whether an available site answers. It never fails. */
    public void checkHealth(Callback<ClientHealth> callback) {
        startTask(new HealthCheck(dispatcher, callback));
    }

    /** Returns whether the engine was closed, or has stopped because a seed refused it or its site is unknown. */
    public boolean isClosed() {
        return dispatcher.getTerminalFailure() != null;
    }

    /** Fails all current and future operations with CLOSED, and closes all connections. */
    public void close() {
        dispatcher.stopEngine(new Failure(ErrorCode.CLOSED, "the client is closed"));
        advanceTasks();
    }

    private void startTask(PolledTask task) {
        try {
            task.advanceTask();
        } finally {
            if (!task.isFinished()) {
                tasks.add(task);
            }
        }
    }

    private void advanceTasks() {
        if (!tasks.isEmpty()) {
            List.copyOf(tasks).forEach(PolledTask::advanceTask);
            tasks.removeIf(PolledTask::isFinished);
        }
    }

    /** Counts a call that consists of several operations as one. */
    private boolean admitCall(Callback<?> callback) {
        boolean admitted = dispatcher.callQuota.tryAcquire();
        if (!admitted) {
            callback.handleFailure(OperationQuota.EXHAUSTED);
        }
        return admitted;
    }

    private boolean admitFanOut(SessionState session, Callback<?> callback) {
        return checkSession(session, dispatcher.createRoutingKey(0), callback) && admitCall(callback);
    }

    /** Refuses a session that merges have made too large to send, and starts to compact it. */
    private boolean checkSession(SessionState session, Key key, Callback<?> callback) {
        int dotCount = session.getContext().getDotCount();
        if (dotCount <= Limits.MAX_CONTEXT_DOTS) {
            return true;
        }
        var failure = new Failure(
                ErrorCode.TOO_MANY_DEPENDENCIES,
                String.format(
                        Locale.ROOT,
                        "session has %d explicit dependencies; the limit is %d",
                        dotCount,
                        Limits.MAX_CONTEXT_DOTS));
        new CompactOperation(
                        dispatcher,
                        session,
                        key,
                        Callback.of(compacted -> callback.handleFailure(failure), callback::handleFailure))
                .startOperation();
        return false;
    }

    private static boolean checkLimit(int limit, Callback<?> callback) {
        boolean isValid = limit >= 1 && limit <= Limits.MAX_SCAN_ITEMS;
        if (!isValid) {
            rejectArgument(
                    callback,
                    String.format(Locale.ROOT, "scan limit=%d is outside [1, %d]", limit, Limits.MAX_SCAN_ITEMS));
        }
        return isValid;
    }

    private static boolean checkValue(byte[] value, Callback<?> callback) {
        try {
            Limits.checkValueSize(value.length);
            return true;
        } catch (InvalidInputException e) {
            callback.handleFailure(new Failure(e.getCode(), String.valueOf(e.getMessage())));
            return false;
        }
    }

    private static void rejectArgument(Callback<?> callback, String message) {
        callback.handleFailure(new Failure(ErrorCode.INVALID_REQUEST, message));
    }
}
