package io.causalkv.client.engine;

import io.causalkv.client.model.Failure;
import io.causalkv.client.model.FeedCursor;
import io.causalkv.client.model.FeedPage;
import io.causalkv.client.model.ReadResult;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.InvalidInputException;
import io.causalkv.core.Key;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.ShardCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongConsumer;

/** Reads one page from each shard of a cursor. It fails if all shards do, or one does permanently. */
final class FeedRead extends ShardFanOut<FeedPage> {
    private final FeedCursor cursor;
    private final int limit;
    private final LongConsumer memoryListener;

    private final SortedMap<Integer, FeedCursor.Part> parts = new TreeMap<>();
    private final List<ReadResult> changes = new ArrayList<>();
    private final List<Failure> failures = new ArrayList<>();
    private int pendingCount;
    private boolean isCaughtUp = true;

    FeedRead(
            Dispatcher dispatcher,
            SessionState session,
            FeedCursor cursor,
            int limit,
            LongConsumer memoryListener,
            Callback<FeedPage> callback) {
        super(dispatcher, session, callback);
        this.cursor = cursor;
        this.limit = limit;
        this.memoryListener = memoryListener;
    }

    @Override
    int getRequiredEpoch() {
        ClusterMap map = dispatcher.findMap();
        boolean isForeign = map != null && map.getClusterId() != cursor.clusterId();
        return Math.max(super.getRequiredEpoch(), isForeign ? 0 : cursor.epoch());
    }

    @Override
    void startRequests(ClusterMap map) {
        if (map.getClusterId() != cursor.clusterId()) {
            failCall(new Failure(
                    ErrorCode.FOREIGN_CLUSTER,
                    "the cursor is from another cluster, or from this one before a restore"));
            return;
        }
        SortedMap<Integer, Key> routingKeys = listRoutingKeys(map, cursor.keyspace(), 0);
        for (int shardId : routingKeys.keySet()) {
            ShardCursor shardCursor = cursor.findShardCursor(map, shardId);
            if (shardCursor != null) {
                parts.put(shardId, new FeedCursor.Part(map.getShards().size(), shardCursor));
            }
        }
        pendingCount = parts.size() + 1;
        new TreeMap<>(parts)
                .forEach((shardId, part) -> startOperation(new FeedOperation(
                        this,
                        Objects.requireNonNull(routingKeys.get(shardId)),
                        part.cursor(),
                        limit,
                        parts.size(),
                        Callback.of(reply -> addChanges(shardId, part, (Reply.Changes) reply), this::addFailure))));
        finishPart();
    }

    private void addChanges(int shardId, FeedCursor.Part part, Reply.Changes reply) {
        if (isFinished()) {
            return;
        }
        int startIndex = changes.size();
        reply.changes()
                .forEach(change ->
                        changes.add(new ReadResult(change.key(), change.version(), change.value(), change.expiry())));
        try {
            memoryListener.accept(ReadResult.countBytes(changes.subList(startIndex, changes.size())));
        } catch (InvalidInputException e) {
            abandonRead(new Failure(e.getCode(), String.valueOf(e.getMessage())));
            return;
        }
        parts.put(shardId, new FeedCursor.Part(part.shardCount(), Objects.requireNonNull(reply.cursor())));
        isCaughtUp &= reply.isCaughtUp();
        finishPart();
    }

    private void addFailure(Failure failure) {
        failures.add(failure);
        if (!failure.code().isRetryable() || failures.size() == parts.size()) {
            abandonRead(failure);
        }
        finishPart();
    }

    /** The other shards' requests still refer to this read. */
    private void abandonRead(Failure failure) {
        changes.clear();
        failCall(failure);
    }

    private void finishPart() {
        if (--pendingCount == 0) {
            int epoch = Math.max(getRequiredEpoch(), dispatcher.getMap().getEpoch());
            // Hedged attempts in flight still refer to this read.
            List<ReadResult> delivered = List.copyOf(changes);
            changes.clear();
            completeCall(new FeedPage(
                    delivered,
                    new FeedCursor(cursor.clusterId(), cursor.keyspace(), epoch, parts),
                    isCaughtUp,
                    failures));
        }
    }
}
