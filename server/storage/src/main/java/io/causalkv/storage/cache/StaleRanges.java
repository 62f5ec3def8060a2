package io.causalkv.storage.cache;

import io.causalkv.core.map.LocatorRanges;
import java.util.ArrayList;
import java.util.List;

/**
 * The ranges in which the engine has gained rows that did not pass through the cache. A record of such a range is stale if it is
 * older than that. Entries of equal weight are united, so a rebuild of n files leaves log n entries to search.
 */
final class StaleRanges {
    /** @param weight the number of additions that the entry unites */
    private record Entry(LocatorRanges ranges, long address, long weight) {}

    /** By ascending address. */
    private final List<Entry> entries = new ArrayList<>();

    private long maxAddress;

    /** Returns an address from which no record is stale. */
    long getMaxAddress() {
        return maxAddress;
    }

    /** Marks the records of {@code ranges} below {@code tailAddress}. None is below {@code headAddress}. */
    void addRanges(LocatorRanges ranges, long headAddress, long tailAddress) {
        entries.removeIf(entry -> entry.address() <= headAddress);
        var added = new Entry(ranges, tailAddress, 1);
        while (!entries.isEmpty() && entries.getLast().weight() <= added.weight()) {
            Entry last = entries.removeLast();
            added = new Entry(last.ranges().uniteWith(added.ranges()), tailAddress, last.weight() + added.weight());
        }
        entries.add(added);
        maxAddress = tailAddress;
    }

    boolean isStale(long address, long locator) {
        for (int index = entries.size() - 1;
                index >= 0 && address < entries.get(index).address();
                index--) {
            if (entries.get(index).ranges().contains(locator)) {
                return true;
            }
        }
        return false;
    }
}
