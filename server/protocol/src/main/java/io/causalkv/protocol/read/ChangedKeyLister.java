package io.causalkv.protocol.read;

import io.causalkv.core.Key;
import io.causalkv.core.Limits;
import io.causalkv.core.Locator;
import io.causalkv.core.PartitionHeader;
import io.causalkv.core.PartitionTombstoneKeys;
import io.causalkv.core.context.Context;
import io.causalkv.core.map.FeedRetention;
import io.causalkv.core.map.LocatorRanges;
import io.causalkv.core.map.LocatorSet;
import io.causalkv.core.wire.Request;
import io.causalkv.core.wire.ShardCursor;
import io.causalkv.protocol.host.VersionStore;
import io.causalkv.protocol.model.Row;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.state.Replica;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lists the keys of one page of a change feed: from the replica's {@link ChangeRing} if that has all that the consumer lacks, else
 * from the store's change index, and else, as for a full copy, by a scan of the shard.
 */
final class ChangedKeyLister {
    /** Bounds the time of a page whose ring has many changes of other keyspaces, or from before the cursor. */
    private static final int MAX_VISITED_COUNT = 16_384;

    /** A listed key, and the cursor of a page that ends before it. */
    record ChangedKey(Key key, Supplier<ShardCursor> precedingCursor) {}

    /** {@code cursor} follows all of {@code keys}. */
    record KeyPage(List<ChangedKey> keys, ShardCursor cursor, boolean isCaughtUp) {}

    private final LocalNode node;
    private final Replica replica;
    private final ChangeRing ring;
    private final Request.ReadChanges request;
    private final String keyspace;
    private final LocatorSet locators;
    private final Consumer<@Nullable KeyPage> callback;

    /** A repeated key is listed at its last entry, so that pages which end early do not each deliver it. */
    private final LinkedHashMap<Key, ChangedKey> listedKeys = new LinkedHashMap<>();

    /** {@code callback} gets null if only a scan can find the changes, and another replica should be asked first. */
    ChangedKeyLister(
            LocalNode node,
            Replica replica,
            ChangeRing ring,
            Request.ReadChanges request,
            Consumer<@Nullable KeyPage> callback) {
        this.node = node;
        this.replica = replica;
        this.ring = ring;
        this.request = request;
        this.callback = callback;
        keyspace = request.key().getKeyspace();
        int tag = Locator.getKeyspaceTag(request.key().getLocator());
        locators = LocatorRanges.between(
                        Locator.of(tag, 0, 0), Locator.of(tag, Locator.MAX_TAG, Locator.PARTITION_HASH_COUNT - 1))
                .restrictLocators(node.state().getLocators(replica));
    }

    /** Reports a cursor that is followed by all changes which no read has shown yet. */
    void openCursor(FeedRetention retention) {
        ChangeRing.Mark mark = ring.createMark(computePosition(node, replica));
        var cursor = new ShardCursor(
                mark.position(), retention, replica.getLoss().getLastMergeMicros(), null, createHint(mark, 0, 0));
        callback.accept(new KeyPage(List.of(), cursor, true));
    }

    void listKeys(ShardCursor requested) {
        // A page from another replica makes the hint wrong, so it never outlives one.
        ShardCursor.Hint hint =
                requested.hint() != null && requested.hint().ringId() == ring.getId() ? requested.hint() : null;
        ShardCursor cursor = requested.withHint(hint, 0);
        if (cursor.scan() != null) {
            scanShard(cursor, cursor.scan());
        } else if (hint != null && hint.isInIndex()) {
            readIndex(cursor, hint);
        } else if (hint != null
                && ring.getStartOffset() <= hint.ringOffset()
                && hint.ringOffset() <= ring.getEndOffset()) {
            readRing(cursor, hint);
        } else if (ring.hasAllChangesAbove(cursor.position())) {
            readRing(cursor, createHint(new ChangeRing.Mark(ring.getStartOffset(), 0), 0, 0));
        } else {
            startIndexPass(cursor, hint == null ? 0 : hint.indexOffset());
        }
    }

    /** Returns a position up to which this replica has settled every write, and every live one soon will. */
    static long computePosition(LocalNode node, Replica replica) {
        Context frontier = node.state().getFrontier();
        return replica.getStreams().stream()
                .mapToLong(stream -> frontier.getLimit(stream.getOrigin()))
                .reduce(replica.getSettledThrough(), Math::min);
    }

    private ShardCursor.Hint createHint(ChangeRing.Mark mark, long indexOffset, long indexEndOffset) {
        return new ShardCursor.Hint(
                node.id(), ring.getId(), mark.offset(), mark.offset(), mark.position(), indexOffset, indexEndOffset);
    }

