package io.causalkv.client.engine;

import io.causalkv.client.model.FeedCursor;
import io.causalkv.client.model.FeedStart;
import io.causalkv.core.Key;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.ShardCursor;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Takes the current position of each shard of a keyspace. */
final class FeedOpening extends ShardFanOut<FeedCursor> {
    private final String keyspace;
    private final FeedStart start;

    FeedOpening(
            Dispatcher dispatcher,
            SessionState session,
            String keyspace,
            FeedStart start,
            Callback<FeedCursor> callback) {
        super(dispatcher, session, callback);
        this.keyspace = keyspace;
        this.start = start;
    }

    @Override
    void startRequests(ClusterMap map) {
        SortedMap<Integer, Key> routingKeys = listRoutingKeys(map, keyspace, 0);
        var cursors = new TreeMap<Integer, Optional<ShardCursor>>();
        routingKeys.forEach((shardId, key) -> {
            Consumer<Reply> onReply = reply -> {
                cursors.put(shardId, Optional.ofNullable(((Reply.Changes) reply).cursor()));
                if (cursors.size() == routingKeys.size()) {
                    finishOpening(map, cursors);
                }
            };
            startOperation(
                    new FeedOperation(this, key, null, 1, routingKeys.size(), Callback.of(onReply, this::failCall)));
        });
    }

    /** A shard that has been split since {@code map} returns no cursor. */
    private void finishOpening(ClusterMap map, Map<Integer, Optional<ShardCursor>> cursors) {
        if (cursors.containsValue(Optional.<ShardCursor>empty())) {
            runWithCurrentMap(this::startRequests);
            return;
        }
        ShardCursor.Scan scan = start == FeedStart.FULL_COPY ? new ShardCursor.Scan(0, Key.ofLocator("", 0)) : null;
        var parts = new TreeMap<Integer, FeedCursor.Part>();
        cursors.forEach((shardId, cursor) -> parts.put(
                shardId,
                new FeedCursor.Part(map.getShards().size(), cursor.orElseThrow().withScan(scan))));
        completeCall(new FeedCursor(map.getClusterId(), keyspace, getRequiredEpoch(), parts));
    }
}
