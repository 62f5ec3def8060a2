package io.causalkv.client;

import io.causalkv.client.engine.Callback;
import io.causalkv.client.engine.SessionState;
import io.causalkv.client.model.CausalKvException;
import io.causalkv.client.model.Failure;
import io.causalkv.client.model.FeedCursor;
import io.causalkv.client.model.FeedPage;
import io.causalkv.client.model.FeedStart;
import io.causalkv.client.model.Mutation;
import io.causalkv.client.model.PartitionPage;
import io.causalkv.client.model.ReadResult;
import io.causalkv.client.model.ScanPage;
import io.causalkv.client.model.WriteOutcome;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.Expiration;
import io.causalkv.core.Key;
import io.causalkv.core.KeyRange;
import io.causalkv.core.PartitionHeader;
import io.causalkv.core.Utf8;
import io.causalkv.core.Version;
import io.causalkv.core.transaction.Receipt;
import io.causalkv.core.transaction.Transaction;
import io.causalkv.core.transaction.TransactionOutcome;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A sequence of causally ordered operations, usually those of one user. A session sees its own writes, never sees a key
 * go back to an older version, and sees everything that was written causally before what it reads. This holds at every
 * site and through crashes, outages and partitions: a read that could break it fails instead. The exceptions, under
 * "Fault model" in docs/guarantees.md, need lost data at two replicas, or an old image, clone or memory snapshot of a
 * machine.
 *
 * <p>An operation is ordered after those that completed before it started. A session is thread-safe, but operations
 * that overlap in time are not ordered with each other.
 *
 * <p>A failed operation throws {@link CausalKvException}, or completes its future with one. Futures complete on a
 * pool of the client, in any order, so a dependent stage may wait for another operation. Cancelling a future does not cancel the operation.
 */
public final class Session {
    private static final int PAGE_ITEMS = 1000;

    private final EngineThread thread;
    private final SessionTokens tokens;
    private final SessionState state = new SessionState();

    Session(SessionTokens tokens) {
        this.tokens = tokens;
        thread = tokens.thread();
    }

    SessionState copyState() {
        return state.copyState();
    }

    String exportCookieToken() {
        return tokens.exportCookieToken(state);
    }

    /** Reads a key. An absent key is a result, and a refused read is an exception; neither is reported as the other. */
    public ReadResult getValue(Key key) {
        return thread.runTask(createGet(key));
    }

    public CompletableFuture<ReadResult> getValueAsync(Key key) {
        return thread.submitTask(createGet(key));
    }

    /** Returns the value of a key as UTF-8 text, or an empty result if the key is absent. */
    public Optional<String> getText(Key key) {
        return Optional.ofNullable(getValue(key).getText());
    }

    /**
     * Reads up to 4,096 keys and 64 MiB from one causally consistent snapshot. The results are in the order of the
     * keys.
     */
    public List<ReadResult> getValues(List<Key> keys) {
        return thread.runTask(createMultiGet(keys));
    }

    public CompletableFuture<List<ReadResult>> getValuesAsync(List<Key> keys) {
        return thread.submitTask(createMultiGet(keys));
    }

    /** Reads the first page of {@code range}: at most {@code limit} (up to 10,000) items from one snapshot. See {@link KeyRange#reverseOrder}. */
    public ScanPage scanRange(KeyRange range, int limit) {
        return thread.runTask(createScan(range, limit));
    }

    public CompletableFuture<ScanPage> scanRangeAsync(KeyRange range, int limit) {
        return thread.submitTask(createScan(range, limit));
    }

    /** Reads all items of {@code range}, up to 64 MiB, in order and from one causally consistent snapshot. */
    public List<ReadResult> getRange(KeyRange range) {
        return thread.runTask(createRangeRead(range));
    }

    public CompletableFuture<List<ReadResult>> getRangeAsync(KeyRange range) {
        return thread.submitTask(createRangeRead(range));
    }

    /** Reads all items of the partition of {@code key}, whose sort key is ignored. See {@link #getRange}. */
    public List<ReadResult> getPartition(Key key) {
        return getRange(toPartitionRange(key));
    }

    public CompletableFuture<List<ReadResult>> getPartitionAsync(Key key) {
        return getRangeAsync(toPartitionRange(key));
    }

