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
 */
final class WatchedRows implements RowWatchers.Watcher {
    private final LocalNode node;
    private final List<Key> keys;
    private final @Nullable Row[] rows;
    private final boolean[] cachedFlags;
    private int unreadCount;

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
                rows[index] = lookup.row();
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
                node.host().store().loadRow(keys.get(index), lookup -> {
                    if (lookup.row() != null) {
                        handleMergedRow(lookup.row());
                    }
                    if (--unreadCount == 0) {
                        onLoaded.run();
                    }
                });
            }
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
