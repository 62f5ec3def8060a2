package io.causalkv.protocol.outage;

import io.causalkv.core.Key;
import io.causalkv.core.Limits;
import io.causalkv.core.Locator;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.Dot;
import io.causalkv.core.context.ShardDots;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.state.DotCoverage;
import java.util.ArrayList;
import java.util.List;

/**
 * Replaces the explicit dots of a context with the part of the frontier that covers them.
 *
 * <p>A dot that no reachable replica holds may be invented, and its forced handoff refuses its key to every session.
 * Only a write therefore forces handoffs, and only in its own keyspace, where its user could also delete the keys.
 */
public final class ContextCompactor {
    private static final int NO_KEYSPACE = -1;

    /** The unreachable dots of other keyspaces that a write keeps; more could exceed its limit for the whole outage. */
    private static final int MAX_FOREIGN_DOTS = Limits.MAX_WRITE_DOTS * 3 / 4;

    private final LocalNode node;
    private final HandoffRequester handoffs;

    public ContextCompactor(LocalNode node, HandoffRequester handoffs) {
        this.node = node;
        this.handoffs = handoffs;
    }

    /** Returns a small context that covers {@code context} and the frontier up to {@code settledPosition}. */
    public Context compactContext(Context context, long settledPosition) {
        return compactContext(context, settledPosition, NO_KEYSPACE);
    }

    /** Returns a small context that covers {@code context}, for a write of {@code key}. */
    public Context compactDependencies(Context context, Key key) {
        return compactContext(context, 0, Locator.getKeyspaceTag(key.getLocator()));
    }

    private Context compactContext(Context context, long settledPosition, int writtenKeyspaceTag) {
        Context frontier = node.state().getFrontier();
        // A session with caps takes those of the frontier, so that it sheds them after the outage.
        long position =
                context.getCapCount() == 0 ? settledPosition : Math.max(settledPosition, context.getTimestamp());
        int passedCount = 0;
        boolean hasCappedDots = false;
        for (;
                passedCount < context.getDotCount()
                        && context.getDot(passedCount).position() <= frontier.getTimestamp();
                passedCount++) {
            Dot dot = context.getDot(passedCount);
            if (node.state().coversDot(frontier, dot)) {
                position = Math.max(position, dot.position());
            } else {
                hasCappedDots = true;
            }
        }
        Context compacted =
                context.removeFirstDots(hasCappedDots ? 0 : passedCount).uniteWith(frontier.truncateAt(position));
        return hasCappedDots ? replaceCappedDots(compacted, frontier, writtenKeyspaceTag) : compacted;
    }

    /** Returns {@code context} with the same limits, without the dots that both they and the frontier cover. */
    public Context removeRedundantDots(Context context) {
        return context.removeDotsIf(dot -> context.coversByLimit(dot)
                && node.state().coversDot(node.state().getFrontier(), dot));
    }

    private Context replaceCappedDots(Context context, Context frontier, int writtenKeyspaceTag) {
        long position = 0;
        var keptDots = new ArrayList<Dot>();
        var unreachableDots = new ArrayList<Dot>();
        for (Dot dot : context.getDots()) {
            long coveringPosition = handoffs.findCoveringPosition(dot, frontier);
            if (coveringPosition == DotCoverage.PENDING) {
                keptDots.add(dot);
            } else if (coveringPosition == DotCoverage.UNREACHABLE) {
                unreachableDots.add(dot);
            } else {
                position = Math.max(position, coveringPosition);
            }
        }
        if (unreachableDots.size() > node.config().overflowContextDots()) {
            // The gate shows the writes of a shard dot only if they are at or below the context's timestamp.
            position = Math.max(position, unreachableDots.getLast().position());
            keptDots.addAll(reduceOverflow(unreachableDots, writtenKeyspaceTag));
        } else {
            keptDots.addAll(unreachableDots);
        }
        return context.removeDots().uniteWith(frontier.truncateAt(position)).addDots(keptDots.toArray(Dot[]::new));
    }

    /** Merges the dots of shards with no live replica, and forces the handoff of the written keyspace's others. */
    private List<Dot> reduceOverflow(List<Dot> ascendingDots, int writtenKeyspaceTag) {
        var reduced = new ArrayList<Dot>();
        var mergedDots = new ArrayList<Dot>();
        var foreignDots = new ArrayList<Dot>();
        for (Dot dot : ascendingDots) {
            if (handoffs.listCandidates(dot).isEmpty()) {
                mergedDots.add(dot);
            } else if (Locator.getKeyspaceTag(dot.locator()) == writtenKeyspaceTag) {
                handoffs.forceHandoff(dot);
                reduced.add(dot);
            } else {
                foreignDots.add(dot);
            }
        }
        int maxForeignCount = writtenKeyspaceTag == NO_KEYSPACE ? Limits.MAX_CONTEXT_DOTS / 2 : MAX_FOREIGN_DOTS;
        reduced.addAll(ShardDots.mergeDots(mergedDots, node.getMap(), 0));
        reduced.addAll(ShardDots.mergeDots(foreignDots, node.getMap(), maxForeignCount));
        return reduced;
    }
}
