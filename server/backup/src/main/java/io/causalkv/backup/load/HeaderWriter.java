package io.causalkv.backup.load;

import io.causalkv.client.model.Failure;
import io.causalkv.client.model.VersionedValue;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.PartitionHeader;
import io.causalkv.core.map.FeatureLevels;
import io.causalkv.protocol.model.HeaderVersions;
import io.causalkv.protocol.model.ProvisionalHeaders;
import io.causalkv.protocol.model.PurgeHold;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Writes the header of a hash after its fields, and confirms it once the origin can see every put that has missed it. The origin
 * checks both times that the hash was not emptied since the import began. See journal/imported-hashes.md.
 */
public final class HeaderWriter implements ItemWriter, AutoCloseable {
    private final LoadTarget target;
    private final PurgeHold hold;
    private final ItemWriter writer;
    private final VisibilityBarrier barrier;
    private final boolean hasLevel6;

    /** {@code writer} writes all but the confirmations. */
    public HeaderWriter(LoadTarget target, PurgeHold hold, ItemWriter writer) {
        this.target = target;
        this.hold = hold;
        this.writer = writer;
        hasLevel6 = FeatureLevels.hasLevel6(target.map());
        barrier = new VisibilityBarrier(target::connectToHolds);
    }

    @Override
    public void close() {
        barrier.close();
    }

    @Override
    public CompletableFuture<Map<Integer, Failure>> writeItems(List<VersionedValue> items, boolean readsFirst) {
        if (items.stream().noneMatch(item -> PartitionHeader.isHeaderKey(item.key()))) {
            return writer.writeItems(items, readsFirst);
        }
        var attempt = new Attempt(items);
        return attempt.sendItems(
                        attempt.listIndexes(index -> !attempt.isHeader(index)),
                        (batch, _) -> writer.writeItems(batch, readsFirst))
                .thenCompose(_ -> attempt.sendItems(attempt.listPendingHeaders(), this::writeProvisionalHeaders))
                .thenCompose(_ -> confirmHeaders(attempt))
                .thenApply(_ -> attempt.failures);
    }

    private CompletableFuture<Void> confirmHeaders(Attempt attempt) {
        List<Integer> indexes = attempt.listPendingHeaders().stream()
                .filter(index -> needsConfirmation(attempt.items.get(index)))
                .toList();
        if (indexes.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        // After the first wait every put sees the headers. After the second, every origin sees the earlier puts.
        return barrier.awaitVisibility()
                .thenCompose(_ -> barrier.awaitVisibility())
                .handle((_, error) -> error)
                .thenCompose(error -> {
                    if (error == null) {
                        return attempt.sendItems(indexes, this::writeConfirmations);
                    }
                    var failure = new Failure(ErrorCode.REPLICA_BEHIND, String.valueOf(error.getMessage()));
                    indexes.forEach(index -> attempt.failures.put(index, failure));
                    return CompletableFuture.completedFuture(null);
                });
    }

    private boolean needsConfirmation(VersionedValue header) {
        return hasLevel6
                && PartitionHeader.decodeHeader(header.version(), header.value())
                                .expiry()
                        > hold.maxTimestamp();
    }

    private VersionedValue createProvisionalHeader(VersionedValue item) {
        PartitionHeader header = PartitionHeader.decodeHeader(item.version(), item.value());
        return new VersionedValue(
                item.key(),
                new HeaderVersions(hold).createProvisional(item.version()),
                header.hasExpiry() && needsConfirmation(item) ? ProvisionalHeaders.encodeRequest(header) : item.value(),
                item.expiry());
    }

    private VersionedValue createConfirmation(VersionedValue item) {
        return new VersionedValue(
                item.key(), new HeaderVersions(hold).createConfirmed(item.version()), item.value(), item.expiry());
    }

    private CompletableFuture<Map<Integer, Failure>> writeProvisionalHeaders(
            List<VersionedValue> headers, boolean readsFirst) {
        return writer.writeItems(
                headers.stream().map(this::createProvisionalHeader).toList(), readsFirst);
    }

    private CompletableFuture<Map<Integer, Failure>> writeConfirmations(
            List<VersionedValue> headers, boolean readsFirst) {
        return target.client()
                .importValuesAsync(
                        headers.stream().map(this::createConfirmation).toList(), readsFirst);
    }

    private static final class Attempt {
        private final List<VersionedValue> items;
        private final Map<Integer, Failure> failures = new ConcurrentHashMap<>();

        Attempt(List<VersionedValue> items) {
            this.items = items;
        }

        boolean isHeader(int index) {
            return PartitionHeader.isHeaderKey(items.get(index).key());
        }

        List<Integer> listIndexes(IntPredicate filter) {
            return IntStream.range(0, items.size()).filter(filter).boxed().toList();
        }

        /** Returns the indexes of the headers whose hashes have no failure. Each other header gets that of its hash. */
        List<Integer> listPendingHeaders() {
            var failuresByPartition = new HashMap<Key, Failure>();
            failures.forEach((index, failure) ->
                    failuresByPartition.put(items.get(index).key().toPartition(), failure));
            for (int index : listIndexes(this::isHeader)) {
                Failure failure = failuresByPartition.get(items.get(index).key().toPartition());
                if (failure != null) {
                    failures.putIfAbsent(index, failure);
                }
            }
            return listIndexes(index -> isHeader(index) && !failures.containsKey(index));
        }

        CompletableFuture<Void> sendItems(List<Integer> indexes, ItemWriter sender) {
            return sender.writeItems(indexes.stream().map(items::get).toList(), false)
                    .thenAccept(
                            failed -> failed.forEach((index, failure) -> failures.put(indexes.get(index), failure)));
        }
    }
}
