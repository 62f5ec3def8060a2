package io.causalkv.protocol.outage;

import io.causalkv.core.context.Context;
import io.causalkv.core.context.Dot;
import io.causalkv.core.map.Shard;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.state.DotCoverage;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;

/** Replaces the explicit dots of a context with the part of the frontier that covers them. */
public final class ContextCompactor {
    private final LocalNode node;
    private final HandoffRequester handoffs;

    public ContextCompactor(LocalNode node, HandoffRequester handoffs) {
        this.node = node;
        this.handoffs = handoffs;
    }

    /** Returns a small context that covers {@code context} and the frontier up to {@code settledPosition}. */
    public Context compactContext(Context context, long settledPosition) {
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
            if (frontier.coversByLimit(dot)) {
                position = Math.max(position, dot.position());
            } else {
                hasCappedDots = true;
            }
        }
        Context compacted = context.uniteWith(frontier.truncateAt(position));
        return hasCappedDots ? replaceCappedDots(compacted, frontier) : compacted;
    }

    private Context replaceCappedDots(Context context, Context frontier) {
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
            keptDots.addAll(reduceOverflow(unreachableDots));
        } else {
            keptDots.addAll(unreachableDots);
        }
        return context.removeDots().uniteWith(frontier.truncateAt(position)).addDots(keptDots.toArray(Dot[]::new));
    }

    /** Forces the handoff of each dot or, if its shard has no live replica, merges it into one dot per stream. */
    private Collection<Dot> reduceOverflow(List<Dot> ascendingDots) {
        var reduced = new LinkedHashMap<Dot, Dot>();
        for (Dot dot : ascendingDots) {
            Shard shard = dot.isShardDot() ? null : node.getMap().findShard(dot.locator());
            if (dot.isShardDot()
                    || (shard != null && handoffs.listCandidates(dot).isEmpty())) {
                int shardId = shard == null ? dot.getShardId() : shard.id();
                reduced.put(
                        Dot.forShard(dot.origin(), 0, shardId), Dot.forShard(dot.origin(), dot.position(), shardId));
            } else {
                handoffs.forceHandoff(dot);
                reduced.put(dot, dot);
            }
        }
        return reduced.values();
    }
}
