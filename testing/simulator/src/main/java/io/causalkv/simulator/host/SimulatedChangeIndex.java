package io.causalkv.simulator.host;

import io.causalkv.core.Key;
import io.causalkv.protocol.host.VersionStore;
import io.causalkv.protocol.model.Row;
import io.causalkv.simulator.runtime.SeededRandom;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The change index of a {@link SimulatedStore}. It is built at its first use, so a run without a feed draws no number for it. */
final class SimulatedChangeIndex {
    /** One start in this many lacks the earlier changes, as after a copy of files or a loss of metadata. */
    private static final int STARTS_PER_LOST_INDEX = 3;

    private final SeededRandom random;
    private final List<Row> entries = new ArrayList<>();
    private final Map<Key, Row> indexedRows = new HashMap<>();
    private long unindexedPosition;
    private boolean isBuilt;

    SimulatedChangeIndex(SeededRandom random) {
        this.random = random;
    }

    void trimIndex(long position) {
        unindexedPosition = Math.max(unindexedPosition, position);
    }

    /** Adds those of the store's {@code rows} that have changed, and returns the end of the index. */
    long addRows(Collection<Row> rows) {
        if (!isBuilt && random.nextInt(STARTS_PER_LOST_INDEX) == 0) {
            rows.forEach(row -> trimIndex(row.position()));
        }
        isBuilt = true;
        for (Row row : rows) {
            if (!row.equals(indexedRows.put(row.key(), row))) {
                entries.add(row);
            }
        }
        return entries.size();
    }

    VersionStore.@Nullable ChangePage readPage(VersionStore.ChangeQuery query, Runnable onShortPage) {
        if (unindexedPosition > query.sincePosition()) {
            return null;
        }
        long endOffset = query.endOffset();
        if (random.drawChance(0.2) && endOffset > query.startOffset() + 5) {
            endOffset = query.startOffset() + 5;
            onShortPage.run();
        }
        var changes = new ArrayList<VersionStore.IndexedChange>();
        long offset = query.startOffset();
        for (; offset < endOffset && changes.size() < query.limit(); offset++) {
            Row row = entries.get((int) offset);
            if (row.position() > query.sincePosition()
                    && query.locators().contains(row.key().getLocator())) {
                changes.add(new VersionStore.IndexedChange(row.key(), offset));
            }
        }
        return new VersionStore.ChangePage(changes, offset);
    }
}
