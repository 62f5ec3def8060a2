package io.causalkv.protocol.model;

import io.causalkv.core.Key;
import io.causalkv.core.Locator;
import io.causalkv.core.PartitionHeader;
import io.causalkv.core.Version;
import io.causalkv.core.WriteItem;
import io.causalkv.core.context.SortKeyDigest;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tells which plain writes cannot be ordered with one decision (C12). Such a write <em>conflicts</em>: it lies between a base and a raised
 * result, or it wins at one shared key and loses at another. The partition tombstone shares all fields and the header.
 *
 * @param firstKey the partition's key with an empty sort key
 * @param seed that of the digests
 * @param items in the order of their digests
 */
public record Guard(Key firstKey, long seed, List<Item> items) {
    /** The id of a raised version, which exceeds those of all plain writes with its timestamp. */
    public static final long RAISED_ID = Long.MAX_VALUE;

    private static final int OVERHEAD_BYTES = 128;
    private static final int ITEM_BYTES = 48;
    private static final int LOSES = 1;
    private static final int WINS = 2;
    private static final int CONFLICTS = LOSES | WINS;
    private static final Comparator<Item> DIGEST_ORDER = Comparator.comparingLong(Item::digest);

    /**
     * One write of the decision. Neither version has a revision.
     *
     * @param digest the {@link SortKeyDigest} of its key
     * @param isMaskable whether a partition tombstone can delete it
     * @param base the transactions have seen, or need not see, the writes up to this version
     * @param result the writes above this version replace it
     */
    public record Item(long digest, boolean isMaskable, Version base, Version result) {
        public static Item of(WriteItem write, Version base, long seed) {
            Key key = write.key();
            return new Item(
                    SortKeyDigest.computeDigest(key, seed),
                    Guard.isMaskable(key),
                    new Version(base.timestamp(), base.id()),
                    new Version(write.version().timestamp(), write.version().id()));
        }

        private int compareWrite(Version version) {
            return version.isNewerThan(result) ? WINS : version.isNewerThan(base) ? CONFLICTS : LOSES;
        }
    }

    /** Returns null if no write can conflict with {@code items}. */
    public static @Nullable Guard createGuard(Key key, long seed, List<Item> items) {
        return items.stream()
                        .allMatch(item -> item.base.equals(item.result) && item.result.equals(items.getFirst().result))
                ? null
                : new Guard(
                        key.withSortKey(new byte[0]),
                        seed,
                        items.stream().sorted(DIGEST_ORDER).toList());
    }

    /** Returns whether the plain write of {@code writes}, which have one version and one partition, conflicts. */
    public boolean conflictsWith(List<WriteItem> writes) {
        Version version = writes.getFirst().version();
        // A busy partition has thousands of guards, and a write is above nearly all of them.
        if (version.timestamp() > computeMaxTimestamp()
                || !writes.getFirst().key().isInSamePartition(firstKey)) {
            return false;
        }
        int outcomes = 0;
        for (WriteItem write : writes) {
            if (PartitionHeader.isTombstoneKey(write.key())) {
                for (Item item : items) {
                    outcomes |= item.isMaskable ? item.compareWrite(version) : 0;
                }
            } else {
                outcomes |= compareItem(write);
            }
        }
        return outcomes == CONFLICTS;
    }

    private int compareItem(WriteItem write) {
        Key key = write.key();
        Item item = findItem(key);
        int outcome = item == null ? 0 : item.compareWrite(write.version());
        // A delete has the effect of the partition tombstone, whichever wins.
        if (outcome == LOSES || write.value() == null || !isMaskable(key) || !PartitionHeader.fitsPartition(key)) {
            return outcome;
        }
        Item tombstone = findItem(PartitionHeader.createTombstoneKey(key));
        return tombstone == null ? outcome : outcome | tombstone.compareWrite(write.version());
    }

    private @Nullable Item findItem(Key key) {
        Version unused = items.getFirst().result;
        var probe = new Item(SortKeyDigest.computeDigest(key, seed), false, unused, unused);
        int index = Collections.binarySearch(items, probe, DIGEST_ORDER);
        return index < 0 ? null : items.get(index);
    }

    private static boolean isMaskable(Key key) {
        return PartitionHeader.isFieldKey(key) || PartitionHeader.isHeaderKey(key);
    }

    /** Returns the highest timestamp that a conflicting write can have. */
    public long computeMaxTimestamp() {
        long maxTimestamp = 0;
        for (Item item : items) {
            maxTimestamp = Math.max(maxTimestamp, item.result.timestamp());
        }
        return maxTimestamp;
    }

    public long getPartition() {
        return Locator.toPartition(firstKey.getLocator());
    }

    /** Returns a bound on the encoded size. */
    public int getByteCount() {
        return OVERHEAD_BYTES + firstKey.getEncoded().length + items.size() * ITEM_BYTES;
    }
}
