package io.causalkv.protocol.read;

import io.causalkv.core.Key;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.FeedRetentions;
import io.causalkv.protocol.model.Row;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.state.Replica;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;
import java.util.function.LongConsumer;

/** Keeps a {@link ChangeRing} for each replica that has keys with a change feed. */
final class ChangeRings {
    /** The share of {@code maxUnsettledBytes} for all rings. */
    private static final int MEMORY_SHARE_DIVISOR = 16;

    private final LocalNode node;
    private final Int2ObjectOpenHashMap<ChangeRing> ringsByShardId = new Int2ObjectOpenHashMap<>();

    private long nextIndexMarkMicros;
    private ClusterMap knownMap;
    private FeedRetentions retentions;

    ChangeRings(LocalNode node) {
        this.node = node;
        knownMap = node.getMap();
        retentions = FeedRetentions.of(knownMap);
        node.state().getRowWatchers().addListener(this::handleMergedRow);
    }

    @SuppressWarnings("ReferenceEquality")
    FeedRetentions getRetentions() {
        if (node.getMap() != knownMap) {
            knownMap = node.getMap();
            FeedRetentions current = FeedRetentions.of(knownMap);
            if (!current.equals(retentions)) {
                ringsByShardId.clear();
            }
            retentions = current;
        }
        return retentions;
    }

    boolean hasFeed(Key key) {
        return getRetentions().getRetention(key).isEnabled();
    }

    ChangeRing getRing(Replica replica) {
        ChangeRing ring = ringsByShardId.get(replica.getShard().id());
        if (ring == null || !ring.isCurrent()) {
            // A random id is not reused by another node, or after a restart.
            ring = new ChangeRing(
                    node.host().random().nextLong(Long.MAX_VALUE),
                    replica,
                    node.state().getSettleFrontier().getTimestamp(),
                    node.config().maxUnsettledBytes()
                            / MEMORY_SHARE_DIVISOR
                            / node.state().getReplicas().size());
            ringsByShardId.put(replica.getShard().id(), ring);
        }
        return ring;
    }

    /** Drops the rings that have ended, and adds to the {@link OffsetMarks} of the others. Call it about once a second. */
    void maintainRings() {
        ringsByShardId.values().removeIf(ring -> !ring.isCurrent());
        for (ChangeRing ring : ringsByShardId.values()) {
            ring.getRingMarks().addMark(ring.getEndOffset(), ChangedKeyLister.computePosition(node, ring.getReplica()));
        }
        if (node.getMonotonicMicros() >= nextIndexMarkMicros
                && ringsByShardId.values().stream().anyMatch(ChangeRing::needsIndexMark)) {
            nextIndexMarkMicros = node.getMonotonicMicros() + node.config().maxVersionAgeMicros() / 3;
            List<LongConsumer> receivers = ringsByShardId.values().stream()
                    .map(ring -> ring.beginIndexMark(ChangedKeyLister.computePosition(node, ring.getReplica())))
                    .toList();
            node.host()
                    .store()
                    .flushChangeIndex(endOffset -> receivers.forEach(receiver -> receiver.accept(endOffset)));
        }
    }

    private void handleMergedRow(Row row) {
        Replica replica =
                hasFeed(row.key()) ? node.state().findReplicaByLocator(row.key().getLocator()) : null;
        if (replica != null) {
            getRing(replica).addRow(row);
        }
    }
}
