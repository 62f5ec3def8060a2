package io.causalkv.protocol.model;

import io.causalkv.core.WriteItem;
import io.causalkv.core.context.Context;
import java.util.List;

/**
 * The writes of one or more transactions on one partition, which become one stream entry.
 *
 * @param id unique among the decisions of a register
 * @param readPosition the leader's lowest {@code decidedThrough} watermark when it read the base versions
 * @param items in ascending key order, up to {@link #MAX_ITEMS} and the bytes of an atomic batch
 */
public record Decision(long id, long readPosition, List<WriteItem> items, Context dependencies) {
    /**
     * A partition has one decision in two round trips, and each receipt is an item. This allows 5,000 transactions a second with round
     * trips of 250 ms.
     */
    public static final int MAX_ITEMS = 4096;

    public Entry.Write toEntry(long position) {
        return new Entry.Write(position, items, dependencies);
    }

    public long getLocator() {
        return items.getFirst().key().getLocator();
    }

    /** See {@link Entry#getByteCount}. */
    public int getByteCount() {
        return toEntry(0).getByteCount();
    }
}
