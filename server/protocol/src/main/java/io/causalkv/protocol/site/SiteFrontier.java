package io.causalkv.protocol.site;

import io.causalkv.core.context.Context;
import io.causalkv.core.context.Dot;
import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.protocol.frontier.FrontierTracker;
import io.causalkv.protocol.model.GapTable;
import io.causalkv.protocol.model.UnverifiedLimits;
import io.causalkv.protocol.node.GroupQuorum;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.outage.ContextCompactor;
import io.causalkv.protocol.state.DotCoverage;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The frontier against which a site's past is compacted. It is the logged one, unless the log is stalled. Other nodes then
 * serve the commands' operations, and this one uses the frontier and the gaps that it has heard of.
 */
record SiteFrontier(LocalNode node, FrontierTracker tracker, ContextCompactor compactor, DotCoverage coverage) {
    private static final int TOLERATED_GROUP_COUNT = 2;

    /** Returns whether a log batch has been in flight for half a failure timeout, as on a full or stalled disk. */
    static boolean isLogStalled(LocalNode node) {
        return node.commits().getBatchAgeMicros() > node.getTimeoutMicros() / 2;
    }

    Context getLimits() {
        Context logged = node.state().getFrontier();
        return isLogStalled(node)
                ? logged.uniteWith(
                        node.gaps().getTable().getUnverifiedLimits().lowerFrontier(tracker.getHeardFrontier()))
                : logged;
    }

    /** Returns the gaps that belong to {@link #getLimits}. */
    GapTable getGaps() {
        return isLogStalled(node) ? node.gaps().getTable() : node.state().getGaps();
    }

    /** Returns the members of shards that do not bound the frontier, or none if this node is isolated. */
    NodeSet findSilentNodeIds() {
        return tracker.isConnected()
                ? node.getMap().findParticipantIds().subtract(tracker.getReportingNodes())
                : NodeSet.EMPTY;
    }

    /**
     * Returns whether the silent sites are enough for a frontier of their own. In a cluster of four groups that is false, because two
     * silent ones are an outage that must be served.
     */
    boolean mayHaveOtherHalf() {
        ClusterMap map = node.getMap();
        NodeSet reportingIds = tracker.getReportingNodes();
        var silentSiteIds = new BitSet();
        silentSiteIds.set(0, map.getSites().size());
        map.getNodes().stream()
                .filter(other -> reportingIds.contains(other.id()))
                .forEach(other -> silentSiteIds.clear(other.siteId()));
        if (silentSiteIds.cardinality() <= TOLERATED_GROUP_COUNT) {
            return false;
        }
        var quorum = GroupQuorum.createForCluster(map);
        return quorum.getRequiredCount() > TOLERATED_GROUP_COUNT
                && quorum.isMetBy(GroupQuorum.listCountedNodeIds(map)
                        .filter(id -> silentSiteIds.get(map.getNode(id).siteId())));
    }

    /** See {@link UnverifiedLimits#addGapDots}. */
    Context addGapDots(Context context) {
        return isLogStalled(node)
                ? node.gaps().getTable().getUnverifiedLimits().addGapDots(context)
                : node.state().addGapDots(context);
    }

    /** Returns whether {@code dot} is neither covered nor known to be unreachable. */
    boolean isPending(Dot dot) {
        return !FloorDot.isFloorDot(dot)
                && !(isLogStalled(node) && isCoveredUnlogged(getLimits(), dot))
                && coverage.findCoveringPosition(dot, node.state().getFrontier()) == DotCoverage.PENDING;
    }

    boolean isCovered(Dot dot) {
        return coverage.findCoveringPosition(dot, node.state().getFrontier()) > 0;
    }

    /** Returns whether no reachable replica has {@code dot}, so that the frontier will not cover it. */
    boolean isStranded(Dot dot) {
        return !FloorDot.isFloorDot(dot)
                && coverage.findCoveringPosition(dot, node.state().getFrontier()) == DotCoverage.UNREACHABLE;
    }

    Context compactContext(Context context) {
        return FloorDot.compactWrites(
                context,
                writes -> compactor.compactContext(
                        isLogStalled(node) ? replaceCoveredDots(addGapDots(writes)) : writes, 0));
    }

    /** See {@link ContextCompactor#findCoveringFrontier}. The heard frontier covers no shard dot. */
    @Nullable
    Context findCoveringFrontier(Context context, long minTimestamp) {
        Context logged = compactor.findCoveringFrontier(context, minTimestamp);
        if (logged != null || !isLogStalled(node)) {
            return logged;
        }
        Context limits = getLimits();
        UnverifiedLimits unverified = getGaps().getUnverifiedLimits();
        Context checked = unverified.addOperandDots(
                addGapDots(node.state().addGapDots(context)),
                node.state().getClockEpochs(),
                node.state().getFrontier().getTimestamp());
        Context covering =
                addGapDots(unverified.truncateFrontier(limits, Math.max(minTimestamp, checked.getMaxPosition())));
        return covering.getDotCount() == 0
                        && covering.getTimestamp() >= minTimestamp
                        && covering.containsLimits(checked)
                        && checked.getDots().stream()
                                .allMatch(dot -> !dot.isShardDot() && isCoveredUnlogged(covering, dot))
                ? covering
                : null;
    }

    private Context replaceCoveredDots(Context context) {
        Context limits = getLimits();
        long position = context.getDots().stream()
                .filter(dot -> isCoveredUnlogged(limits, dot))
                .mapToLong(Dot::position)
                .reduce(context.getCapCount() == 0 ? 0 : context.getTimestamp(), Math::max);
        Context covering = node.gaps().getTable().getUnverifiedLimits().truncateFrontier(limits, position);
        return context.removeDotsIf(dot -> isCoveredUnlogged(limits, dot)).uniteWith(addGapDots(covering));
    }

    private boolean isCoveredUnlogged(Context limits, Dot dot) {
        return limits.coversByLimit(dot) && !node.gaps().getTable().containsDot(dot);
    }
}
