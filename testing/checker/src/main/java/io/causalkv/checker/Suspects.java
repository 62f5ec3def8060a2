package io.causalkv.checker;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * The reads that may be stale, in the order of their positions. Reads of the same version share a <em>target</em>: the
 * writes of their key that are newer. A read is stale if a write of its target is in its causal past.
 */
final class Suspects {
    final IntArrayList rows = new IntArrayList();
    final IntArrayList positions = new IntArrayList();
    final IntArrayList targets = new IntArrayList();

    final IntArrayList targetKeys = new IntArrayList();
    final IntArrayList targetFirstWrites = new IntArrayList();

    /** The lowest ordinal of each target's effective writes. */
    final IntArrayList targetFirstOrdinals = new IntArrayList();

    /** The position of each target's last suspect. */
    final IntArrayList targetLastPositions = new IntArrayList();

    private final Int2IntOpenHashMap targetsByFirstWrite = new Int2IntOpenHashMap();

    void addSuspect(int row, int position, int key, int firstWrite, int firstOrdinal) {
        int target = targetsByFirstWrite.getOrDefault(firstWrite, targetKeys.size());
        if (target == targetKeys.size()) {
            targetsByFirstWrite.put(firstWrite, target);
            targetKeys.add(key);
            targetFirstWrites.add(firstWrite);
            targetFirstOrdinals.add(firstOrdinal);
            targetLastPositions.add(position);
        }
        targetLastPositions.set(target, position);
        rows.add(row);
        positions.add(position);
        targets.add(target);
    }
}
