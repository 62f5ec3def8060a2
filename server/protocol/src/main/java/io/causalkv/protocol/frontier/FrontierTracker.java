package io.causalkv.protocol.frontier;

import io.causalkv.core.context.Context;
import io.causalkv.core.context.NodeSet;
import io.causalkv.protocol.host.NodeEvent;
import io.causalkv.protocol.message.Holdings;
import io.causalkv.protocol.message.LogRecord;
import io.causalkv.protocol.message.NodeStates;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.node.PeerMonitor;
import io.causalkv.protocol.node.TickClock;
import io.causalkv.protocol.state.Replica;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * This node's side of the frontier: it reports to the site's aggregator, follows its views, and becomes the aggregator
 * if it hears none. Of two aggregators in a site, one that is not resigning prevails, then a connected one, and then the
 * first in {@link TakeoverOrder}.
 */
public final class FrontierTracker {
    private static final int NO_AGGREGATOR = -1;

    /** For how many failure timeouts after a node's return its peers may still be catching up with its streams. */
    private static final int RETURN_TIMEOUTS = 3;

    private final LocalNode node;
    private final Reporter reporter;
    private final LaggardDetector laggardDetector;
    private final TakeoverOrder order;
    private final RoundSchedule schedule;
    private final TickClock takeoverClock;
    private final ReportDeliveryMonitor delivery;
    private @Nullable Aggregator aggregator;
    private int aggregatorId = NO_AGGREGATOR;
    private PeerMessage.FrontierView view =
            new PeerMessage.FrontierView(0, Context.EMPTY, null, false, false, NodeSet.EMPTY);
    private NodeStates states = NodeStates.NONE;
    private long statesHash = states.computeHash();
    private NodeSet liveNodes = NodeSet.EMPTY;
    private NodeSet runningNodes = NodeSet.EMPTY;
    private NodeSet everReportingNodes = NodeSet.EMPTY;
    private long viewAtMicros;
    /** The time of {@link #takeoverClock} at which the first candidate takes over, unless another view arrives. */
    private long takeoverAtMicros;

    private boolean shuttingDown;
    /** The highest frontier heard of. It takes effect once it is logged. */
    private Context frontier = Context.EMPTY;

    public FrontierTracker(LocalNode node, PeerMonitor peers) {
        this.node = node;
        reporter = new Reporter(node);
        laggardDetector = new LaggardDetector(node, peers);
        order = new TakeoverOrder(node);
        schedule = new RoundSchedule(node);
        viewAtMicros = node.getMonotonicMicros();
        takeoverClock = new TickClock(node.host().clock(), node.config().tickMicros());
        delivery = new ReportDeliveryMonitor(node, takeoverClock);
        postponeTakeover();
    }

    /** Returns the site's aggregator or, if that is this node, the aggregators that it hears from. */
    public IntStream listContactIds() {
        return (isAggregator() ? getAggregatorIds().stream() : IntStream.of(getAggregatorId()))
                .filter(nodeId -> nodeId >= 0 && nodeId != node.id());
    }

    public boolean isAggregator() {
        return aggregator != null;
    }

    /** Returns the aggregator whose views this node follows, or -1. */
    public int getAggregatorId() {
        return aggregatorId;
    }

    /** Returns the aggregators of all sites that this one hears. */
    public NodeSet getAggregatorIds() {
        return view.aggregators();
    }

    /** Returns the highest frontier that this process has heard of, whether or not the log has it. */
    public Context getHeardFrontier() {
        return frontier;
    }

    public boolean isConnected() {
        return view.connected() && node.getMonotonicMicros() - viewAtMicros <= node.getTimeoutMicros();
    }

    /** Returns the nodes whose reports bound the frontier. They serve reads. */
    public NodeSet getReportingNodes() {
        return states.reporting();
    }

    /** Returns the reporting nodes and those whose replicas the frontier has passed, or none while this node is not connected. */
    public NodeSet getRunningNodes() {
        return isConnected() ? runningNodes : NodeSet.EMPTY;
    }

