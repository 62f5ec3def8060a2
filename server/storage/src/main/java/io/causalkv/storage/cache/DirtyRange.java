package io.causalkv.storage.cache;

import io.causalkv.core.Key;
import io.causalkv.core.map.LocatorSet;
import io.causalkv.storage.engine.EncodedRow;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The dirty records of a part of the cache. Once the range is frozen they neither change nor move until it is released,
 * so any thread may read them.
 */
public final class DirtyRange {
    static final long NO_ADDRESS = Long.MAX_VALUE;

    /** Two list elements, and the spare capacity of lists that grow by half. */
    private static final int HEAP_BYTES_PER_RECORD = 3 * Long.BYTES;

    private final Records records;
    /** Kept beside the records, so that selecting and sorting them touches no record. Some have been superseded. */
    private final LongArrayList locatorList = new LongArrayList();

    private final LongArrayList offsetList = new LongArrayList();
    private long startAddress = NO_ADDRESS;

    /** Selects keys by their partition's locator, which is known without a read of the record. */
    public interface KeyCollector {
        boolean acceptsPartition(long locator);

        void addKey(Key key);
    }

    DirtyRange(Records records) {
        this.records = records;
    }

    public long getHeapBytes() {
        return (long) offsetList.size() * HEAP_BYTES_PER_RECORD;
    }

    long getStartAddress() {
        return startAddress;
    }

    void addRecord(long address, long offset, long locator) {
        startAddress = Math.min(startAddress, address);
        locatorList.add(locator);
        offsetList.add(offset);
    }

    void collectKeys(KeyCollector collector) {
        for (int index = 0; index < offsetList.size(); index++) {
            if (collector.acceptsPartition(locatorList.getLong(index)) && isDirty(offsetList.getLong(index))) {
                collector.addKey(records.readKey(offsetList.getLong(index)));
            }
        }
    }

    /** Returns copies of the rows of {@code locators}, or null if they have more than {@code maxBytes}. */
    @Nullable
    List<EncodedRow> copyRows(LocatorSet locators, long maxBytes) {
        var rows = new ArrayList<EncodedRow>();
        long byteCount = 0;
        for (int index = 0; index < offsetList.size(); index++) {
            if (locators.contains(locatorList.getLong(index)) && isDirty(offsetList.getLong(index))) {
                byteCount += records.getSize(offsetList.getLong(index));
                if (byteCount > maxBytes) {
                    return null;
                }
                rows.add(records.sliceRow(offsetList.getLong(index)));
            }
        }
        rows.replaceAll(EncodedRow::copyToHeap);
        return rows;
    }

    /** Returns views of the rows in key order. The range must be frozen. */
    public List<EncodedRow> sortRows() {
        long[] locators = locatorList.toLongArray();
        long[] offsets = offsetList.toLongArray();
        int rowCount = removeSupersededRecords(locators, offsets);
        // A key starts with its partition's locator, so only rows with equal locators need their keys compared.
        LongArrays.radixSort(locators, offsets, 0, rowCount);
        for (int start = 0, end = 1; start < rowCount; start = end++) {
            while (end < rowCount && locators[end] == locators[start]) {
                end++;
            }
            if (end - start > 1) {
                LongArrays.quickSort(offsets, start, end, records::compareKeys);
            }
        }
        return new AbstractList<>() {
            @Override
            public EncodedRow get(int index) {
                return records.sliceRow(offsets[index]);
            }

            @Override
            public int size() {
                return rowCount;
            }
        };
    }

    private int removeSupersededRecords(long[] locators, long[] offsets) {
        int rowCount = 0;
        for (int index = 0; index < offsetList.size(); index++) {
            if (isDirty(offsets[index])) {
                locators[rowCount] = locators[index];
                offsets[rowCount++] = offsets[index];
            }
        }
        return rowCount;
    }

    private boolean isDirty(long offset) {
        return (records.getFlags(offset) & Records.DIRTY) != 0;
    }
}
