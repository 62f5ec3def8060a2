package io.causalkv.comparison;

import java.util.List;

/** Decides when a peer is warm. */
final class WarmUp {
    private static final int WINDOW_INTERVALS = 3;
    private static final double MAX_GROWTH = 1.03;

    private WarmUp() {}

    /** Returns whether the last three intervals were at most 3% faster than the three before them. */
    static boolean isFlat(List<Double> rates) {
        int end = rates.size();
        return end >= 2 * WINDOW_INTERVALS
                && sumWindow(rates, end) <= MAX_GROWTH * sumWindow(rates, end - WINDOW_INTERVALS);
    }

    private static double sumWindow(List<Double> rates, int end) {
        return rates.subList(end - WINDOW_INTERVALS, end).stream()
                .mapToDouble(Double::doubleValue)
                .sum();
    }
}
