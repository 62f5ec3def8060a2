package io.causalkv.server.admin;

import io.causalkv.core.Version;
import io.causalkv.core.map.Shard;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The newest version and value checksum of each key in a {@link ChangeScope}, with a digest for each range. A new version
 * replaces the old one in its digest without a read of the store. Not thread-safe.
 */
final class ChangeTable {
    /** The key's hash, the version's timestamp and id, the value's checksum with the tombstone flag, and the revision. */
    private static final int WORDS_PER_ENTRY = 5;

    private static final int RANGE_OVERHEAD_BYTES = 256;

    /** Bounds the cost of an insertion. A range can have any number of entries, because it has whole partitions. */
    private static final int MAX_BLOCK_ENTRIES = 256;

    private static final class Range {
        private final NavigableMap<Long, Block> blocksByMinHash = new TreeMap<>(Map.of(Long.MIN_VALUE, new Block()));
        private long digest;

        /** Returns the number of words that have been allocated. */
        int mergeEntry(ChangeEntry entry) {
            Block block = blocksByMinHash.floorEntry(entry.keyHash()).getValue();
            int previousLength = block.words.length;
            digest += block.mergeEntry(entry);
            if (block.entryCount <= MAX_BLOCK_ENTRIES) {
                return block.words.length - previousLength;
            }
            Block upper = block.removeUpperHalf();
            blocksByMinHash.put(upper.getEntry(0).keyHash(), upper);
            return block.words.length + upper.words.length - previousLength;
        }
    }

    /** Consecutive entries of a range, ordered by their key's hash. */
    private static final class Block {
        private long[] words = {};
        private int entryCount;

        ChangeEntry getEntry(int index) {
            int offset = index * WORDS_PER_ENTRY;
            long value = words[offset + 3];
            return new ChangeEntry(
                    words[offset],
                    new Version(words[offset + 1], words[offset + 2], words[offset + 4]),
                    (value & 1) != 0,
                    (int) (value >> 1));
        }

        /** Returns the change of the digest. */
        long mergeEntry(ChangeEntry entry) {
            long previousDigest = 0;
            int index = findCeilingIndex(entry.keyHash());
            int offset = index * WORDS_PER_ENTRY;
            if (index < entryCount && words[offset] == entry.keyHash()) {
                ChangeEntry previous = getEntry(index);
                if (!entry.version().isNewerThan(previous.version())) {
                    return 0;
                }
                previousDigest = previous.computeDigest();
            } else {
                int wordCount = entryCount++ * WORDS_PER_ENTRY;
                if (wordCount == words.length) {
                    words = Arrays.copyOf(words, (entryCount + entryCount / 2) * WORDS_PER_ENTRY);
                }
                System.arraycopy(words, offset, words, offset + WORDS_PER_ENTRY, wordCount - offset);
            }
            words[offset] = entry.keyHash();
            words[offset + 1] = entry.version().timestamp();
            words[offset + 2] = entry.version().id();
            words[offset + 3] = (long) entry.valueChecksum() << 1 | (entry.tombstone() ? 1 : 0);
            words[offset + 4] = entry.version().revision();
            return entry.computeDigest() - previousDigest;
        }

        Block removeUpperHalf() {
            var upper = new Block();
            upper.entryCount = entryCount / 2;
            upper.words = Arrays.copyOfRange(
                    words, (entryCount - upper.entryCount) * WORDS_PER_ENTRY, entryCount * WORDS_PER_ENTRY);
            entryCount -= upper.entryCount;
            words = Arrays.copyOf(words, entryCount * WORDS_PER_ENTRY);
            return upper;
        }

        private int findCeilingIndex(long keyHash) {
            int low = 0;
            int high = entryCount;
            while (low < high) {
                int middle = (low + high) >>> 1;
                if (words[middle * WORDS_PER_ENTRY] < keyHash) {
                    low = middle + 1;
                } else {
                    high = middle;
                }
            }
            return low;
        }
    }

    private final ChangeScope scope;
    private final LongFunction<@Nullable Shard> findShard;
    private final long maxBytes;
    private final Map<DigestRange, Range> ranges = new HashMap<>();
    private long byteCount;

    ChangeTable(ChangeScope scope, LongFunction<@Nullable Shard> findShard, long maxBytes) {
        this.scope = scope;
        this.findShard = findShard;
        this.maxBytes = maxBytes;
    }

    ChangeScope getScope() {
        return scope;
    }

    /** Returns whether the table has exceeded {@code maxBytes}. It has then discarded its entries, and takes no more. */
    boolean hasOverflowed() {
        return byteCount > maxBytes;
    }

    void mergeEntry(DumpEntry entry) {
        long locator = entry.key().getLocator();
        Shard shard = findShard.apply(locator);
        if (shard == null || entry.version().getWriteTime() <= scope.sinceTimestamp() || hasOverflowed()) {
            return;
        }
        int previousRangeCount = ranges.size();
        Range range = ranges.computeIfAbsent(
                DigestRange.ofLocator(shard.id(), locator, scope.hashBitCount()), _ -> new Range());
        byteCount += (long) range.mergeEntry(ChangeEntry.of(entry)) * Long.BYTES
                + (ranges.size() > previousRangeCount ? RANGE_OVERHEAD_BYTES : 0);
        if (hasOverflowed()) {
            ranges.clear();
        }
    }

    List<Map.Entry<DigestRange, Long>> listDigests() {
        return ranges.entrySet().stream()
                .map(range -> Map.entry(range.getKey(), range.getValue().digest))
                .toList();
    }

    List<ChangeEntry> listEntries(DigestRange selected) {
        Range range = ranges.get(selected);
        return range == null
                ? List.of()
                : range.blocksByMinHash.values().stream()
                        .flatMap(block -> IntStream.range(0, block.entryCount).mapToObj(block::getEntry))
                        .toList();
    }
}
