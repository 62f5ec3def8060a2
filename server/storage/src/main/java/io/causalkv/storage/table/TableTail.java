package io.causalkv.storage.table;

import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;

import java.lang.foreign.MemorySegment;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What can still be read of the blocks that follow the data of a damaged table: index, dictionary, range deletions, properties,
 * metaindex and footer. The last five are adjacent, so each can be found without the one that points to it.
 */
final class TableTail {
    static final long UNKNOWN = -1;
    private static final int MAX_SEARCHED_BLOCK_BYTES = 16 << 10;

    private final MemorySegment file;
    private final ChecksumContext context;
    private final NavigableSet<Long> blockPositions = new TreeSet<>();
    private final Map<Long, byte[]> indexKeysByEnd = new HashMap<>();
    private final @Nullable TableId id;
    private final String label;
    private final boolean indexHasUserKeys;
    private final @Nullable BlockHandle rangeDeletions;
    private final byte[] dictionary;
    private long dataBytes = UNKNOWN;
    private long rangeDeletionCount = UNKNOWN;

    private TableTail(MemorySegment file, TableFooter footer, ChecksumContext context) {
        this.file = file;
        this.context = context;
        long footerPosition = file.byteSize() - TableFormat.FOOTER_BYTES;
        // A handle precedes the search by position, which finds stale blocks in tables that earlier releases salvaged.
        BlockHandle statedHandle = footer.getMetaindexHandle(context);
        BlockHandle metaindexHandle = statedHandle.findBlock(file, context) != null
                ? statedHandle
                : Objects.requireNonNullElse(findHandleByEnd(footerPosition), statedHandle);
        Map<String, Block> metaindex = readNamedEntries(metaindexHandle);
        readIndex(footer.getIndexHandle(metaindex));
        if (!metaindex.isEmpty() && !metaindex.containsKey("rocksdb.range_del")) {
            rangeDeletionCount = 0;
        }
        Block propertiesEntry = metaindex.get("rocksdb.properties");
        BlockHandle propertiesHandle =
                propertiesEntry != null ? propertiesEntry.readHandle() : findHandleByEnd(metaindexHandle.position());
        Map<String, Block> properties = readNamedEntries(propertiesHandle);
        id = TableId.computeId(properties);
        Block labelValue = properties.get(TableFormat.LABEL_PROPERTY);
        label = labelValue == null ? "" : new String(labelValue.copyBytes(), StandardCharsets.ISO_8859_1);
        indexHasUserKeys = readNumber(properties, "rocksdb.index.key.is.user.key", 0) == 1;
        dataBytes = readNumber(properties, "rocksdb.data.size", dataBytes);
        rangeDeletionCount = readNumber(properties, "rocksdb.num.range-deletions", rangeDeletionCount);
        Block entry = metaindex.get("rocksdb.range_del");
        if (entry != null) {
            rangeDeletions = entry.readHandle();
        } else {
            rangeDeletions = rangeDeletionCount > 0 && propertiesHandle != null
                    ? findHandleByEnd(propertiesHandle.position())
                    : null;
        }
        Block dictionaryEntry = metaindex.get(TableFormat.DICTIONARY_BLOCK);
        BlockHandle successor = rangeDeletions != null ? rangeDeletions : propertiesHandle;
        Block dictionaryBlock = dictionaryEntry != null
                ? dictionaryEntry.readHandle().findBlock(file, context)
                : successor == null ? null : findDictionaryByEnd(successor.position());
        dictionary = dictionaryBlock == null ? new byte[0] : dictionaryBlock.copyBytes();
    }

    /**
     * Reads the tail under the context of an intact footer of format 6. Otherwise it takes the first context under which a
     * block of the tail is intact, or else the first two data blocks.
     */
    static TableTail readTail(MemorySegment file) {
        var footer = new TableFooter(file, file.byteSize());
        ChecksumContext stated = footer.findContext();
        if (stated != null && !stated.equals(ChecksumContext.NONE)) {
            return new TableTail(file, footer, stated);
        }
        BlockHandle first = BlockSummary.findHandle(file, 0);
        BlockHandle second = first == null ? null : BlockSummary.findHandle(file, first.getEnd());
        ChecksumContext implied = first == null ? ChecksumContext.NONE : computeImpliedContext(file, first);
        boolean isConfirmed = second != null && implied.equals(computeImpliedContext(file, second));
        return Stream.of(ChecksumContext.NONE, footer.getUnverifiedContext(), implied)
                .distinct()
                .map(context -> new TableTail(file, footer, context))
                .filter(tail -> tail.dataBytes != UNKNOWN || tail.rangeDeletionCount != UNKNOWN)
                .findFirst()
                .orElseGet(() -> new TableTail(file, footer, isConfirmed ? implied : ChecksumContext.NONE));
    }

