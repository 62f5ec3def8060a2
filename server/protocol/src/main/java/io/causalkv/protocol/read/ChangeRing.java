package io.causalkv.protocol.read;

import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.WriteItem;
import io.causalkv.core.context.Context;
import io.causalkv.protocol.model.Row;
import io.causalkv.protocol.state.OriginStream;
import io.causalkv.protocol.state.Replica;
import io.causalkv.protocol.state.UnsettledWrite;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The keys that have lately changed in one replica, in the order in which reads began to show them. An entry's offset never changes.
 *
 * <p>A key enters when its row is merged into the store. Settling trails the frontier by a second while there are multi-gets, so a
 * consumer also <em>publishes</em> the visible writes that are still unsettled, whose rows then do not enter again.
 */
final class ChangeRing {
    /** The heap of an entry and its key, besides the key's bytes. */
    private static final int ENTRY_BYTES = 80;

    /** {@code timestamp} is that of the version. */
    record Change(Key key, long position, long timestamp) {}

    /** Each write up to {@code position} has settled, and each entry below {@code offset} is in the store or enters again. */
    record Mark(long offset, long position) {}

    /** The store's change index has the rows of {@code mark} below {@code indexEndOffset}. */
    record IndexedMark(Mark mark, long indexEndOffset) {}

    private record WriteId(Key key, Version version) {}

    private final long id;
    private final Replica replica;
    private final long missingRowChangeCount;
    private final long maxBytes;

    /** The entries from {@link #headIndex} on. The evicted ones before it are null. */
    private final ArrayList<@Nullable Change> changes = new ArrayList<>();

    private final LinkedHashMap<WriteId, Long> positionsByPublishedWrite = new LinkedHashMap<>();
    private final Map<Integer, Long> publishedThroughByOrigin = new HashMap<>();

    private final OffsetMarks ringMarks = new OffsetMarks();
    private final OffsetMarks indexMarks = new OffsetMarks();

    /** The size of the entries since the last of {@link #indexMarks} was requested. */
    private long unmarkedBytes;

    private int headIndex;
    private long startOffset;
    private long byteCount;
    private long maxUnlistedPosition;
    private @Nullable IndexedMark lastIndexedMark;

    /** No stored row is above {@code maxStoredPosition}. */
    ChangeRing(long id, Replica replica, long maxStoredPosition, long maxBytes) {
        this.id = id;
        this.replica = replica;
        this.maxBytes = maxBytes;
        missingRowChangeCount = replica.getMissingRowChangeCount();
        maxUnlistedPosition = maxStoredPosition;
    }

    long getId() {
        return id;
    }

    /** A repair or a copy may store rows without a merge, so it ends the ring. */
    boolean isCurrent() {
        return !replica.isReplaced() && replica.getMissingRowChangeCount() == missingRowChangeCount;
    }

    long getStartOffset() {
        return startOffset;
    }

    long getEndOffset() {
        return startOffset + changes.size() - headIndex;
    }

    /** Returns whether every stored row above {@code position} has an entry. */
    boolean hasAllChangesAbove(long position) {
        return maxUnlistedPosition <= position;
    }

    Change getChange(long offset) {
        return Objects.requireNonNull(changes.get(headIndex + (int) (offset - startOffset)));
    }

    Replica getReplica() {
        return replica;
    }

    OffsetMarks getRingMarks() {
        return ringMarks;
    }

    OffsetMarks getIndexMarks() {
        return indexMarks;
    }

    /** Returns whether the entries since the last mark of the index take a quarter of the ring. */
    boolean needsIndexMark() {
        return unmarkedBytes > maxBytes / 4;
    }

    /** Returns the receiver of the index's end after a flush that starts now. Each write up to {@code position} has settled. */
    LongConsumer beginIndexMark(long position) {
        unmarkedBytes = 0;
        return indexEndOffset -> indexMarks.addMark(indexEndOffset, position);
    }

    void addRow(Row row) {
        if (positionsByPublishedWrite.isEmpty()
                || positionsByPublishedWrite.remove(new WriteId(row.key(), row.version())) == null) {
            addChange(new Change(row.key(), row.position(), row.version().timestamp()));
        }
    }

    /** Adds the unsettled writes that every read under {@code frontier} shows, of the keys that {@code hasFeed} accepts. */
    void publishWrites(Context frontier, Predicate<Key> hasFeed) {
        long settledThrough = replica.getSettledThrough();
        while (!positionsByPublishedWrite.isEmpty()
                && positionsByPublishedWrite.firstEntry().getValue() <= settledThrough) {
            positionsByPublishedWrite.pollFirstEntry();
        }
        for (OriginStream stream : replica.getStreams()) {
            long limit = Math.min(frontier.getLimit(stream.getOrigin()), stream.getGaplessComplete());
            for (UnsettledWrite write =
                            stream.findNextWrite(publishedThroughByOrigin.getOrDefault(stream.getOrigin(), 0L));
                    write != null && write.getPosition() <= limit;
                    write = stream.findNextWrite(write.getPosition())) {
                publishedThroughByOrigin.put(stream.getOrigin(), write.getPosition());
                if (write.isCommitted() && write.hasDependenciesWithin(frontier) && hasFeed.test(write.getKey())) {
                    for (WriteItem item : write.getEntry().items()) {
                        positionsByPublishedWrite.put(new WriteId(item.key(), item.version()), write.getPosition());
                        addChange(new Change(
                                item.key(), write.getPosition(), item.version().timestamp()));
                    }
                }
            }
        }
    }

    /** Returns where a consumer continues that takes the earlier changes from the store, which lacks the published writes. */
    Mark createMark(long position) {
        positionsByPublishedWrite.clear();
        publishedThroughByOrigin.clear();
        return new Mark(getEndOffset(), position);
    }

    /** Returns the last mark that was flushed, if it is in the newer half of the ring. Consumers share it to avoid small flushes. */
    @Nullable
    IndexedMark findRecentIndexedMark() {
        return lastIndexedMark != null && 2 * lastIndexedMark.mark.offset >= startOffset + getEndOffset()
                ? lastIndexedMark
                : null;
    }

    void setLastIndexedMark(IndexedMark mark) {
        lastIndexedMark = mark;
    }

    private void addChange(Change change) {
        changes.add(change);
        int entryBytes = ENTRY_BYTES + change.key.getEncoded().length;
        byteCount += entryBytes;
        unmarkedBytes += entryBytes;
        while (byteCount > maxBytes) {
            Change evicted = Objects.requireNonNull(changes.set(headIndex++, null));
            startOffset++;
            byteCount -= ENTRY_BYTES + evicted.key.getEncoded().length;
            maxUnlistedPosition = Math.max(maxUnlistedPosition, evicted.position);
        }
        if (headIndex > changes.size() / 2) {
            changes.subList(0, headIndex).clear();
            headIndex = 0;
        }
    }
}
