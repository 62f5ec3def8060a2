package io.causalkv.storage.store;

import io.causalkv.core.Key;
import io.causalkv.core.Locator;
import io.causalkv.protocol.host.VersionStore.RowPage;
import io.causalkv.protocol.model.Row;
import io.causalkv.storage.cache.DirtyRange;
import io.causalkv.storage.engine.KeyScan;
import java.util.ArrayList;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Selects the lowest of any number of unordered keys that are in a {@link KeyScan}, and one more. */
final class LowestKeys implements DirtyRange.KeyCollector {
    /** Bounds the time that the event loop spends on copying rows out of the cache. */
    private static final int MAX_COPIED_BYTES = 4 << 20;

    private final KeyScan scan;
    private final long minLocator;
    private final NavigableSet<Key> keys = new TreeSet<>();
    private long maxLocator = Long.MAX_VALUE;

    LowestKeys(KeyScan scan) {
        this.scan = scan;
        minLocator = Locator.toPartition(scan.start().getLocator());
    }

    @Override
    public boolean acceptsPartition(long locator) {
        return minLocator <= locator && locator <= maxLocator && scan.locators().contains(locator);
    }

    @Override
    public void addKey(Key key) {
        if (key.compareTo(scan.start()) >= 0 && keys.add(key) && keys.size() > scan.limit() + 1) {
            keys.pollLast();
            maxLocator = keys.last().getLocator();
        }
    }

    /** Returns the page of the rows that {@code findRow} has for the keys, without their values. */
    RowPage buildPage(Function<Key, @Nullable Row> findRow) {
        var rows = new ArrayList<Row>();
        Key nextKey = keys.size() > scan.limit() ? keys.pollLast() : null;
        long byteCount = 0;
        for (Key key : keys) {
            if (byteCount >= MAX_COPIED_BYTES) {
                return new RowPage(rows, key);
            }
            Row row = findRow.apply(key);
            if (row != null) {
                byteCount += row.getByteCount();
                rows.add(row.removeValue());
            }
        }
        return new RowPage(rows, nextKey);
    }
}