    /** Returns the reporting nodes whose streams the frontier waits for. */
    public NodeSet getLiveNodes() {
        return liveNodes;
    }

    /** Returns whether this node's report bounds the frontier, so that its own frontier is recent. */
    public boolean isReporting() {
        return isConnected() && states.reporting().contains(node.id());
    }

    /** Returns whether other replicas do not keep up with this node's streams, so that it must coordinate no write. */
    public boolean isOwnStreamDelayed() {
        return isLaggard() || node.state().getFrontier().hasCap(node.id());
    }

    /** Returns whether this node is live, and none of its replicas lags. */
    public boolean isCurrent() {
        return reporter.isCurrent() && isConnected() && liveNodes.contains(node.id());
    }

    /** Returns whether this node has left the frontier because it is much slower than its peers. */
    public boolean isLaggard() {
        return laggardDetector.isLaggard();
    }

    /** Returns whether any node is busy, in the sense of {@link RoundSchedule}. Call it every tick. */
    public boolean pollActivity() {
        takeoverClock.recordTick();
        boolean wasLaggard = isLaggard();
        laggardDetector.handleTick(
                liveNodes,
                runningNodes,
                isConnected() && reporter.hasReportedFor(RETURN_TIMEOUTS * node.getTimeoutMicros()));
        if (isLaggard() && !wasLaggard) {
            sendReport(false); // The tick's own report waits for the log.
        }
        schedule.updateActivity(isCurrent());
        return schedule.isBusy() || states.busy() || takeoverClock.getMicros() >= takeoverAtMicros;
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
        if (message instanceof PeerMessage.SiteReport report) {
            adoptProofOfShard(report.frontier());
        }
        switch (message) {
            case PeerMessage.NodeReport report when aggregator != null -> aggregator.handleNodeReport(senderId, report);
            case PeerMessage.NodeReport _ -> {}
            case PeerMessage.SiteReport report when aggregator != null -> aggregator.handleSiteReport(senderId, report);
            case PeerMessage.SiteReport report -> {
                if (aggregatorId != NO_AGGREGATOR && !order.getOwnSiteNodeIds().contains(senderId)) {
                    node.sendMessage(aggregatorId, report);
                }
            }
            case PeerMessage.FrontierView offered -> handleView(senderId, offered);
        }
    }

    /** Leaves the frontier and passes on the aggregator's role, so that nobody waits for this node's timeout. */
    public void beginShutdown() {
        shuttingDown = true;
        sendReport(false);
        aggregateReports();
    }

    /** Reports this node's durable watermarks. */
    public void sendReport(boolean diskVerified) {
        Holdings holdings = null;
        boolean canReport = !shuttingDown && isConnected() && node.clock().isEstablished();
        if (canReport && isLaggard()) {
            holdings = reporter.createLaggardReport();
        } else if (canReport && diskVerified) {
            holdings = reporter.createReport(
                    liveNodes,
                    frontier.uniteWith(node.state().getFrontier()),
                    states.hiddenLimits(),
                    schedule.isBusy());
        } else {
            reporter.withdrawReport();
            // A node with no running peer verifies its disk by a recent frontier, which needs at least one report.
            if (canReport
                    && states.reporting().isEmpty()
                    && frontier.uniteWith(node.state().getFrontier()).getTimestamp() > 0) {
                holdings = reporter.createTimeReport();
            }
        }
        var report = new PeerMessage.NodeReport(holdings, statesHash);
        if (aggregator != null) {
            aggregator.handleNodeReport(node.id(), report);
        } else if (aggregatorId != NO_AGGREGATOR) {
            delivery.recordReport(holdings != null);
            node.sendMessage(aggregatorId, report);
        }
    }

    /** Runs the aggregator's tick, if this node is or becomes the aggregator. It needs no disk. */
    public void aggregateReports() {
        if (node.getMap().findNode(node.id()) == null) {
            return;
        }
        if (aggregator == null && !shuttingDown && isTakeoverDue()) {
            aggregator = new Aggregator(
                    node,
                    order,
                    schedule,
                    new PeerMessage.FrontierView(
                            view.epoch(), frontier, states, isConnected(), false, view.aggregators()));
            aggregatorId = node.id();
            node.reportEvent(NodeEvent.Type.BECAME_AGGREGATOR, "node=" + node.id());
        }
        if (aggregator != null) {
            adoptView(aggregator.runTick(node.state().getFrontier(), needsSuccessor()));
        }
    }

