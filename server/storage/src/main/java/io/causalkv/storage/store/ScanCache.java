package io.causalkv.storage.store;

import io.causalkv.core.Key;
import io.causalkv.core.KeyRange;
import io.causalkv.protocol.host.VersionStore.Lookup;
import io.causalkv.protocol.host.VersionStore.RowPage;
import io.causalkv.storage.cache.RowCache;
import io.causalkv.storage.engine.PageBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Answers repeated scans from the row cache, which holds a {@link PartitionListing} of each partition's last scanned
 * range. The key with an empty sort key is looked up and not listed, so that writes to partitions of one item never
 * touch a listing.
 */
final class ScanCache {
    /** Longer pages are bulk reads, which would only displace other rows. */
    static final int MAX_KEY_COUNT = 256;

    private final RowCache cache;

    ScanCache(RowCache cache) {
        this.cache = cache;
    }

    /** Returns the page if the listing and all of its rows are cached. */
    @Nullable
    RowPage findPage(KeyRange range, int limit) {
        PartitionListing listing = findListing(range.start());
        byte[] startSortKey = range.start().getSortKey();
        if (listing == null || !listing.coversKey(startSortKey)) {
            return null;
        }
        var keys = new ArrayList<Key>();
        if (startSortKey.length == 0) {
            keys.add(range.start());
        }
        List<byte[]> sortKeys = listing.sortKeys();
        for (byte[] sortKey : sortKeys.subList(listing.findCeilingIndex(startSortKey), sortKeys.size())) {
            keys.add(range.start().withSortKey(sortKey));
        }
        cache.prefetchRows(keys);
        var page = new PageBuilder(limit);
        for (Key key : keys) {
            if (range.end() != null && key.compareTo(range.end()) >= 0) {
                break;
            }
            if (page.isFull()) {
                return page.buildPage(key);
            }
            Lookup lookup = cache.findVerified(key);
            if (lookup == null) {
                return null;
            }
            if (lookup.row() != null) {
                page.addRow(lookup.row());
            }
        }
        return listing.coversEnd(range) ? page.buildPage(null) : null;
    }

    /** Lists a page. {@code firstChangedKey} and {@code findNextChangedKey} give the unflushed keys, which the page may lack. */
    void addListing(
            KeyRange range,
            RowPage page,
            @Nullable Key firstChangedKey,
            Function<Key, @Nullable Key> findNextChangedKey) {
        PartitionListing listing = PartitionListing.createListing(range, page.nextKey());
        page.rows().forEach(row -> listing.addKey(row.key().getSortKey()));
        if (page.nextKey() != null) {
            listing.addKey(page.nextKey().getSortKey());
        }
        for (Key key = firstChangedKey;
                key != null
                        && range.containsKey(key)
                        && listing.coversKey(key.getSortKey())
                        && listing.sortKeys().size() <= MAX_KEY_COUNT;
                key = findNextChangedKey.apply(key)) {
            listing.addKey(key.getSortKey());
        }
        // A scan of several pages would otherwise replace its own listing with each page, and never find one.
        PartitionListing previous = findListing(range.start());
        PartitionListing united = previous == null ? null : previous.uniteWith(listing);
        storeListing(range.start(), united != null && united.sortKeys().size() <= MAX_KEY_COUNT ? united : listing);
    }

    /** Keeps the partition's listing complete after a merge of {@code key}. */
    void addKey(Key key) {
        PartitionListing listing = findListing(key);
        if (listing != null && listing.addKey(key.getSortKey())) {
            storeListing(key, listing);
        }
    }

    private @Nullable PartitionListing findListing(Key key) {
        byte[] encoded = cache.findListing(key);
        return encoded == null ? null : PartitionListing.decodeListing(encoded);
    }

    private void storeListing(Key key, PartitionListing listing) {
        cache.replaceListing(key, listing.sortKeys().size() <= MAX_KEY_COUNT ? listing.encodeListing() : null);
    }
}
