package io.causalkv.protocol.message;

import io.causalkv.core.Limits;
import io.causalkv.core.context.Cap;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.Dot;
import io.causalkv.core.context.NodeSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Encodes, as residual dots of a {@link Row}, the limits of a write's dependencies that exceed the caps of the frontier.
 * Such a <em>limit dot</em> stands for all entries of a run of consecutive origins up to its position. Its origin is the
 * first of the run, and its locator has the length of the run. A reader inherits the limits, not the dot.
 */
public final class ResidualLimits {
    /** Far below the locator of any shard dot. */
    private static final long BASE_LOCATOR = Long.MIN_VALUE;

    private ResidualLimits() {}

    /** Returns the limit dots for the limits of {@code dependencies} that are above a cap of {@code frontier}. */
    public static List<Dot> listExcessDots(Context dependencies, Context frontier) {
        var dots = new ArrayList<Dot>();
        frontier.getCappedOrigins().stream()
                .filter(origin -> dependencies.getLimit(origin) > frontier.getLimit(origin))
                .forEach(origin -> addLimit(dots, origin, dependencies.getLimit(origin)));
        return dots;
    }

    public static boolean isLimitDot(Dot dot) {
        return dot.locator() <= BASE_LOCATOR + Limits.MAX_NODE_ID + 1;
    }

    /**
     * Returns what a reader inherits from {@code residualDots}: the other dots themselves, and for the limit dots a part
     * of {@code frontier} whose caps are raised to them.
     */
    public static Context toContext(Collection<Dot> residualDots, Context frontier, UnverifiedLimits unverified) {
        Context context = Context.EMPTY.addDots(
                residualDots.stream().filter(dot -> !isLimitDot(dot)).toArray(Dot[]::new));
        for (Dot dot : residualDots) {
            if (isLimitDot(dot)) {
                NodeSet origins = NodeSet.of(
                        IntStream.range(dot.origin(), getEndOrigin(dot)).toArray());
                Context covered = unverified.addGapDots(unverified.truncateFrontier(frontier, dot.position()));
                Context excess = Context.of(
                        0,
                        dot.position(),
                        List.of(new Cap(0, covered.getCappedOrigins().subtract(origins))));
                context = context.uniteWith(unverified.addGapDots(covered, origins, dot.position()))
                        .uniteWith(excess);
            }
        }
        return context;
    }

    /** Returns whether {@code frontier} covers all that the residual {@code dot} stands for, outside {@code gaps}. */
    public static boolean isCovered(Dot dot, Context frontier, GapTable gaps) {
        return IntStream.range(dot.origin(), isLimitDot(dot) ? getEndOrigin(dot) : dot.origin() + 1)
                .mapToObj(origin -> new Dot(origin, dot.position(), dot.locator()))
                .allMatch(part -> frontier.coversByLimit(part) && !gaps.containsDot(part));
    }

    private static void addLimit(List<Dot> dots, int origin, long limit) {
        boolean extendsRun =
                !dots.isEmpty() && dots.getLast().position() == limit && getEndOrigin(dots.getLast()) == origin;
        int firstOrigin = extendsRun ? dots.removeLast().origin() : origin;
        dots.add(new Dot(firstOrigin, limit, BASE_LOCATOR + (origin + 1 - firstOrigin)));
    }

    /** Returns the id after the run. A client can invent a dot whose run exceeds the highest id. */
    private static int getEndOrigin(Dot limitDot) {
        return Math.min(limitDot.origin() + (int) (limitDot.locator() - BASE_LOCATOR), Limits.MAX_NODE_ID + 1);
    }
}