    /** Takes the frontier of another site only if it proves that a NEW replica's shard has existed before. */
    private void adoptProofOfShard(Context other) {
        for (Replica replica : node.state().getReplicas()) {
            if (replica.hasExistedBefore(other)) {
                raiseFrontier(other);
            }
        }
    }

    /** A laggard may delay the site's summaries too. */
    private boolean needsSuccessor() {
        return shuttingDown
                || (isLaggard()
                        && order.getOwnSiteNodeIds().stream()
                                .anyMatch(id -> id != node.id() && liveNodes.contains(id)));
    }

    private boolean isTakeoverDue() {
        long overdueMicros = takeoverClock.getMicros() - takeoverAtMicros;
        return overdueMicros >= 0
                && overdueMicros >= order.computeDelayMicros(id -> id != aggregatorId && !hasFailed(id));
    }

    /** A node that has never reported may be starting. Skipping it would put each early node first in takeover order. */
    private boolean hasFailed(int nodeId) {
        return view.connected()
                && states.reporting().contains(node.id())
                && everReportingNodes.contains(nodeId)
                && !states.reporting().contains(nodeId);
    }

    private void handleView(int senderId, PeerMessage.FrontierView offered) {
        boolean isCurrentSilent =
                aggregator == null && node.getMonotonicMicros() - viewAtMicros > node.getTimeoutMicros() / 5;
        if (senderId == aggregatorId
                || aggregatorId == NO_AGGREGATOR
                || isCurrentSilent
                || isBetterView(senderId, offered)) {
            if (senderId != aggregatorId) {
                delivery.handleAggregatorChange();
            }
            aggregator = null;
            aggregatorId = senderId;
            NodeStates previousStates = states;
            adoptView(offered);
            if (offered.states() == null) {
                delivery.recordAcknowledgment();
            } else if (states.equals(previousStates) || !runningNodes.contains(node.id())) {
                delivery.checkTimeout(senderId);
            } else {
                // No report can have named the new states yet.
                delivery.resetTimeout();
            }
        }
    }

    private boolean isBetterView(int senderId, PeerMessage.FrontierView offered) {
        if (offered.resigning() != view.resigning()) {
            return view.resigning();
        }
        return offered.connected() != view.connected()
                ? offered.connected()
                : TakeoverOrder.precedesNode(senderId, aggregatorId);
    }

    private void adoptView(PeerMessage.FrontierView adopted) {
        if (adopted.connected() != view.connected()) {
            node.reportEvent(
                    adopted.connected() ? NodeEvent.Type.RECONNECTED : NodeEvent.Type.ISOLATED,
                    "aggregator=" + aggregatorId);
        }
        view = adopted;
        viewAtMicros = node.getMonotonicMicros();
        if (adopted.resigning()) {
            takeoverAtMicros = Math.min(takeoverAtMicros, takeoverClock.getMicros());
        } else {
            postponeTakeover();
        }
        NodeStates adoptedStates = adopted.states();
        if (adoptedStates != null && !adoptedStates.equals(states)) {
            states = adoptedStates;
            statesHash = states.computeHash();
            liveNodes = states.computeLiveNodes();
            runningNodes = states.reporting().uniteWith(states.stopped());
            node.router().setLaggingIds(runningNodes.subtract(states.reporting()));
            everReportingNodes = everReportingNodes.uniteWith(states.reporting());
        }
        raiseFrontier(adopted.frontier());
    }

    private void postponeTakeover() {
        takeoverAtMicros = takeoverClock.getMicros() + getTakeoverSilenceMicros();
    }

    /** Longer than a usual pause, and short enough for a successor to be heard before the site's summary times out. */
    private long getTakeoverSilenceMicros() {
        return node.getTimeoutMicros() * 3 / 8;
    }
}
