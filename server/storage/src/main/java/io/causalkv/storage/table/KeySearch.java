package io.causalkv.storage.table;

import io.causalkv.storage.io.AsyncReader;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The search for one key through the sorted runs. It stops whenever it needs a block from the disk. */
final class KeySearch {
    private static final int DELETION_TYPE = 0;
    private static final int VALUE_TYPE = 1;
    private static final int MERGE_TYPE = 2;

    /** What the search examines next. */
    private enum Step {
        NEXT_RUN,
        FILTER,
        INDEX,
        DATA,
        /** The request has its result, or has been left to RocksDB. */
        FINISHED
    }

    private final BatchReader.Request request;
    private final TableSet tables;
    private final OpenTables openTables;
    private final Predicate<byte[]> isKeyWithheld;
    private final byte[] key;
    private final long hash;
    private int runIndex = -1;
    /** Acquired, so that its descriptor stays open during a read. */
    private @Nullable TableFile table;
    /** The sequence number of those entries of {@link #table} that have none of their own. */
    private long tableSequence;

    private Step step = Step.NEXT_RUN;
    private int partitionIndex;
    private @Nullable BlockHandle neededBlock;
    private int readIndex;
    /** Whether the entries of the key in the current run may continue in the next block or table. */
    private boolean maySpanBlocks;
    /** The result of the merge operator {@code max} for the entries that have been found. */
    private byte @Nullable [] mergedValue;

    KeySearch(BatchReader.Request request, OpenTables openTables, Predicate<byte[]> isKeyWithheld) {
        this.request = request;
        this.tables = openTables.getTables();
        this.openTables = openTables;
        this.isKeyWithheld = isKeyWithheld;
        key = request.getEngineKey();
        hash = NativeHashes.computeFilterHash(key);
    }

    /** Continues until it needs a block from the disk, or returns false at its end. The caller holds the lock of the open tables. */
    boolean advanceToNextRead(BlockFetcher fetcher) {
        while (step != Step.FINISHED && neededBlock == null) {
            if (step == Step.NEXT_RUN) {
                enterNextRun(fetcher.getReader());
            } else {
                searchPartition(fetcher.getReader());
            }
        }
        if (neededBlock != null && neededBlock.size() + Block.TRAILER_BYTES <= AsyncReader.MAX_READ_BYTES) {
            return true;
        }
        releaseTable();
        return false;
    }

    void addRead(BlockFetcher fetcher) {
        readIndex = fetcher.addRead(Objects.requireNonNull(table), Objects.requireNonNull(neededBlock));
    }

    /** Examines the result of the read. After an error RocksDB repeats the read, and reports it. */
    void handleRead(BlockFetcher fetcher) {
        MemorySegment block =
                fetcher.decodeBlock(readIndex, Objects.requireNonNull(table), Objects.requireNonNull(neededBlock));
        neededBlock = null;
        if (block == null) {
            step = Step.FINISHED;
        } else if (step == Step.DATA) {
            searchData(new Block(block));
        } else {
            synchronized (openTables) {
                getPartitions().addToCache(openTables.getCache(), partitionIndex, block);
            }
            searchMetadata(block);
        }
    }

    private void enterNextRun(AsyncReader reader) {
        releaseTable();
        if (++runIndex == tables.getRunCount()) {
            deliverMergedValue();
            return;
        }
        TableSet.Member member = tables.findMember(runIndex, key);
        if (member == null) {
            return;
        }
        table = openTables.acquireTable(member, reader);
        if (table == null) {
            step = Step.FINISHED;
            return;
        }
        tableSequence = member.minSequence();
        maySpanBlocks = table.getKeySuffixBytes() > 0 || Arrays.equals(member.lastKey(), key);
        step = table.getFilter() == null ? Step.INDEX : Step.FILTER;
    }

    private void searchPartition(AsyncReader reader) {
        PartitionIndex.Partition partition;
        try {
            partition = getPartitions().findPartition(key, openTables.getCache(), reader);
        } catch (MetadataReader.UnsupportedTableException e) {
            step = Step.FINISHED;
            return;
        }
        if (partition == null) {
            step = step == Step.FILTER ? Step.INDEX : Step.NEXT_RUN;
        } else if (partition.contents() == null) {
            partitionIndex = partition.index();
            neededBlock = partition.handle();
        } else {
            searchMetadata(partition.contents());
        }
    }

    private void searchMetadata(MemorySegment partition) {
        if (step == Step.FILTER) {
            step = BloomFilters.mayContainKey(partition, hash) ? Step.INDEX : Step.NEXT_RUN;
            return;
        }
        var index = new IndexBlock(partition);
        neededBlock =
                index.seekToCeiling(key, Objects.requireNonNull(table).getKeySuffixBytes()) ? index.getHandle() : null;
        step = neededBlock == null ? Step.NEXT_RUN : Step.DATA;
    }

    /** Leaves an entry that follows the request's snapshot, and several operands of the key in one run, to RocksDB. */
    private void searchData(Block data) {
        if (!data.seekToDataEntry(key)) {
            step = Step.NEXT_RUN;
            return;
        }
        step = Step.FINISHED;
        if (Math.max(tableSequence, data.getSequence()) > request.getMaxSequence()) {
            return;
        }
        int type = data.getValueType();
        if (type == VALUE_TYPE && mergedValue == null) {
            deliverValue(data.getValue());
            return;
        }
        if (type == VALUE_TYPE || type == MERGE_TYPE) {
            byte[] value = data.getValue().toArray(ValueLayout.JAVA_BYTE);
            mergedValue = mergedValue == null || Arrays.compareUnsigned(value, mergedValue) > 0 ? value : mergedValue;
        }
        if (type == VALUE_TYPE || type == DELETION_TYPE) {
            deliverMergedValue();
        } else if (type == MERGE_TYPE && !maySpanBlocks && !data.hasOlderEntry(key)) {
            step = Step.NEXT_RUN;
        }
    }

    private void deliverMergedValue() {
        deliverValue(mergedValue == null ? null : MemorySegment.ofArray(mergedValue));
    }

    private void deliverValue(@Nullable MemorySegment value) {
        step = Step.FINISHED;
        if (!isKeyWithheld.test(key)) {
            request.acceptValue(value);
        }
    }

    private void releaseTable() {
        if (table != null) {
            table.releaseReference();
            table = null;
        }
    }

    private PartitionIndex getPartitions() {
        TableFile current = Objects.requireNonNull(table);
        return step == Step.FILTER ? Objects.requireNonNull(current.getFilter()) : current.getIndex();
    }
}
