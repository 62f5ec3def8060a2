package io.causalkv.protocol.site;

import io.causalkv.core.context.Context;
import io.causalkv.core.context.Dot;
import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.FeatureLevels;
import io.causalkv.protocol.node.LocalNode;
import org.jspecify.annotations.Nullable;

/**
 * The rules of a node whose load balancer may move clients without a token between sites. They carry no past, so the frontier
 * carries it for them:
 *
 * <ul>
 *   <li>a result is answered only once the frontier covers it;
 *   <li>a command runs under a frontier that is at most {@link #MAX_FRONTIER_AGE_MICROS} old, and not while the silent sites could have
 *       a frontier of their own;
 *   <li>a dot that no frontier can cover travels beside it ({@link StrandedDotExchange});
 *   <li>a transaction wins over every failed write that its client may have left at another site.
 * </ul>
 *
 * <p>The balancer leaves a longer time between two sites, so the next site's frontier has passed every earlier result.
 */
final class MovingClients {
    private static final long MAX_FRONTIER_AGE_MICROS = 2_000_000;

    /** Exceeds the interval of a balancer's health checks. */
    private static final long DURATION_MICROS = 60_000_000;

    private final LocalNode node;
    private final SiteFrontier frontier;
    private final StrandedDotExchange strandedDots;
    private long endMicros = Long.MIN_VALUE;

    /** The reporting nodes for which {@link #mayHaveOtherHalf} was computed, or null. */
    private @Nullable NodeSet checkedNodeIds;

    private boolean mayHaveOtherHalf;

    MovingClients(LocalNode node, SiteFrontier frontier) {
        this.node = node;
        this.frontier = frontier;
        strandedDots = new StrandedDotExchange(node, frontier);
    }

    void recordHealthCheck() {
        endMicros = node.getMonotonicMicros() + DURATION_MICROS;
    }

    StrandedDotExchange getStrandedDots() {
        return strandedDots;
    }

    void handleTick() {
        strandedDots.handleTick();
        checkedNodeIds = null;
    }

    /** A frontier can leave sites out between two ticks. */
    @SuppressWarnings("ReferenceEquality")
    boolean mayHaveOtherHalf() {
        NodeSet reportingIds = frontier.tracker().getReportingNodes();
        if (reportingIds != checkedNodeIds) {
            checkedNodeIds = reportingIds;
            mayHaveOtherHalf = frontier.mayHaveOtherHalf();
        }
        return mayHaveOtherHalf;
    }

    /** See {@link SiteSession#computeMoveFloor}. */
    long computeMoveFloor() {
        return isActive() && FeatureLevels.hasLevel6(node.getMap())
                ? node.clock().getTimeMicros() - MAX_FRONTIER_AGE_MICROS
                : 0;
    }

    /** Returns whether the rules apply. */
    boolean isActive() {
        return node.getMonotonicMicros() < endMicros;
    }

    boolean mayStartCommand() {
        return !isActive()
                || (node.clock().isEstablished()
                        && !mayHaveOtherHalf()
                        && frontier.getLimits().getTimestamp()
                                >= node.clock().getTimeMicros() - MAX_FRONTIER_AGE_MICROS);
    }

    /** Publishes the stranded dots of {@code result}. */
    boolean mayAnswer(Context result) {
        if (!isActive()) {
            return true;
        }
        // The command may have started before the partition, and the frontier of one half proves nothing to the other.
        boolean mayAnswer = !mayHaveOtherHalf();
        for (int index = 0; index < result.getDotCount(); index++) {
            Dot dot = result.getDot(index);
            mayAnswer &= !frontier.isPending(dot)
                    && (!frontier.isStranded(dot)
                            || !FeatureLevels.hasLevel6(node.getMap())
                            || strandedDots.requestDot(dot));
        }
        return mayAnswer;
    }
}
