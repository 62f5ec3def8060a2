package io.causalkv.checker;

import static io.causalkv.checker.WriteIndex.NONE;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.IntPredicate;

/** Finds the causal chain that explains a violation, by one backward sweep. Too slow for more than a few examples. */
final class ChainFinder {
    private final CausalOrder order;

    /** For each session in the causal past, its last position that is. */
    private final Int2IntOpenHashMap exitsBySession = new Int2IntOpenHashMap();

    /** For each ordinal in the causal past, a position there that reads it. */
    private final Int2IntOpenHashMap readersByOrdinal = new Int2IntOpenHashMap();

    private ChainFinder(CausalOrder order) {
        this.order = order;
    }

    /**
     * Returns the rows that lead from a write in the causal past of {@code position} to {@code lastRow}.
     *
     * @param isTarget selects the write by its ordinal
     * @param lastRow the row at {@code position}, or another row of the same snapshot
     */
    static int[] findChain(CausalOrder order, int position, int lastRow, IntPredicate isTarget) {
        var finder = new ChainFinder(order);
        IntArrayList chain = finder.followChain(finder.findTarget(position, isTarget), position);
        if (chain.getInt(chain.size() - 1) != lastRow) {
            chain.add(lastRow);
        }
        return chain.toIntArray();
    }

    private int findTarget(int endPosition, IntPredicate isTarget) {
        exitsBySession.put(order.getSession(endPosition), endPosition);
        for (int position = endPosition; position >= 0; position--) {
            int link = order.getLink(position);
            int session = order.getSession(position);
            if (link >= 0) {
                if (exitsBySession.containsKey(session)) {
                    readersByOrdinal.putIfAbsent(link, position);
                }
            } else if (link != CausalOrder.NO_LINK && position != endPosition) {
                int ordinal = ~link;
                if (readersByOrdinal.containsKey(ordinal) || precedesExit(position)) {
                    if (order.getKey(ordinal) != NONE && isTarget.test(ordinal)) {
                        return position;
                    }
                    exitsBySession.putIfAbsent(session, position);
                    if (order.isContinuation(ordinal) && readersByOrdinal.containsKey(ordinal)) {
                        readersByOrdinal.put(ordinal - 1, readersByOrdinal.get(ordinal));
                    }
                }
            }
        }
        throw new IllegalStateException("no write in the causal past of position=" + endPosition + " matches");
    }

    /** Returns whether the row at {@code position} is in the causal past through its own session. */
    private boolean precedesExit(int position) {
        int link = order.getLink(position);
        boolean isIndeterminate = link < 0 && link != CausalOrder.NO_LINK && order.isIndeterminate(~link);
        return !isIndeterminate && exitsBySession.getOrDefault(order.getSession(position), NONE) > position;
    }

    private IntArrayList followChain(int firstPosition, int endPosition) {
        var chain = new IntArrayList();
        int position = firstPosition;
        while (position != endPosition) {
            chain.add(order.getRow(position));
            if (precedesExit(position)) {
                position = exitsBySession.get(order.getSession(position));
            } else {
                position = readersByOrdinal.get(~order.getLink(position));
                if (position == endPosition) {
                    chain.add(order.getRow(position));
                }
            }
        }
        return chain;
    }
}
