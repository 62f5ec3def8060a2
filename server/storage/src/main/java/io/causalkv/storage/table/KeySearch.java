package io.causalkv.storage.table;

import io.causalkv.storage.io.AsyncReader;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The search for one key through the sorted runs. It stops whenever it needs a block from the disk. */
final class KeySearch {
    private static final int DELETION_TYPE = 0;
    private static final int VALUE_TYPE = 1;
    private static final int MERGE_TYPE = 2;

    /** The block of the current table that the search needs next. */
    private enum Step {
        FILTER,
        INDEX,
        DATA
    }

    private final BatchReader.Request request;
    private final TableSet tables;
    private final OpenTables openTables;
    private final PartitionCache cache;
    private final byte[] key;
    private final long hash;
    private int runIndex = -1;
    private @Nullable TableFile table;
    private Step step = Step.FILTER;
    private int partition;
    private @Nullable BlockHandle neededBlock;
    /** Whether the entries of the key in the current run may continue in the next block or table. */
    private boolean maySpanBlocks;
    /** The result of the merge operator {@code max} for the entries that have been found. */
    private byte @Nullable [] mergedValue;

    KeySearch(BatchReader.Request request, TableSet tables, OpenTables openTables, PartitionCache cache) {
        this.openTables = openTables;
        this.request = request;
        this.tables = tables;
        this.cache = cache;
        key = request.getEngineKey();
        hash = NativeHashes.computeFilterHash(key);
        searchNextRuns();
    }

    /** Returns false once the request has its result, or has been left to RocksDB. */
    boolean needsBlock() {
        return neededBlock != null && neededBlock.size() + Block.TRAILER_BYTES <= AsyncReader.MAX_READ_BYTES;
    }

    void addRead(AsyncReader reader) {
        TableFile current = Objects.requireNonNull(table);
        BlockHandle handle = Objects.requireNonNull(neededBlock);
        reader.addRead(
                current.descriptor(),
                handle.position(),
                (int) handle.size() + Block.TRAILER_BYTES,
                current.alignment());
    }

    /** Continues with the result of the read. After an error RocksDB repeats the read, and reports it. */
    void handleRead(@Nullable MemorySegment result) {
        neededBlock = null;
        MemorySegment block = result == null || ZstdBlocks.readContentBytes(result) > AsyncReader.MAX_READ_BYTES
                ? null
                : Block.verifyBlock(result);
        if (block == null) {
            return;
        }
        TableFile current = Objects.requireNonNull(table);
        if (step != Step.DATA) {
            getPartitions(current).addToCache(cache, partition, block);
        }
        if (!searchBlock(current, block)) {
            searchNextRuns();
        }
    }

    private void searchNextRuns() {
        while (++runIndex < tables.getRunCount()) {
            TableSet.Member member = tables.findMember(runIndex, key);
            if (member != null) {
                TableFile next = openTables.openTable(member);
                table = next;
                maySpanBlocks = next == null || next.keySuffixBytes() > 0 || Arrays.equals(member.lastKey(), key);
                if (next == null || searchPartition(next, next.filter() == null ? Step.INDEX : Step.FILTER)) {
                    return;
                }
            }
        }
        deliverMergedValue();
    }

    /** Returns false if the table lacks the key. */
    private boolean searchPartition(TableFile current, Step nextStep) {
        step = nextStep;
        PartitionIndex partitions = getPartitions(current);
        partition = partitions.selectPartition(key);
        if (partition == PartitionIndex.NO_PARTITION) {
            return step == Step.FILTER && searchPartition(current, Step.INDEX);
        }
        MemorySegment block = partitions.findCached(cache, partition);
        if (block == null) {
            neededBlock = partitions.getHandle(partition);
            return true;
        }
        return searchBlock(current, block);
    }

    /** Returns false if the table lacks the key. */
    private boolean searchBlock(TableFile current, MemorySegment block) {
        return switch (step) {
            case FILTER -> BloomFilters.mayContainKey(block, hash) && searchPartition(current, Step.INDEX);
            case INDEX -> searchIndex(new Block(block), current.keySuffixBytes());
            case DATA -> searchData(new Block(block));
        };
    }

    private boolean searchIndex(Block index, int keySuffixBytes) {
        int entryIndex = index.findIndexEntry(key, keySuffixBytes);
        step = Step.DATA;
        neededBlock = entryIndex == index.getEntryCount() ? null : index.readIndexEntry(entryIndex);
        return neededBlock != null;
    }

    /** Returns false if older runs may add to the result. Several entries of the key in one run are left to RocksDB. */
    private boolean searchData(Block data) {
        if (!data.seekToDataEntry(key)) {
            return false;
        }
        int type = data.getValueType();
        if (type == VALUE_TYPE && mergedValue == null) {
            request.acceptValue(data.getValue());
            return true;
        }
        if (type == VALUE_TYPE || type == MERGE_TYPE) {
            byte[] value = data.getValue().toArray(ValueLayout.JAVA_BYTE);
            mergedValue = mergedValue == null || Arrays.compareUnsigned(value, mergedValue) > 0 ? value : mergedValue;
        }
        if (type == VALUE_TYPE || type == DELETION_TYPE) {
            deliverMergedValue();
        }
        return type != MERGE_TYPE || maySpanBlocks || data.hasOlderEntry(key);
    }

    private void deliverMergedValue() {
        request.acceptValue(mergedValue == null ? null : MemorySegment.ofArray(mergedValue));
    }

    private PartitionIndex getPartitions(TableFile current) {
        return step == Step.FILTER ? Objects.requireNonNull(current.filter()) : current.index();
    }
}
