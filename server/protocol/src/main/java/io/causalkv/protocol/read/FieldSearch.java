package io.causalkv.protocol.read;

import io.causalkv.core.Key;
import io.causalkv.core.Limits;
import io.causalkv.core.PartitionHeader;
import io.causalkv.protocol.host.VersionStore;
import io.causalkv.protocol.model.Row;
import java.util.Iterator;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A scan for one live field of a partition, which keeps no tombstone and no value. Its rows are <em>candidates</em>: every
 * stored live field before the next page is one, but a candidate may have been deleted.
 */
final class FieldSearch {
    private static final int FIRST_PAGE_ITEMS = 8;
    private static final int MAX_PAGE_ITEMS = 1024;

    private final NavigableMap<Key, Row> candidates = new TreeMap<>();
    private final LongConsumer onBytesAdded;
    private @Nullable Key nextPageStart;
    private int pageLimit = FIRST_PAGE_ITEMS;
    private boolean needsPage = true;
    private boolean isReading;

    FieldSearch(Key firstKey, LongConsumer onBytesAdded) {
        nextPageStart = firstKey;
        this.onBytesAdded = onBytesAdded;
    }

    /** Returns whether all pages have been read. */
    boolean isComplete() {
        return nextPageStart == null;
    }

    boolean isReading() {
        return isReading;
    }

    /** Returns whether new fields have made the search larger than a repetition would be. */
    boolean isTooLarge() {
        return candidates.size() > Limits.MAX_TRANSACTION_READ_ITEMS;
    }

    /** Returns the start of the page to read now, or null. */
    @Nullable
    Key findNeededPage() {
        return needsPage && !isReading ? nextPageStart : null;
    }

    /** Returns the page's limit. */
    int beginPage() {
        needsPage = false;
        isReading = true;
        return pageLimit;
    }

    void addPage(VersionStore.RowPage page) {
        isReading = false;
        nextPageStart = page.nextKey();
        pageLimit = Math.min(2 * pageLimit, MAX_PAGE_ITEMS);
        page.rows().forEach(this::addRow);
    }

    void addRow(Row row) {
        Row known = candidates.get(row.key());
        if (!row.supersedes(known) || !PartitionHeader.isFieldKey(row.key())) {
            return;
        }
        if (known != null) {
            candidates.remove(row.key());
            onBytesAdded.accept(-countHeapBytes(known));
        }
        if (!row.isTombstone()) {
            candidates.put(row.key(), row.removeValue());
            onBytesAdded.accept(countHeapBytes(row));
        }
    }

    /**
     * Returns the first candidate that {@code isSelected} accepts, or null.
     *
     * @param isDeleted accepts the candidates that can never be live again, which are dropped
     */
    @Nullable
    Key findCandidate(Predicate<Row> isDeleted, Predicate<Row> isSelected) {
        for (Iterator<Row> iterator = candidates.values().iterator(); iterator.hasNext(); ) {
            Row row = iterator.next();
            if (isDeleted.test(row)) {
                iterator.remove();
                onBytesAdded.accept(-countHeapBytes(row));
            } else if (isSelected.test(row)) {
                return row.key();
            }
        }
        return null;
    }

    void requestPage() {
        needsPage = !isReading;
    }

    void clearCandidates() {
        findCandidate(_ -> true, _ -> false);
    }

    private static long countHeapBytes(Row row) {
        return Limits.computeItemBytes(row.key().getEncoded().length, 0);
    }
}
