package io.causalkv.protocol.request;

import io.causalkv.core.Key;
import io.causalkv.core.KeyRange;
import io.causalkv.protocol.host.VersionStore;
import io.causalkv.protocol.message.Row;
import io.causalkv.protocol.state.RowWatchers;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The stored rows of a range. The store is read asynchronously and page by page, so the rows that are merged meanwhile
 * are recorded too. Together they are the store's current contents, however long the read took.
 */
final class StoredRange implements RowWatchers.Watcher {
    private final KeyRange range;
    private final List<Row> pageRows = new ArrayList<>();
    private final TreeMap<Key, Row> mergedRows = new TreeMap<>();
    private @Nullable Key nextKey;

    StoredRange(KeyRange range) {
        this.range = range;
    }

    @Override
    public KeyRange getRange() {
        return range;
    }

    @Override
    public void handleMergedRow(Row row) {
        mergedRows.merge(row.key(), row, StoredRange::selectNewer);
    }

    void addPage(VersionStore.RowPage page) {
        pageRows.addAll(page.rows());
        nextKey = page.nextKey();
    }

    /** Returns the key at which the pages end, or null if they reach the end of the range. */
    @Nullable
    Key getNextKey() {
        return nextKey;
    }

    /** Returns the current rows below {@link #getNextKey}, in key order. */
    List<Row> listRows() {
        if (mergedRows.isEmpty()) {
            return pageRows;
        }
        var remaining = new TreeMap<>(nextKey == null ? mergedRows : mergedRows.headMap(nextKey));
        var rows = new ArrayList<Row>(pageRows.size() + remaining.size());
        for (Row row : pageRows) {
            while (!remaining.isEmpty() && remaining.firstKey().compareTo(row.key()) < 0) {
                rows.add(remaining.pollFirstEntry().getValue());
            }
            Row merged = remaining.remove(row.key());
            rows.add(merged == null ? row : selectNewer(row, merged));
        }
        rows.addAll(remaining.values());
        return rows;
    }

    private static Row selectNewer(Row first, Row second) {
        return second.version().isNewerThan(first.version()) ? second : first;
    }
}
