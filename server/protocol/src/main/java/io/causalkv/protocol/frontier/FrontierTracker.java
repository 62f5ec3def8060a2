package io.causalkv.protocol.frontier;

import io.causalkv.core.context.Context;
import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.Node;
import io.causalkv.protocol.host.NodeEvent;
import io.causalkv.protocol.message.LogRecord;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.node.PeerMonitor;
import org.jspecify.annotations.Nullable;

/**
 * This node's side of the frontier: it reports to the site's aggregator, follows its views, and becomes the aggregator
 * if it hears none. Of two aggregators in a site, a connected one prevails, and then the lower id.
 */
public final class FrontierTracker {
    private static final int NO_AGGREGATOR = -1;
    /** Bounds the takeover delay in a large site. */
    private static final int MAX_TAKEOVER_RANK = 6;

    private final LocalNode node;
    private final Membership membership;
    private @Nullable Aggregator aggregator;
    private int aggregatorId = NO_AGGREGATOR;
    private PeerMessage.FrontierView view =
            new PeerMessage.FrontierView(0, Context.EMPTY, NodeSet.EMPTY, false, NodeSet.EMPTY);
    private long viewAtMicros;
    private long connectedSinceMicros;
    /** The highest frontier heard of. It takes effect once it is logged. */
    private Context frontier = Context.EMPTY;

    public FrontierTracker(LocalNode node, PeerMonitor peers) {
        this.node = node;
        membership = new Membership(node, peers);
        viewAtMicros = node.getMonotonicMicros();
    }

    public boolean isAggregator() {
        return aggregator != null;
    }

    public boolean isConnected() {
        return view.connected() && node.getMonotonicMicros() - viewAtMicros <= node.getTimeoutMicros();
    }

    public NodeSet getLiveNodes() {
        return view.liveNodes();
    }

    public boolean isLive() {
        return membership.isLive() && isConnected() && view.liveNodes().contains(node.id());
    }

    public void raiseFrontier(Context other) {
        // Only a map raises the epoch, so that this node never hands out a context that it would itself refuse.
        frontier = frontier.uniteWith(other.removeDots().withEpoch(0));
    }

    /**
     * Stages the frontier if it has grown. Versions settle {@code settleDelayMicros} behind it, up to
     * {@code settleLimit}.
     */
    public void stageFrontier(long settleDelayMicros, long settleLimit) {
        Context settleFrontier =
                frontier.truncateAt(Math.clamp(frontier.getTimestamp() - settleDelayMicros, 0, settleLimit));
        if (!node.state().getFrontier().containsLimits(frontier)
                || !node.state().getSettleFrontier().containsLimits(settleFrontier)) {
            node.commits().stageRecord(new LogRecord.FrontierAdvanced(frontier, settleFrontier));
        }
    }

    public void handleMessage(int senderId, PeerMessage.FrontierMessage message) {
        switch (message) {
            case PeerMessage.NodeReport report
            when aggregator != null -> aggregator.handleNodeReport(senderId, report.limits());
            case PeerMessage.NodeReport _ -> {}
            case PeerMessage.SiteReport report when aggregator != null -> aggregator.handleSiteReport(report);
            case PeerMessage.SiteReport report -> {
                if (aggregatorId != NO_AGGREGATOR && !isInOwnSite(senderId)) {
                    node.sendMessage(aggregatorId, report);
                }
            }
            case PeerMessage.FrontierView offered -> handleView(senderId, offered);
        }
    }

    /** Reports this node's durable watermarks. */
    public void sendReport(boolean diskVerified) {
        // A view that has only just become connected may not list all live nodes.
        boolean eligible = diskVerified
                && isConnected()
                && node.getMonotonicMicros() - connectedSinceMicros >= node.getTimeoutMicros() / 3;
        Context limits = membership.createReport(
                eligible, view.liveNodes(), frontier.uniteWith(node.state().getFrontier()));
        if (aggregator != null) {
            aggregator.handleNodeReport(node.id(), limits);
        } else if (aggregatorId != NO_AGGREGATOR) {
            node.sendMessage(aggregatorId, new PeerMessage.NodeReport(limits));
        }
    }

    /** Runs the aggregator's tick, if this node is or becomes the aggregator. It needs no disk. */
    public void aggregateReports() {
        if (node.getMap().findNode(node.id()) == null) {
            return;
        }
        long silenceMicros = node.getMonotonicMicros() - viewAtMicros;
        long minSilenceMicros = node.getTimeoutMicros() / 4;
        if (aggregator == null
                && silenceMicros > minSilenceMicros
                && silenceMicros > minSilenceMicros + 2 * node.config().tickMicros() * computeTakeoverRank()) {
            aggregator = new Aggregator(
                    node,
                    new PeerMessage.FrontierView(
                            view.epoch(), frontier, view.liveNodes(), isConnected(), view.aggregators()));
            aggregatorId = node.id();
            node.reportEvent(NodeEvent.Type.BECAME_AGGREGATOR, "node=" + node.id());
        }
        if (aggregator != null) {
            adoptView(aggregator.runTick(node.state().getFrontier()));
        }
    }

    private void handleView(int senderId, PeerMessage.FrontierView offered) {
        boolean isBetter = offered.connected() != view.connected() ? offered.connected() : senderId < aggregatorId;
        boolean isCurrentSilent =
                aggregator == null && node.getMonotonicMicros() - viewAtMicros > node.getTimeoutMicros() / 5;
        if (senderId == aggregatorId || aggregatorId == NO_AGGREGATOR || isBetter || isCurrentSilent) {
            aggregator = null;
            aggregatorId = senderId;
            adoptView(offered);
        }
    }

    private void adoptView(PeerMessage.FrontierView adopted) {
        if (adopted.connected() != view.connected()) {
            node.reportEvent(
                    adopted.connected() ? NodeEvent.Type.RECONNECTED : NodeEvent.Type.ISOLATED,
                    "aggregator=" + aggregatorId);
        }
        if (!isConnected()) {
            connectedSinceMicros = node.getMonotonicMicros();
        }
        view = adopted;
        viewAtMicros = node.getMonotonicMicros();
        raiseFrontier(adopted.frontier());
    }

    /** Returns the number of nodes in this site that take over before this one. */
    private long computeTakeoverRank() {
        return node.getMap().getNodes().stream()
                .mapToInt(Node::id)
                .filter(id -> id < node.id()
                        && id != aggregatorId
                        && isInOwnSite(id)
                        && (!view.connected() || view.liveNodes().contains(id)))
                .limit(MAX_TAKEOVER_RANK)
                .count();
    }

    private boolean isInOwnSite(int nodeId) {
        Node self = node.getMap().findNode(node.id());
        Node other = node.getMap().findNode(nodeId);
        return self != null && other != null && self.siteId() == other.siteId();
    }
}