    /**
     * Returns all items of {@code range} in order. Pages are read as the stream is consumed, each from its own
     * snapshot, so a late item may depend on a newer version of an early one. {@link #getRange} rules that out.
     */
    public Stream<ReadResult> streamRange(KeyRange range) {
        return Pages.streamPages(
                        () -> scanRange(range, PAGE_ITEMS),
                        ScanPage::remainingRange,
                        remaining -> scanRange(remaining, PAGE_ITEMS))
                .flatMap(page -> page.items().stream());
    }

    /** Returns all items of the partition of {@code key}, whose sort key is ignored. See {@link #streamRange}. */
    public Stream<ReadResult> streamPartition(Key key) {
        return streamRange(toPartitionRange(key));
    }

    /**
     * Lists up to {@code limit} (at most 10,000) of the partitions of {@code keyspace} that have an item, under all homes. Each
     * page shows all that the session has seen. A partition that exists throughout a listing is returned exactly once. If a
     * shard cannot be read, the call fails, and can be repeated with the same cursor.
     *
     * @param cursor null for the first page, and otherwise {@link PartitionPage#nextCursor}
     */
    public PartitionPage listPartitions(String keyspace, @Nullable String cursor, int limit) {
        return thread.runTask(createListing(keyspace, cursor, limit));
    }

    public CompletableFuture<PartitionPage> listPartitionsAsync(String keyspace, @Nullable String cursor, int limit) {
        return thread.submitTask(createListing(keyspace, cursor, limit));
    }

    /** Returns all partitions of {@code keyspace}. Pages are read as the stream is consumed; see {@link #listPartitions}. */
    public Stream<Key> streamPartitionKeys(String keyspace) {
        return Pages.streamPages(
                        () -> listPartitions(keyspace, null, PAGE_ITEMS),
                        PartitionPage::nextCursor,
                        cursor -> listPartitions(keyspace, cursor, PAGE_ITEMS))
                .flatMap(page -> page.partitions().stream());
    }

    /**
     * Returns a cursor of the change feed of {@code keyspace}, which needs the setting {@code change_feed_hours}. Several consumers
     * share it through {@link FeedCursor#divideCursor}.
     */
    public FeedCursor openFeed(String keyspace, FeedStart start) {
        return thread.runTask(createFeedOpening(keyspace, start));
    }

    public CompletableFuture<FeedCursor> openFeedAsync(String keyspace, FeedStart start) {
        return thread.submitTask(createFeedOpening(keyspace, start));
    }

    /** As {@link #readChanges(FeedCursor, int)}, with a limit of 1,000. */
    public FeedPage readChanges(FeedCursor cursor) {
        return readChanges(cursor, PAGE_ITEMS);
    }

    /**
     * Reads up to {@code limit} (at most 10,000) changes from each shard of {@code cursor}, without waiting for any. The feed delivers
     * each committed write or delete, or a newer version of its key, at least once. Each change is a read of this session.
     *
     * @throws CausalKvException with the code FEED_EXPIRED if the cursor is older than the keyspace's retention
     */
    public FeedPage readChanges(FeedCursor cursor, int limit) {
        return thread.runTask(createFeedRead(cursor, limit));
    }

    public CompletableFuture<FeedPage> readChangesAsync(FeedCursor cursor, int limit) {
        return thread.submitTask(createFeedRead(cursor, limit));
    }

    /**
     * Writes a value of up to 4 MiB, and returns once it is on disk at two sites that share no failure group.
     *
     * @throws CausalKvException whose {@code isIndeterminate} tells whether the write may still appear
     */
    public Version putValue(Key key, byte[] value) {
        return putValue(key, value, Expiration.NEVER);
    }

    public CompletableFuture<Version> putValueAsync(Key key, byte[] value) {
        return putValueAsync(key, value, Expiration.NEVER);
    }

    /**
     * As {@link #putValue(Key, byte[])}, for a value that expires {@code timeToLive} after the call: never earlier, and normally
     * under half a second later. A session that has seen it expire does not see it again. A later put replaces the expiry too.
     *
     * @throws io.causalkv.core.InvalidInputException unless {@code timeToLive} is positive
     */
    public Version putValue(Key key, byte[] value, Duration timeToLive) {
        return putValue(key, value, Expiration.ofTimeToLive(timeToLive));
    }

    public CompletableFuture<Version> putValueAsync(Key key, byte[] value, Duration timeToLive) {
        return putValueAsync(key, value, Expiration.ofTimeToLive(timeToLive));
    }

