package io.causalkv.protocol.read;

import io.causalkv.core.Key;
import io.causalkv.core.KeyRange;
import io.causalkv.protocol.host.VersionStore;
import io.causalkv.protocol.model.Row;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.state.RowWatchers;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The stored rows of a few keys of one partition. They are those of one instant: of the event that creates this object if all
 * are cached, and otherwise of every event between the end of {@link #loadRows} and {@link #stopWatching}.
 *
 * <p>Only the last key may have a large value. Nothing charges the rows of a read that waits for the disk, so such a value is
 * dropped if it arrives before the other rows, and is read again after them.
 */
final class WatchedRows implements RowWatchers.Watcher {
    static final int MAX_RETAINED_VALUE_BYTES = 1 << 10;

    private final LocalNode node;
    private final List<Key> keys;
    private final @Nullable Row[] rows;
    private final boolean[] cachedFlags;
    private int unreadCount;
    private boolean mustRereadLastRow;

    WatchedRows(LocalNode node, List<Key> keys) {
        this.node = node;
        this.keys = keys;
        rows = new Row[keys.size()];
        cachedFlags = new boolean[keys.size()];
        for (int index = 0; index < rows.length; index++) {
            VersionStore.Lookup lookup = node.host().store().findCached(keys.get(index));
            cachedFlags[index] = lookup != null;
            if (lookup == null) {
                unreadCount++;
            } else {
                addStoredRow(index, lookup.row());
            }
        }
    }

    boolean isLoaded() {
        return unreadCount == 0;
    }

    /** Starts to watch, and reads the rows that are not cached. It must be called in the event that has created this object. */
    void loadRows(Runnable onLoaded) {
        node.state().getRowWatchers().addWatcher(this);
        if (isLoaded()) {
            onLoaded.run();
            return;
        }
        for (int index = 0; index < rows.length; index++) {
            if (!cachedFlags[index]) {
                loadRow(index, onLoaded);
            }
        }
    }

    private void loadRow(int index, Runnable onLoaded) {
        node.host().store().loadRow(keys.get(index), lookup -> {
            unreadCount--;
            addStoredRow(index, lookup.row());
            if (unreadCount == 0 && mustRereadLastRow) {
                // Even a cached row is loaded, since the store bounds the bytes that one event delivers.
                mustRereadLastRow = false;
                unreadCount++;
                loadRow(rows.length - 1, onLoaded);
            } else if (unreadCount == 0) {
                onLoaded.run();
            }
        });
    }

    private void addStoredRow(int index, @Nullable Row row) {
        if (row == null) {
            return;
        }
        if (index == rows.length - 1
                && unreadCount > 0
                && row.value() != null
                && row.value().length > MAX_RETAINED_VALUE_BYTES) {
            mustRereadLastRow = true;
        } else {
            rows[index] = Row.merge(rows[index], row);
        }
    }

    void stopWatching() {
        node.state().getRowWatchers().removeWatcher(this);
    }

    Key getKey(int index) {
        return keys.get(index);
    }

    @Nullable
    Row findRow(int index) {
        return rows[index];
    }

    @Override
    public KeyRange getRange() {
        return new KeyRange(keys.getFirst().toPartition(), null);
    }

    @Override
    public void handleMergedRow(Row row) {
        int index = keys.indexOf(row.key());
        if (index >= 0) {
            rows[index] = Row.merge(rows[index], row);
        }
    }
}