    private void readRing(ShardCursor requested, ShardCursor.Hint previous) {
        long endOffset = ring.getEndOffset();
        boolean hasReachedTarget = previous.ringOffset() >= previous.targetOffset();
        ShardCursor cursor = requested.withHint(null, hasReachedTarget ? previous.targetPosition() : 0);
        ShardCursor.Hint hint = hasReachedTarget ? selectTarget(previous, cursor.position()) : previous;
        long lastOffset = Math.min(Math.min(endOffset, hint.targetOffset()), hint.ringOffset() + MAX_VISITED_COUNT);
        long nextOffset = hint.ringOffset();
        var timestampsByKey = new HashMap<Key, Long>();
        for (; nextOffset < lastOffset && listedKeys.size() < request.limit(); nextOffset++) {
            ChangeRing.Change change = ring.getChange(nextOffset);
            long offset = nextOffset;
            // A write that loses, as an import's can, must not postpone its key: another replica may not list it.
            if (change.position() > cursor.position()
                    && change.timestamp() > timestampsByKey.getOrDefault(change.key(), -1L)) {
                timestampsByKey.put(change.key(), change.timestamp());
                addKey(change.key(), () -> cursor.withHint(hint.withRingOffset(offset), 0));
            }
        }
        finishPage(
                cursor.withHint(
                        hint.withRingOffset(nextOffset), nextOffset == hint.targetOffset() ? hint.targetPosition() : 0),
                nextOffset == endOffset);
    }

    /** In a backlog, the target is the first mark after a whole page, so that another replica repeats little. */
    private ShardCursor.Hint selectTarget(ShardCursor.Hint hint, long position) {
        ChangeRing.Mark mark = ring.getRingMarks().findNextMark(hint.ringOffset() + request.limit() - 1, position);
        return mark != null && mark.offset() < ring.getEndOffset()
                ? hint.withTarget(mark.offset(), mark.position())
                : hint.withTarget(ring.getEndOffset(), computePosition(node, replica));
    }

    private void startIndexPass(ShardCursor cursor, long indexOffset) {
        Consumer<ChangeRing.IndexedMark> startPass = indexed -> {
            ShardCursor.Hint hint = createHint(indexed.mark(), indexOffset, indexed.indexEndOffset());
            readIndex(cursor.withHint(hint, 0), hint);
        };
        ChangeRing.IndexedMark recent = ring.findRecentIndexedMark();
        if (recent != null) {
            startPass.accept(recent);
            return;
        }
        ChangeRing.Mark mark = ring.createMark(computePosition(node, replica));
        node.host().store().flushChangeIndex(indexEndOffset -> {
            var indexed = new ChangeRing.IndexedMark(mark, indexEndOffset);
            ring.setLastIndexedMark(indexed);
            startPass.accept(indexed);
        });
    }

    /** A page ends at a mark, because one that ends early may pass entries whose keys it has listed at later ones. */
    private void readIndex(ShardCursor requested, ShardCursor.Hint hint) {
        OffsetMarks marks = ring.getIndexMarks();
        ShardCursor cursor = requested.withHint(hint, marks.findPassedPosition(hint.indexOffset()));
        ChangeRing.Mark mark = marks.findNextMark(hint.indexOffset(), cursor.position());
        long endOffset = Math.min(hint.indexEndOffset(), mark == null ? Long.MAX_VALUE : mark.offset());
        var query = new VersionStore.ChangeQuery(
                locators, cursor.position(), hint.indexOffset(), endOffset, request.limit());
        node.host().store().readChangeIndex(query, page -> {
            ShardCursor afterPass = cursor.withHint(hint.withIndexOffset(hint.indexEndOffset()), hint.targetPosition());
            if (page != null) {
                page.changes()
                        .forEach(change ->
                                addKey(change.key(), () -> cursor.withHint(hint.withIndexOffset(change.offset()), 0)));
                ShardCursor.Hint next = hint.withIndexOffset(page.nextOffset());
                finishPage(next.isInIndex() ? cursor.withHint(next, 0) : afterPass, false);
            } else if (request.lastResort()) {
                var scan = new ShardCursor.Scan(Math.max(1, cursor.position()), Key.ofLocator("", 0));
                scanShard(afterPass.withScan(scan), scan);
            } else {
                callback.accept(null);
            }
        });
    }

    private void scanShard(ShardCursor cursor, ShardCursor.Scan scan) {
        Function<Key, ShardCursor> createCursor =
                next -> cursor.withScan(new ShardCursor.Scan(scan.sincePosition(), next));
        int rowLimit = scan.isCopy() ? request.limit() : Limits.MAX_SCAN_ITEMS;
        new KeyspaceScan(node.host().store(), keyspace, locators, rowLimit, _ -> false).readPage(scan.next(), page -> {
            Key nextKey = page.nextKey();
            for (Row row : page.rows()) {
                if (listedKeys.size() == request.limit()) {
                    nextKey = row.key();
                    break;
                }
                if (scan.isCopy() ? !row.isTombstone() : row.position() > scan.sincePosition()) {
                    addKey(row.key(), () -> createCursor.apply(row.key()));
                }
            }
            finishPage(nextKey == null ? cursor.withScan(null) : createCursor.apply(nextKey), false);
        });
    }

    private void addKey(Key key, Supplier<ShardCursor> precedingCursor) {
        if (key.getKeyspace().equals(keyspace)
                && !PartitionHeader.isReservedKey(key)
                && !PartitionTombstoneKeys.isTombstoneKey(key)) {
            listedKeys.putLast(key, new ChangedKey(key, precedingCursor));
        }
    }

    private void finishPage(ShardCursor cursor, boolean isCaughtUp) {
        callback.accept(new KeyPage(List.copyOf(listedKeys.values()), cursor, isCaughtUp));
    }
}
