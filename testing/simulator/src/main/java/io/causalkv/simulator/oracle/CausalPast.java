package io.causalkv.simulator.oracle;

import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The newest write of each key that happens before a session's next operation. Mutable. */
public final class CausalPast {
    private final @Nullable WriteRecord[] newestByKeyIndex;
    /** No read must return it, but the session's later writes must be newer, in case it appears. */
    private @Nullable WriteRecord newestIndeterminate;

    /** The newest of the session's own indeterminate writes, which its transactions must exceed too. Readers do not inherit it. */
    private @Nullable WriteRecord ownIndeterminate;

    /** The keys that a read has found without a value since their newest write. That write must not be shown again. */
    private final BitSet absentKeyIndexes = new BitSet();

    /** The latest expiry that a read has seen pass. No value with that expiry or an earlier one may be shown. */
    private long maxPassedExpiry;

    CausalPast(int keyCount) {
        this(new WriteRecord[keyCount]);
    }

    private CausalPast(@Nullable WriteRecord[] newestByKeyIndex) {
        this.newestByKeyIndex = newestByKeyIndex;
    }

    public CausalPast copyPast() {
        var copy = new CausalPast(newestByKeyIndex.clone());
        copy.newestIndeterminate = newestIndeterminate;
        copy.ownIndeterminate = ownIndeterminate;
        copy.absentKeyIndexes.or(absentKeyIndexes);
        copy.maxPassedExpiry = maxPassedExpiry;
        return copy;
    }

    public void uniteWith(CausalPast other) {
        for (WriteRecord write : other.newestByKeyIndex) {
            raiseKey(write);
        }
        raiseIndeterminate(other.newestIndeterminate);
        other.absentKeyIndexes.stream()
                .filter(keyIndex -> newestByKeyIndex[keyIndex] == other.newestByKeyIndex[keyIndex])
                .forEach(absentKeyIndexes::set);
        maxPassedExpiry = Math.max(maxPassedExpiry, other.maxPassedExpiry);
    }

    /** As {@link #uniteWith}, for a session that continues {@code other}, and so owns its indeterminate writes. */
    void continueSession(CausalPast other) {
        uniteWith(other);
        if (other.ownIndeterminate != null) {
            addIndeterminate(other.ownIndeterminate);
        }
    }

    /** Records that a read found no value of the key, which proves that {@code passedExpiry} has passed. */
    void addAbsence(int keyIndex, long passedExpiry) {
        absentKeyIndexes.set(keyIndex);
        maxPassedExpiry = Math.max(maxPassedExpiry, passedExpiry);
    }

    /** Returns whether this past has no value of the key. */
    boolean isAbsent(int keyIndex) {
        WriteRecord newest = newestByKeyIndex[keyIndex];
        return newest == null
                || newest.isDelete()
                || newest.expiry <= maxPassedExpiry
                || absentKeyIndexes.get(keyIndex);
    }

    void addIndeterminate(WriteRecord write) {
        ownIndeterminate = write.isNewerThan(ownIndeterminate) ? write : ownIndeterminate;
        raiseIndeterminate(write);
    }

    private void raiseIndeterminate(@Nullable WriteRecord write) {
        if (write != null && write.isNewerThan(newestIndeterminate)) {
            newestIndeterminate = write;
        }
    }

    @Nullable
    WriteRecord findOwnIndeterminate() {
        return ownIndeterminate;
    }

    @Nullable
    WriteRecord findNewest(int keyIndex) {
        return newestByKeyIndex[keyIndex];
    }

    /** Returns the write with the highest version of any key. */
    @Nullable
    WriteRecord findNewestOverall() {
        WriteRecord newest = newestIndeterminate;
        for (WriteRecord write : newestByKeyIndex) {
            if (write != null && write.isNewerThan(newest)) {
                newest = write;
            }
        }
        return newest;
    }

    void addWrite(WriteRecord write) {
        uniteWith(write.dependencies);
        write.batch.forEach(this::raiseKey);
    }

    /** Adds what holds whichever of {@code candidates} the session has read: for each key, the oldest requirement. */
    void addAnyOf(List<WriteRecord> candidates) {
        for (int keyIndex = 0; keyIndex < newestByKeyIndex.length; keyIndex++) {
            raiseKey(findCommonRequirement(candidates, keyIndex));
        }
    }

    private static @Nullable WriteRecord findCommonRequirement(List<WriteRecord> candidates, int keyIndex) {
        WriteRecord oldest = null;
        for (WriteRecord candidate : candidates) {
            WriteRecord required = candidate.findRequired(keyIndex);
            if (required == null) {
                return null;
            }
            if (oldest == null || oldest.isNewerThan(required)) {
                oldest = required;
            }
        }
        return oldest;
    }

    private void raiseKey(@Nullable WriteRecord write) {
        if (write != null && write.isNewerThan(newestByKeyIndex[write.keyIndex])) {
            newestByKeyIndex[write.keyIndex] = write;
            absentKeyIndexes.clear(write.keyIndex);
        }
    }
}
