package io.causalkv.storage.engine;

import io.causalkv.core.Key;
import io.causalkv.core.Locator;
import io.causalkv.core.map.LocatorSet;
import io.causalkv.protocol.host.VersionStore.RowPage;
import io.causalkv.protocol.model.Row;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The arguments of {@link io.causalkv.protocol.host.VersionStore#scanKeys}, and the merge of the engine's rows with the
 * unflushed ones.
 */
public record KeyScan(LocatorSet locators, Key start, int limit, Predicate<Row> endsPartition) {
    /** Bounds the time of a page whose rows are far apart among those of other shards. */
    private static final int MAX_SEEK_COUNT = 1024;

    /** Bounds the values that a page reads and then omits. */
    private static final int MAX_READ_BYTES = 4 << 20;

    /** A seek costs as much as about this many steps of an iterator. */
    private static final int MAX_SKIPPED_ROWS = 8;

    /** The result ends at the overlay's {@code nextKey} at the latest, because the unflushed rows past it are unknown. */
    RowPage readPage(Database database, RowPage overlay) throws IOException {
        return database.iterateKeys(EngineKeys.Range.ROWS.getEndKey(), iterator -> {
            iterator.seek(start.getEncoded());
            return mergeRows(iterator, overlay);
        });
    }

    private RowPage mergeRows(TableIterator iterator, RowPage overlay) {
        var page = new PageBuilder(limit);
        var overlayRows = new ArrayDeque<>(overlay.rows());
        Key position = start;
        Key engineKey = RangeScan.readKey(iterator);
        long readBytes = 0;
        for (int seekCount = 0; ; ) {
            Row overlayRow = overlayRows.peek();
            Key overlayKey = overlayRow == null ? overlay.nextKey() : overlayRow.key();
            boolean isEngineFirst = engineKey != null && (overlayKey == null || engineKey.compareTo(overlayKey) < 0);
            Key key = isEngineFirst ? engineKey : overlayKey;
            if (key == null) {
                return page.buildPage(null);
            }
            long locator = Locator.toPartition(key.getLocator());
            long ceiling = locators.findCeiling(locator);
            if (ceiling == LocatorSet.NONE) {
                return page.buildPage(null);
            }
            if (ceiling != locator) {
                position = Key.ofLocator("", ceiling);
                if (++seekCount == MAX_SEEK_COUNT) {
                    return page.buildPage(position);
                }
                iterator.seek(position.getEncoded());
                engineKey = RangeScan.readKey(iterator);
                continue;
            }
            if (page.isFull() || readBytes >= MAX_READ_BYTES || (!isEngineFirst && overlayRow == null)) {
                return page.buildPage(key.compareTo(position) < 0 ? position : key);
            }
            Row row = key.equals(engineKey) ? RowCodec.readRow(key, iterator.value()) : null;
            if (row != null) {
                readBytes += row.getByteCount();
                iterator.next();
                engineKey = RangeScan.readKey(iterator);
            }
            row = isEngineFirst ? Objects.requireNonNull(row) : Row.merge(row, overlayRows.remove());
            page.addRow(row.removeValue());
            if (endsPartition.test(row)) {
                position = key.createPartitionSuccessor();
                engineKey = skipTo(iterator, engineKey, position);
                while (!overlayRows.isEmpty() && overlayRows.element().key().compareTo(position) < 0) {
                    overlayRows.remove();
                }
            }
        }
    }

    private static @Nullable Key skipTo(TableIterator iterator, @Nullable Key currentKey, Key target) {
        Key key = currentKey;
        for (int count = 0; key != null && key.compareTo(target) < 0; count++) {
            if (count < MAX_SKIPPED_ROWS) {
                iterator.next();
            } else {
                iterator.seek(target.getEncoded());
            }
            key = RangeScan.readKey(iterator);
        }
        return key;
    }
}