    /** As {@link #putValue(Key, byte[], Duration)}. Values with the same {@link Expiration#ofTime} expire together. */
    public Version putValue(Key key, byte[] value, Expiration expiration) {
        return thread.runTask(createPut(key, value, expiration));
    }

    public CompletableFuture<Version> putValueAsync(Key key, byte[] value, Expiration expiration) {
        return thread.submitTask(createPut(key, value, expiration));
    }

    /** Writes {@code text} as UTF-8, and refuses an unpaired surrogate. See {@link #putValue}. */
    public Version putText(Key key, String text) {
        return putValue(key, Utf8.encodeText("value", text));
    }

    public Version putText(Key key, String text, Duration timeToLive) {
        return putValue(key, Utf8.encodeText("value", text), timeToLive);
    }

    /** Deletes a key, whether or not it exists. A delete is a write, with the guarantees of {@link #putValue}. */
    public Version deleteValue(Key key) {
        return thread.runTask(createDelete(key));
    }

    public CompletableFuture<Version> deleteValueAsync(Key key) {
        return thread.submitTask(createDelete(key));
    }

    /**
     * Puts and deletes distinct keys of one partition as one write: a session that sees one of them sees all, or newer
     * versions. It is as available and durable as {@link #putValue}, and takes up to 1,024 mutations with 4 MiB of sort
     * keys and values.
     *
     * @return the version of every item
     * @throws CausalKvException whose {@code isIndeterminate} tells whether the whole batch may still appear
     */
    public Version writeAtomically(List<Mutation> mutations) {
        return thread.runTask(createAtomicWrite(mutations));
    }

    public CompletableFuture<Version> writeAtomicallyAsync(List<Mutation> mutations) {
        return thread.submitTask(createAtomicWrite(mutations));
    }

    /**
     * Applies any number of writes to distinct keys in parallel. The batch is not atomic: each write succeeds or fails
     * by itself, and other sessions may see them in any order. Later operations of this session are ordered after all.
     * The timeout applies to the whole batch: the writes that have not begun by then fail with {@code TIMEOUT}.
     *
     * @return the outcome of each write, in the order of {@code mutations}; the caller must check them
     */
    public List<WriteOutcome> writeBatch(List<Mutation> mutations) {
        return thread.runTask(createBatch(mutations));
    }

    public CompletableFuture<List<WriteOutcome>> writeBatchAsync(List<Mutation> mutations) {
        return thread.submitTask(createBatch(mutations));
    }

    /**
     * Runs a linearizable transaction on one partition. It sees every write that was acknowledged before the call, and
     * needs all replicas but one. The caller must not modify its values until it has ended.
     *
     * @return the outcome, also if a condition was false
     * @throws CausalKvException whose {@code isIndeterminate} tells whether it may take effect. If so, repeat it only with
     *     the same {@link Receipt}
     */
    public TransactionOutcome runTransaction(Transaction transaction) {
        return thread.runTask(createTransaction(TransactionCall.of(transaction)));
    }

    public CompletableFuture<TransactionOutcome> runTransactionAsync(Transaction transaction) {
        return thread.submitTask(createTransaction(TransactionCall.of(transaction)));
    }

    /** As {@link #getValue}, but sees every acknowledged write of any session. See {@link #runTransaction}. */
    public ReadResult getLatest(Key key) {
        return thread.runTask(createTransaction(TransactionCall.getLatest(key)));
    }

    public CompletableFuture<ReadResult> getLatestAsync(Key key) {
        return thread.submitTask(createTransaction(TransactionCall.getLatest(key)));
    }

    /** Writes {@code value} unless the key is present, and returns whether it did. See {@link #runTransaction}. */
    public boolean putIfAbsent(Key key, byte[] value) {
        return compareAndSet(key, null, value);
    }

    public CompletableFuture<Boolean> putIfAbsentAsync(Key key, byte[] value) {
        return compareAndSetAsync(key, null, value);
    }

    public boolean putIfAbsent(Key key, byte[] value, Duration timeToLive) {
        return thread.runTask(createTransaction(
                TransactionCall.compareAndSet(key, null, value, Expiration.ofTimeToLive(timeToLive))));
    }

    public CompletableFuture<Boolean> putIfAbsentAsync(Key key, byte[] value, Duration timeToLive) {
        return thread.submitTask(createTransaction(
                TransactionCall.compareAndSet(key, null, value, Expiration.ofTimeToLive(timeToLive))));
    }

