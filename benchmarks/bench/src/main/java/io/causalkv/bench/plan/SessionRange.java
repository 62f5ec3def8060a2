package io.causalkv.bench.plan;

import io.causalkv.bench.workload.Workload;
import java.util.ArrayList;
import java.util.List;

/**
 * Consecutively numbered sessions that start at one site and belong to one thread. Sessions are numbered site by site
 * and each thread takes an equal interval, so a thread serves few sites and its requests share few connections.
 */
public record SessionRange(int threadIndex, int homeIndex, int firstSessionId, int sessionCount) {
    /** The share of sessions that a generator with a single site places at a second one. */
    private static final double SECOND_SITE_FRACTION = 0.01;

    /** Returns the ranges of one generator. They span two sites if possible, which chains, probes and roaming need. */
    public static List<SessionRange> assignRanges(RunPlan plan, GeneratorShare share, int threadCount) {
        long[] siteEnds = computeSiteEnds(plan);
        int userCount = plan.workload().userCount();
        List<SessionRange> ranges = new ArrayList<>();
        for (int thread = 0; thread < threadCount; thread++) {
            long start = share.computeBoundary(userCount, thread, threadCount);
            long end = share.computeBoundary(userCount, thread + 1, threadCount);
            for (int home = 0; start < end; home++) {
                long rangeEnd = Math.min(end, siteEnds[home]);
                if (rangeEnd > start) {
                    ranges.add(new SessionRange(thread, home, (int) start, (int) (rangeEnd - start)));
                    start = rangeEnd;
                }
            }
        }
        int homeCount = siteEnds.length;
        if (homeCount > 1
                && ranges.stream().map(SessionRange::homeIndex).distinct().count() == 1) {
            splitLastRange(ranges, (ranges.getLast().homeIndex + 1 + share.index() % (homeCount - 1)) % homeCount);
        }
        return ranges;
    }

    private static void splitLastRange(List<SessionRange> ranges, int secondHome) {
        SessionRange last = ranges.getLast();
        int movedCount = (int) Math.ceil(last.sessionCount * SECOND_SITE_FRACTION);
        int keptCount = last.sessionCount - movedCount;
        if (keptCount > 0) {
            ranges.removeLast();
            ranges.add(new SessionRange(last.threadIndex, last.homeIndex, last.firstSessionId, keptCount));
            ranges.add(new SessionRange(last.threadIndex, secondHome, last.firstSessionId + keptCount, movedCount));
        }
    }

    /** Returns, for each home, the number of sessions at that home and the preceding ones. */
    private static long[] computeSiteEnds(RunPlan plan) {
        Workload workload = plan.workload();
        double defaultWeight = workload.siteWeights().isEmpty() ? 1 : 0;
        double[] cumulativeWeights = new double[plan.homes().size()];
        double total = 0;
        for (int home = 0; home < cumulativeWeights.length; home++) {
            total += workload.siteWeights().getOrDefault(plan.homes().get(home).name(), defaultWeight);
            cumulativeWeights[home] = total;
        }
        long[] ends = new long[cumulativeWeights.length];
        for (int home = 0; home < ends.length; home++) {
            // The offset keeps a whole quotient from being rounded down after a floating-point error.
            ends[home] = (long) (workload.userCount() * cumulativeWeights[home] / total + 1e-6);
        }
        return ends;
    }
}
