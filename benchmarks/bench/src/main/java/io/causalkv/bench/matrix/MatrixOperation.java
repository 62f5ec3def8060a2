package io.causalkv.bench.matrix;

import io.causalkv.bench.data.KeyChooser;
import io.causalkv.bench.data.KeyspaceData;
import io.causalkv.bench.data.ValueCodec;
import io.causalkv.client.Session;
import io.causalkv.client.model.CausalKvException;
import io.causalkv.client.model.Failure;
import io.causalkv.client.model.Mutation;
import io.causalkv.client.model.ReadResult;
import io.causalkv.client.model.ScanPage;
import io.causalkv.client.model.WriteOutcome;
import io.causalkv.core.Key;
import io.causalkv.core.KeyRange;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** The timed operations, in the order in which they run. Reads come first because they expect every key to exist. */
public enum MatrixOperation {
    GET,
    MULTI_GET,
    SCAN,
    PUT,
    BATCH_PUT,
    DELETE;

    /** The keys of a multi-get, a scan or a batch. */
    static final int BATCH_SIZE = 10;

    /** One operation with its arguments, whose creation is not timed. The result is whether the answer was right. */
    @FunctionalInterface
    interface Call {
        /** Uses the blocking methods of {@code session} if {@code blocking}, and then throws on failure. */
        CompletableFuture<Boolean> startCall(Session session, boolean blocking);
    }

    public String getName() {
        return name().toLowerCase(Locale.ROOT);
    }

    int getKeyCount() {
        return this == MULTI_GET || this == SCAN || this == BATCH_PUT ? BATCH_SIZE : 1;
    }

    /** Draws the arguments of one operation. A scan needs a keyspace with partitions of {@link #BATCH_SIZE} items. */
    Call prepareCall(KeyChooser chooser) {
        KeyspaceData data = chooser.getData();
        int[] keyIds = chooser.chooseDistinctKeys(0, this == SCAN ? 1 : getKeyCount());
        List<Key> keys = Arrays.stream(keyIds).mapToObj(data::createKey).toList();
        Key key = keys.getFirst();
        return switch (this) {
            case GET ->
                (session, blocking) -> invokeMethod(
                                blocking, () -> session.getValue(key), () -> session.getValueAsync(key))
                        .thenApply(result -> isIntact(keyIds[0], result));
            case MULTI_GET ->
                (session, blocking) -> invokeMethod(
                                blocking, () -> session.getValues(keys), () -> session.getValuesAsync(keys))
                        .thenApply(results -> areIntact(keyIds, results));
            case SCAN -> {
                int firstKeyId = data.getPartitionStart(keyIds[0]);
                var range = new KeyRange(data.createKey(firstKeyId), null);
                yield (session, blocking) -> scanItems(session, blocking, range, firstKeyId, BATCH_SIZE);
            }
            case PUT -> {
                byte[] value = createValue(data, keyIds[0]);
                yield (session, blocking) -> invokeMethod(
                                blocking, () -> session.putValue(key, value), () -> session.putValueAsync(key, value))
                        .thenApply(version -> true);
            }
            case BATCH_PUT -> {
                List<Mutation> batch = Arrays.stream(keyIds)
                        .mapToObj(keyId -> new Mutation(data.createKey(keyId), createValue(data, keyId)))
                        .toList();
                yield (session, blocking) -> invokeMethod(
                                blocking, () -> session.writeBatch(batch), () -> session.writeBatchAsync(batch))
                        .thenApply(MatrixOperation::checkOutcomes);
            }
            case DELETE ->
                (session, blocking) -> invokeMethod(
                                blocking, () -> session.deleteValue(key), () -> session.deleteValueAsync(key))
                        .thenApply(version -> true);
        };
    }

    /** Reads pages until it has {@code itemCount} items, which must have consecutive ids from {@code firstKeyId}. */
    private static CompletableFuture<Boolean> scanItems(
            Session session, boolean blocking, KeyRange range, int firstKeyId, int itemCount) {
        CompletableFuture<ScanPage> firstPage = invokeMethod(
                blocking, () -> session.scanRange(range, itemCount), () -> session.scanRangeAsync(range, itemCount));
        return firstPage.thenCompose(page -> {
            int pageSize = page.items().size();
            boolean intact =
                    areIntact(IntStream.range(firstKeyId, firstKeyId + pageSize).toArray(), page.items());
            KeyRange remaining = page.remainingRange();
            return intact && pageSize < itemCount && remaining != null
                    ? scanItems(session, blocking, remaining, firstKeyId + pageSize, itemCount - pageSize)
                    : CompletableFuture.completedFuture(intact && pageSize == itemCount);
        });
    }

    private static <T> CompletableFuture<T> invokeMethod(
            boolean blocking, Supplier<T> blockingMethod, Supplier<CompletableFuture<T>> asyncMethod) {
        return blocking ? CompletableFuture.completedFuture(blockingMethod.get()) : asyncMethod.get();
    }

    private static byte[] createValue(KeyspaceData data, int keyId) {
        return ValueCodec.createValue(
                data.getLoad().valueSize(), keyId, ThreadLocalRandom.current().nextLong());
    }

    private static boolean checkOutcomes(List<WriteOutcome> outcomes) {
        for (WriteOutcome outcome : outcomes) {
            Failure failure = outcome.failure();
            if (failure != null) {
                throw new CausalKvException(failure);
            }
        }
        return outcomes.size() == BATCH_SIZE;
    }

    private static boolean areIntact(int[] keyIds, List<ReadResult> results) {
        return results.size() == keyIds.length
                && IntStream.range(0, keyIds.length).allMatch(index -> isIntact(keyIds[index], results.get(index)));
    }

    private static boolean isIntact(int keyId, ReadResult result) {
        byte[] value = result.value();
        return value != null && ValueCodec.isIntact(keyId, value);
    }
}