    /**
     * Writes {@code value} if the key holds {@code expected}, and returns whether it did. Null stands for an absent key in
     * both. The key keeps its expiry. See {@link #runTransaction}.
     */
    public boolean compareAndSet(Key key, byte @Nullable [] expected, byte @Nullable [] value) {
        return thread.runTask(createTransaction(TransactionCall.compareAndSet(key, expected, value, null)));
    }

    public CompletableFuture<Boolean> compareAndSetAsync(Key key, byte @Nullable [] expected, byte @Nullable [] value) {
        return thread.submitTask(createTransaction(TransactionCall.compareAndSet(key, expected, value, null)));
    }

    /**
     * Adds {@code delta} to a decimal integer, and returns the sum. An absent key counts as 0, and a present one keeps
     * its expiry. See {@link #runTransaction}.
     *
     * @throws CausalKvException with the code INVALID_REQUEST if the value is no integer, or the sum overflows 64 bits
     */
    public long addToCounter(Key key, long delta) {
        return addToCounter(key, delta, Long.MIN_VALUE).orElseThrow();
    }

    public CompletableFuture<Long> addToCounterAsync(Key key, long delta) {
        return addToCounterAsync(key, delta, Long.MIN_VALUE).thenApply(OptionalLong::orElseThrow);
    }

    /** As {@link #addToCounter(Key, long)}. If the sum is below {@code minimum}, nothing changes and the result is empty. */
    public OptionalLong addToCounter(Key key, long delta, long minimum) {
        return thread.runTask(createTransaction(TransactionCall.addToCounter(key, delta, minimum)));
    }

    public CompletableFuture<OptionalLong> addToCounterAsync(Key key, long delta, long minimum) {
        return thread.submitTask(createTransaction(TransactionCall.addToCounter(key, delta, minimum)));
    }

    /** Changes the expiry of a key, and returns whether the key is present. See {@link #runTransaction}. */
    public boolean setExpiry(Key key, Expiration expiration) {
        return thread.runTask(createTransaction(TransactionCall.setExpiry(key, expiration)));
    }

    public CompletableFuture<Boolean> setExpiryAsync(Key key, Expiration expiration) {
        return thread.submitTask(createTransaction(TransactionCall.setExpiry(key, expiration)));
    }

    /**
     * Returns the session's causal past as URL-safe text of under 1,024 characters, for a cookie, a header or a message.
     * If the past has more than about 50 writes that are not replicated everywhere yet, or 35 with sort keys, this waits
     * for them: normally for under half a second, and in an outage for up to 3 seconds.
     *
     * @throws CausalKvException with the retryable code TOO_MANY_DEPENDENCIES if the writes still do not fit then, or with
     *     CLOSED or OVERLOADED if the client cannot wait for them. The session remains usable.
     */
    public String exportToken() {
        return tokens.exportToken(state);
    }

    public CompletableFuture<String> exportTokenAsync() {
        return tokens.exportTokenAsync(state);
    }

    /**
     * Adds the causal past in {@code token} to this session's. An invalid token leaves the session unchanged. On a
     * secured cluster, a node verifies the token of another user. A node is also asked about a token that is ahead of the
     * client's estimate of the cluster's time, and for the keys if the client has been idle. Each can fail with a retryable code, as a read can.
     *
     * @throws CausalKvException with the code TOKEN_INVALID, UNSUPPORTED_VERSION, FOREIGN_CLUSTER or TOKEN_FROM_FUTURE
     */
    public void importToken(String token) {
        EngineThread.Task<Session> task = tokens.beginImport(token, state, this);
        if (task != null) {
            thread.runTask(task);
        }
    }