    /** Returns the only context under which the block's checksum is right. */
    private static ChecksumContext computeImpliedContext(MemorySegment file, BlockHandle block) {
        int modifier = file.get(JAVA_INT_UNALIGNED, block.getEnd() - Integer.BYTES)
                - ChecksumContext.NONE.computeChecksum(file.asSlice(block.position(), block.size() + 1), 0);
        return modifier == 0
                ? ChecksumContext.NONE
                : new ChecksumContext(modifier ^ ChecksumContext.foldPosition(block.position()));
    }

    ChecksumContext getContext() {
        return context;
    }

    /** Returns no bytes if the table has no dictionary, or it is damaged. Its compressed blocks are then lost. */
    byte[] getDictionary() {
        return dictionary;
    }

    /** Returns the position at which the data blocks end, or {@link #UNKNOWN}. */
    long getDataBytes() {
        return dataBytes;
    }

    /** Returns the number of range deletions, or {@link #UNKNOWN}. */
    long getRangeDeletionCount() {
        return rangeDeletionCount;
    }

    /** Returns the position of the first data block after {@code position} that the index lists, or null. */
    @Nullable
    Long findNextBlockPosition(long position) {
        return blockPositions.higher(position);
    }

    /** Returns null if the properties are damaged, or a release that wrote no id has salvaged the table. */
    @Nullable
    TableId getId() {
        return id;
    }

    /** Returns the value of {@link TableFormat#LABEL_PROPERTY}, or an empty string. */
    String getLabel() {
        return label;
    }

    /**
     * Returns a key that is at least the last one of the data block that ends at {@code end}, and below the first one of
     * the next, or else {@code defaultKey}.
     */
    byte[] findSeparator(long end, byte[] defaultKey) {
        return indexHasUserKeys ? indexKeysByEnd.getOrDefault(end, defaultKey) : defaultKey;
    }

    /** Returns null if the table has none, or they are damaged.  */
    @Nullable
    BlockSummary readRangeDeletions() {
        return rangeDeletions == null
                ? null
                : BlockSummary.parseBlock(file, context, rangeDeletions.position(), ZstdDictionary.NONE);
    }

    private void readIndex(BlockHandle topLevelHandle) {
        Block topLevel = topLevelHandle.findBlock(file, context);
        if (topLevel == null) {
            return;
        }
        for (var partitions = new IndexBlock(topLevel.getMemory()); partitions.advanceToNext(); ) {
            Block partition = partitions.getHandle().findBlock(file, context);
            dataBytes = UNKNOWN;
            if (partition != null) {
                for (var entries = new IndexBlock(partition.getMemory()); entries.advanceToNext(); ) {
                    BlockHandle handle = entries.getHandle();
                    blockPositions.add(handle.position());
                    indexKeysByEnd.put(handle.getEnd(), entries.copyKey());
                    dataBytes = handle.getEnd();
                }
            }
        }
    }

    /** Returns the short block whose trailer ends at {@code end}, by trying each size against the checksum. */
    private @Nullable BlockHandle findHandleByEnd(long end) {
        for (int size = Integer.BYTES; size <= MAX_SEARCHED_BLOCK_BYTES; size++) {
            var handle = new BlockHandle(end - Block.TRAILER_BYTES - size, size);
            if (handle.findBlock(file, context) != null) {
                return handle;
            }
        }
        return null;
    }

    private @Nullable Block findDictionaryByEnd(long end) {
        for (int size = Integer.BYTES; size <= TableFormat.MAX_DICTIONARY_BYTES; size++) {
            var handle = new BlockHandle(end - Block.TRAILER_BYTES - size, size);
            if (handle.isWithin(file.byteSize())
                    && file.get(JAVA_INT_UNALIGNED, handle.position()) == ZstdDictionary.MAGIC_NUMBER
                    && handle.findBlock(file, context) != null) {
                return handle.findBlock(file, context);
            }
        }
        return null;
    }

    private Map<String, Block> readNamedEntries(@Nullable BlockHandle handle) {
        Block block = handle == null ? null : handle.findBlock(file, context);
        return block == null ? Map.of() : block.readNamedEntries();
    }

    static long readNumber(Map<String, Block> properties, String name, long defaultValue) {
        Block value = properties.get(name);
        return value == null ? defaultValue : value.readVarint();
    }
}
