package io.causalkv.storage.cache;

import static io.causalkv.storage.cache.Records.LIVE;

import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Lists the live records of parts of the ring, once for the catch-ups of all shards. A walk of the ring costs a cache miss for each
 * record. A listing stays valid, because a record keeps its key and never becomes live again. See journal/loop-scheduling.md.
 */
final class RecordListings {
    /** Bounds the time to create one listing. */
    private static final int MAX_VISITED_COUNT = 8192;

    /** Above this heap, further listings are not kept, and each reader creates its own. */
    static final long MAX_BYTES = 16 << 20;

    private static final int OVERHEAD_BYTES = 128;

    /** The records that were live from the listing's first address to {@link #endAddress}, in order. */
    static final class Listing {
        final long[] addresses;
        final long[] locators;
        final long endAddress;

        private Listing(long[] addresses, long[] locators, long endAddress) {
            this.addresses = addresses;
            this.locators = locators;
            this.endAddress = endAddress;
        }

        /** Returns the index of the first record at or above {@code address}. */
        int findIndex(long address) {
            int index = Arrays.binarySearch(addresses, address);
            return index < 0 ? -index - 1 : index;
        }
    }

    private final RecordRing ring;
    private final long maxBytes;
    private final NavigableMap<Long, Listing> listingsByAddress = new TreeMap<>();
    private long byteCount;

    RecordListings(RecordRing ring, long maxBytes) {
        this.ring = ring;
        this.maxBytes = maxBytes;
    }

    /** Returns a listing that includes {@code address}, which must be that of a record from the ring's head to below its tail. */
    Listing getListing(long address) {
        Map.Entry<Long, Listing> floor = listingsByAddress.floorEntry(address);
        if (floor != null && floor.getValue().endAddress > address) {
            return floor.getValue();
        }
        while (!listingsByAddress.isEmpty()
                && listingsByAddress.firstEntry().getValue().endAddress <= ring.getHeadAddress()) {
            byteCount -= countBytes(listingsByAddress.pollFirstEntry().getValue());
        }
        Long nextAddress = listingsByAddress.higherKey(address);
        Listing listing = createListing(address, nextAddress == null ? ring.getTailAddress() : nextAddress);
        if (byteCount + countBytes(listing) <= maxBytes) {
            byteCount += countBytes(listing);
            listingsByAddress.put(address, listing);
        }
        return listing;
    }

    private Listing createListing(long startAddress, long maxEndAddress) {
        Records records = ring.getRecords();
        int maxCount = (int) Math.min(MAX_VISITED_COUNT, (maxEndAddress - startAddress) / Records.MIN_SIZE + 1);
        long[] addresses = new long[maxCount];
        long[] locators = new long[maxCount];
        int liveCount = 0;
        long address = startAddress;
        for (int count = 0; count < maxCount && address < maxEndAddress; count++) {
            long offset = ring.toOffset(address);
            if ((records.getFlags(offset) & LIVE) != 0) {
                addresses[liveCount] = address;
                locators[liveCount++] = records.getLocator(offset);
            }
            address += records.getSize(offset);
        }
        return new Listing(Arrays.copyOf(addresses, liveCount), Arrays.copyOf(locators, liveCount), address);
    }

    private static long countBytes(Listing listing) {
        return OVERHEAD_BYTES + 2L * Long.BYTES * listing.addresses.length;
    }
}