    /** As {@link #importToken}, without blocking. The result is this session. */
    public CompletableFuture<Session> importTokenAsync(String token) {
        try {
            EngineThread.Task<Session> task = tokens.beginImport(token, state, this);
            return task == null ? CompletableFuture.completedFuture(this) : thread.submitTask(task);
        } catch (CausalKvException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    /** Adds the causal past of {@code other}, a session of the same cluster, to this session's. */
    public void mergeSession(Session other) {
        if (other.tokens.codec().getClusterId() != tokens.codec().getClusterId()) {
            throw new CausalKvException(
                    new Failure(ErrorCode.FOREIGN_CLUSTER, "the sessions belong to different clusters"));
        }
        state.mergeState(other.state);
    }

    // Arguments are checked and copied here, on the caller's thread.

    private EngineThread.Task<ReadResult> createGet(Key key) {
        Objects.requireNonNull(key, "key");
        return (engine, callback) -> engine.getValue(state, key, callback);
    }

    private EngineThread.Task<List<ReadResult>> createMultiGet(List<Key> keys) {
        List<Key> copy = List.copyOf(keys);
        return (engine, callback) -> engine.getValues(state, copy, callback);
    }

    private EngineThread.Task<ScanPage> createScan(KeyRange range, int limit) {
        Objects.requireNonNull(range, "range");
        return (engine, callback) -> engine.scanRange(
                state,
                range,
                limit,
                Callback.of(
                        page -> callback.handleSuccess(
                                new ScanPage(removeReservedRows(page.items()), page.remainingRange())),
                        callback::handleFailure));
    }

    private EngineThread.Task<List<ReadResult>> createRangeRead(KeyRange range) {
        Objects.requireNonNull(range, "range");
        return (engine, callback) -> engine.getRange(
                state,
                new KeyRange(range.start(), range.end()),
                Callback.of(
                        items -> {
                            if (range.isDescending()) {
                                Collections.reverse(items);
                            }
                            callback.handleSuccess(removeReservedRows(items));
                        },
                        callback::handleFailure));
    }

    private EngineThread.Task<PartitionPage> createListing(String keyspace, @Nullable String cursor, int limit) {
        String name = Key.of(keyspace, "").getKeyspace();
        Key start = cursor == null ? null : PartitionPage.decodeCursor(name, cursor);
        return (engine, callback) -> engine.listPartitions(
                state,
                name,
                start,
                limit,
                Callback.of(slice -> callback.handleSuccess(PartitionPage.of(slice)), callback::handleFailure));
    }

    private EngineThread.Task<FeedCursor> createFeedOpening(String keyspace, FeedStart start) {
        String name = Key.of(keyspace, "").getKeyspace();
        Objects.requireNonNull(start, "start");
        return (engine, callback) -> engine.openFeed(state, name, start, callback);
    }

    private EngineThread.Task<FeedPage> createFeedRead(FeedCursor cursor, int limit) {
        Objects.requireNonNull(cursor, "cursor");
        return (engine, callback) -> engine.readChanges(state, cursor, limit, callback);
    }

    /** Hides the rows that hold the expiry of a Redis hash. */
    private static List<ReadResult> removeReservedRows(List<ReadResult> items) {
        Predicate<ReadResult> isReserved = item -> PartitionHeader.isReservedKey(item.key());
        return items.stream().anyMatch(isReserved)
                ? items.stream().filter(isReserved.negate()).toList()
                : items;
    }

    private EngineThread.Task<Version> createPut(Key key, byte[] value, Expiration expiration) {
        Objects.requireNonNull(key, "key");
        var mutation = new Mutation(key, value.clone(), expiration);
        return (engine, callback) -> engine.applyMutation(state, mutation, callback);
    }

    private EngineThread.Task<Version> createDelete(Key key) {
        Objects.requireNonNull(key, "key");
        return (engine, callback) -> engine.deleteValue(state, key, callback);
    }

    private EngineThread.Task<List<WriteOutcome>> createBatch(List<Mutation> mutations) {
        List<Mutation> copy = copyMutations(mutations);
        return (engine, callback) -> engine.writeBatch(state, copy, callback);
    }

    private EngineThread.Task<Version> createAtomicWrite(List<Mutation> mutations) {
        List<Mutation> copy = copyMutations(mutations);
        return (engine, callback) -> engine.writeAtomically(state, copy, callback);
    }

    private <T> EngineThread.Task<T> createTransaction(TransactionCall<T> call) {
        return (engine, callback) -> engine.runTransaction(state, call.transaction(), call.adaptCallback(callback));
    }

    private static List<Mutation> copyMutations(List<Mutation> mutations) {
        return mutations.stream()
                .map(mutation -> new Mutation(
                        Objects.requireNonNull(mutation.key(), "key"),
                        mutation.value() == null ? null : mutation.value().clone(),
                        mutation.expiration()))
                .toList();
    }

    private static KeyRange toPartitionRange(Key key) {
        return new KeyRange(key.withSortKey(new byte[0]), null);
    }
}
