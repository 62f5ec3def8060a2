package io.causalkv.checker;

import static io.causalkv.checker.BitsetPool.EMPTY;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/**
 * Decides exactly which {@link Suspects} are stale. A batch gives one bit to each of 512 targets, and carries the bits
 * along causality from the targets' first write to their last suspect. Batches are independent, and run in parallel.
 */
final class ReachabilitySweep {
    /** Bounds the memory of the sweeps' states, which can grow with the history. */
    private static final int MAX_THREADS = 8;

    private final CausalOrder order;
    private final Suspects suspects;
    private final BitsetPool pool = new BitsetPool();
    private final int[] sessionSets;
    private final IntArrayList touchedSessions = new IntArrayList();
    private final Int2ObjectOpenHashMap<IntArrayList> bitsByKey = new Int2ObjectOpenHashMap<>();

    /** The sets of the batch's sources, from its first ordinal. */
    private final IntArrayList sourceSets = new IntArrayList();

    /** Targets, whose bits are their indexes, and their suspects with each one's bit. */
    private record Batch(IntList targets, IntList suspects, IntList suspectBits) {}

    private ReachabilitySweep(CausalOrder order, Suspects suspects) {
        this.order = order;
        this.suspects = suspects;
        sessionSets = new int[order.getSessionCount()];
    }

    /** Returns, for each suspect, whether a write of its target is in its causal past. */
    static boolean[] decideSuspects(CausalOrder order, Suspects suspects) {
        List<Batch> batches = createBatches(order, suspects);
        var isStale = new boolean[suspects.rows.size()];
        var remainingCount = new AtomicInteger(batches.size());
        IntStream.range(0, Math.min(MAX_THREADS, batches.size())).parallel().forEach(_ -> {
            var sweep = new ReachabilitySweep(order, suspects);
            for (int index = remainingCount.decrementAndGet(); index >= 0; index = remainingCount.decrementAndGet()) {
                sweep.runBatch(batches.get(index), isStale);
            }
        });
        return isStale;
    }

    /** Groups targets of similar span and start, so that one long-lived target does not lengthen 511 short ones. */
    private static List<Batch> createBatches(CausalOrder order, Suspects suspects) {
        int targetCount = suspects.targetKeys.size();
        long[] sortKeys = new long[targetCount];
        for (int target = 0; target < targetCount; target++) {
            int firstOrdinal = suspects.targetFirstOrdinals.getInt(target);
            int span = suspects.targetLastPositions.getInt(target) - order.getPosition(firstOrdinal);
            int spanClass = (Integer.SIZE - Integer.numberOfLeadingZeros(span >>> 14)) / 2;
            sortKeys[target] = (long) spanClass << Integer.SIZE | firstOrdinal;
        }
        int[] sortedTargets = IntStream.range(0, targetCount).toArray();
        IntArrays.parallelQuickSort(sortedTargets, (left, right) -> Long.compare(sortKeys[left], sortKeys[right]));

        var batches = new ArrayList<Batch>();
        int[] ranks = new int[targetCount];
        for (int rank = 0; rank < targetCount; rank++) {
            if (rank % BitsetPool.BIT_COUNT == 0) {
                batches.add(new Batch(new IntArrayList(), new IntArrayList(), new IntArrayList()));
            }
            batches.getLast().targets().add(sortedTargets[rank]);
            ranks[sortedTargets[rank]] = rank;
        }
        for (int suspect = 0; suspect < suspects.targets.size(); suspect++) {
            int rank = ranks[suspects.targets.getInt(suspect)];
            Batch batch = batches.get(rank / BitsetPool.BIT_COUNT);
            batch.suspects().add(suspect);
            batch.suspectBits().add(rank % BitsetPool.BIT_COUNT);
        }
        return batches;
    }

    private void runBatch(Batch batch, boolean[] isStale) {
        int firstOrdinal = Integer.MAX_VALUE;
        for (int bit = 0; bit < batch.targets().size(); bit++) {
            int target = batch.targets().getInt(bit);
            firstOrdinal = Math.min(firstOrdinal, suspects.targetFirstOrdinals.getInt(target));
            bitsByKey
                    .computeIfAbsent(suspects.targetKeys.getInt(target), _ -> new IntArrayList())
                    .add(bit);
        }
        int position = order.getPosition(firstOrdinal);
        for (int index = 0; index < batch.suspects().size(); index++) {
            int suspect = batch.suspects().getInt(index);
            int suspectPosition = suspects.positions.getInt(suspect);
            for (; position <= suspectPosition; position++) {
                int link = order.getLink(position);
                if (link >= firstOrdinal) {
                    inheritSet(order.getSession(position), sourceSets.getInt(link - firstOrdinal));
                } else if (link < 0 && link != CausalOrder.NO_LINK) {
                    publishSource(batch, order.getSession(position), ~link);
                }
            }
            isStale[suspect] = pool.getBit(
                    sessionSets[order.getSession(suspectPosition)],
                    batch.suspectBits().getInt(index));
        }
        touchedSessions.forEach(session -> sessionSets[session] = EMPTY);
        touchedSessions.clear();
        sourceSets.clear();
        bitsByKey.clear();
        pool.clear();
    }

    private void inheritSet(int session, int sourceSet) {
        if (sourceSet != EMPTY) {
            replaceSessionSet(session, pool.uniteSets(sessionSets[session], sourceSet));
        }
    }

    private void publishSource(Batch batch, int session, int ordinal) {
        boolean isIndeterminate = order.isIndeterminate(ordinal);
        int set = isIndeterminate
                ? pool.shareSet(
                        order.isContinuation(ordinal) && !sourceSets.isEmpty()
                                ? sourceSets.getInt(sourceSets.size() - 1)
                                : sessionSets[session])
                : sessionSets[session];
        IntArrayList bits = bitsByKey.get(order.getKey(ordinal));
        for (int index = 0; bits != null && index < bits.size(); index++) {
            int bit = bits.getInt(index);
            if (order.getSource(ordinal)
                    >= suspects.targetFirstWrites.getInt(batch.targets().getInt(bit))) {
                set = pool.setBit(set, bit);
            }
        }
        sourceSets.add(pool.shareSet(set));
        if (!isIndeterminate && set != EMPTY) {
            replaceSessionSet(session, set);
        }
    }

    private void replaceSessionSet(int session, int set) {
        if (sessionSets[session] == EMPTY) {
            touchedSessions.add(session);
        }
        sessionSets[session] = set;
    }
}
