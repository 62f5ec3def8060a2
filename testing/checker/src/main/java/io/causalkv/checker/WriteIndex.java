package io.causalkv.checker;

import io.causalkv.checker.history.Outcome;
import io.causalkv.checker.history.RowType;
import io.causalkv.checker.history.Rows;
import it.unimi.dsi.fastutil.Arrays;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.stream.IntStream;

/**
 * All puts, deletes and preloads, sorted by key and then by version. A write is identified by its index in this order,
 * so the writes that are newer than a version form a range that ends at {@link #getEnd}.
 */
final class WriteIndex {
    static final int NONE = -1;

    private final Rows rows;
    private final int[] keyStarts;
    private final int[] writeRows;
    private final long[] timestamps;
    private final long[] versionIds;

    /** For each write, the earliest start of a possibly effective delete of its key that is at least as new. An expiry counts as one. */
    private final long[] earliestDeleteStarts;

    private final int[] newestPreloads;

    WriteIndex(Rows rows, int keyCount, Findings findings) {
        this.rows = rows;
        var groups = new KeyGroups(rows, keyCount, type -> type.isWrite() || type == RowType.PRELOAD);
        keyStarts = groups.starts;
        writeRows = groups.rowNumbers;
        timestamps = new long[writeRows.length];
        versionIds = new long[writeRows.length];
        earliestDeleteStarts = new long[writeRows.length];
        newestPreloads = new int[keyCount];
        IntStream.range(0, keyCount).parallel().forEach(key -> {
            sortByVersion(key);
            indexKey(key, findings);
        });
    }

    int getWriteCount() {
        return writeRows.length;
    }

    int getKeyCount() {
        return newestPreloads.length;
    }

    int getStart(int key) {
        return keyStarts[key];
    }

    int getEnd(int key) {
        return keyStarts[key + 1];
    }

    int getRow(int write) {
        return writeRows[write];
    }

    long getTimestamp(int write) {
        return timestamps[write];
    }

    /** Returns the newest preload of {@code key}, which is in every causal past, or {@link #NONE}. */
    int getPreload(int key) {
        return newestPreloads[key];
    }

    /** Returns whether {@code key} has a delete that was not rejected. */
    boolean hasDelete(int key) {
        return getStart(key) < getEnd(key) && earliestDeleteStarts[getStart(key)] != Long.MAX_VALUE;
    }

    /** Returns the write with this version, or {@link #NONE}. Among duplicates, it prefers one that took effect. */
    int findWrite(int key, long timestamp, long versionId) {
        int write = findFirstNewer(key, timestamp, versionId) - 1;
        return write >= getStart(key) && compareVersion(write, timestamp, versionId) == 0 ? write : NONE;
    }

    int findFirstNewer(int key, long timestamp, long versionId) {
        int low = getStart(key);
        for (int high = getEnd(key); low < high; ) {
            int middle = (low + high) >>> 1;
            if (compareVersion(middle, timestamp, versionId) <= 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /**
     * Returns the first write that is newer than every delete that had begun by {@code timeMicros}. These are the
     * writes that contradict a "not found" with no version at that time.
     */
    int findFirstAfterDeletes(int key, long timeMicros) {
        int low = getStart(key);
        for (int high = getEnd(key); low < high; ) {
            int middle = (low + high) >>> 1;
            if (earliestDeleteStarts[middle] <= timeMicros) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private int compareVersion(int write, long timestamp, long versionId) {
        int order = Long.compare(timestamps[write], timestamp);
        return order != 0 ? order : Long.compare(versionIds[write], versionId);
    }

    private boolean isRejected(int write) {
        return rows.getOutcome(writeRows[write]) == Outcome.REJECTED;
    }

    private void sortByVersion(int key) {
        for (int write = getStart(key); write < getEnd(key); write++) {
            timestamps[write] = rows.getTimestamp(writeRows[write]);
            versionIds[write] = rows.getVersionId(writeRows[write]);
        }
        Arrays.quickSort(getStart(key), getEnd(key), this::compareWrites, this::swapWrites);
    }

    private int compareWrites(int left, int right) {
        int order = compareVersion(left, timestamps[right], versionIds[right]);
        return order != 0 ? order : Boolean.compare(isRejected(right), isRejected(left));
    }

    private void swapWrites(int left, int right) {
        LongArrays.swap(timestamps, left, right);
        LongArrays.swap(versionIds, left, right);
        IntArrays.swap(writeRows, left, right);
    }

    private void indexKey(int key, Findings findings) {
        newestPreloads[key] = NONE;
        long earliestDeleteStart = Long.MAX_VALUE;
        for (int write = getEnd(key) - 1; write >= getStart(key); write--) {
            int row = writeRows[write];
            if (!isRejected(write)) {
                earliestDeleteStart = Math.min(earliestDeleteStart, rows.getRemovalMicros(row));
                if (rows.getType(row) == RowType.PRELOAD && newestPreloads[key] == NONE) {
                    newestPreloads[key] = write;
                }
                if (write + 1 < getEnd(key) && compareVersion(write + 1, timestamps[write], versionIds[write]) == 0) {
                    int[] chain = {row, writeRows[write + 1]};
                    findings.addViolation(
                            ViolationType.DUPLICATE_VERSION, row, "two writes have the same version", () -> chain);
                }
            }
            earliestDeleteStarts[write] = earliestDeleteStart;
        }
    }
}
