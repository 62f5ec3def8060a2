package io.causalkv.client.engine;

import io.causalkv.core.Key;
import io.causalkv.core.map.Node;
import io.causalkv.core.map.Shard;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.core.wire.ShardCursor;
import org.jspecify.annotations.Nullable;

/** Opens the cursor of one shard, or reads one page from it. */
final class FeedOperation extends ShardOperation {
    /** Another replica repeats the changes since the cursor's position, so a hedge waits this much longer than for a get. */
    private static final long SERVICE_MICROS = 400_000;

    /** All shards of a call together return about this much, and each at least one change. */
    private static final int MAX_CALL_BYTES = 32 << 20;

    private static final int MIN_PAGE_BYTES = 16 << 10;

    private final int epoch;
    private final @Nullable ShardCursor cursor;
    private final int limit;
    private final int maxBytes;

    FeedOperation(
            ShardFanOut<?> call,
            Key routingKey,
            @Nullable ShardCursor cursor,
            int limit,
            int shardCount,
            Callback<Reply> callback) {
        super(call.dispatcher, call.session, routingKey, callback);
        this.cursor = cursor;
        this.limit = limit;
        epoch = dispatcher.getMap().getEpoch();
        maxBytes = Math.max(MIN_PAGE_BYTES, Math.min(Request.ReadChanges.MAX_PAGE_BYTES, MAX_CALL_BYTES / shardCount));
        ShardCursor.Hint hint = cursor == null ? null : cursor.hint();
        preferredNodeId = hint == null ? NO_NODE : hint.nodeId();
    }

    @Override
    Request createRequest(long id, boolean lastResort, long nowMicros) {
        return new Request.ReadChanges(id, key, epoch, cursor, limit, maxBytes, getReadContext(), lastResort);
    }

    @Override
    long getServiceMicros(Shard target, Node origin) {
        return cursor == null ? 0 : SERVICE_MICROS;
    }

    @Override
    String findLevel5Feature() {
        return "a change feed";
    }
}
