package io.causalkv.protocol.frontier;

import io.causalkv.core.context.Cap;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Node;
import io.causalkv.protocol.message.Holdings;
import io.causalkv.protocol.message.NodeStates;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.message.SiteSummary;
import io.causalkv.protocol.node.GroupQuorum;
import io.causalkv.protocol.node.LocalNode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Summarizes the reports of one site, exchanges summaries with the other sites, and intersects them into the frontier.
 * Summaries are relayed over silent links, so a broken link between two sites leaves nobody out.
 */
final class Aggregator {
    private record HeardReport(Holdings holdings, long heardAtMicros) {}

    /** The hash of the {@link NodeStates} that a node has, and the round and the time at which it was reported. */
    private record ReportedHash(long statesHash, long sequence, long heardAtMicros) {}

    private static final long NEVER = -1;
    /** The number of ticks for which one node of a silent site is probed. */
    private static final int PROBE_TICKS = 4;
    /** Without a quorum, one in this many probes goes to a random node instead of a first candidate. */
    private static final int RANDOM_PROBE_PERIOD = 256;

    private final LocalNode node;
    private final TakeoverOrder order;
    private final RoundSchedule schedule;
    private final int incarnation;
    private final Map<Integer, HeardReport> reportsByNodeId = new TreeMap<>();
    private final Map<Integer, ReportedHash> hashesByNodeId = new HashMap<>();

    private final SummaryTable summaries;
    private final ShardBounds shardBounds = new ShardBounds();
    /** Until this time a new aggregator repeats its predecessor's view, while the others learn of it. */
    private long takeoverEndMicros;
    /** For one timeout after it connects, the aggregator advances the frontier only if all of these report. */
    private NodeSet expectedNodes;

    private NodeStates states;
    private NodeSet laggards = NodeSet.EMPTY;
    private NodeSet aggregatorIds;
    private Context frontier;
    private long connectedSinceMicros = NEVER;
    /** A count of ticks and not a time, because a machine that is short of CPU time takes longer to connect. */
    private long isolatedTickCount;

    private long sequence;

    /** The last round in which another node of the site reported, or that of the takeover of a connected site. */
    private long reportedAtSequence = NEVER;

    /** The last round in which the cluster was idle, this site was isolated, or {@link #states} changed. */
    private long changedAtSequence;

    private int quorumEpoch;
    private GroupQuorum quorum;

    /** Creates an aggregator that continues {@code lastView}, which is disconnected if it is not recent. */
    Aggregator(LocalNode node, TakeoverOrder order, RoundSchedule schedule, PeerMessage.FrontierView lastView) {
        this.node = node;
        this.order = order;
        this.schedule = schedule;
        incarnation = node.host().random().nextInt();
        summaries = new SummaryTable(node);
        frontier = lastView.frontier();
        states = Objects.requireNonNull(lastView.states());
        aggregatorIds = lastView.aggregators();
        quorumEpoch = node.getMap().getEpoch();
        quorum = GroupQuorum.createForCluster(node.getMap());
        long nowMicros = node.getMonotonicMicros();
        takeoverEndMicros = nowMicros + (lastView.connected() ? node.getTimeoutMicros() * 3 / 4 : 0);
        connectedSinceMicros = lastView.connected() ? nowMicros : NEVER;
        // A successor that can send but not receive gets no report at all.
        reportedAtSequence = lastView.connected() ? 0 : NEVER;
        expectedNodes = lastView.connected() && !states.reporting().isEmpty()
                ? states.reporting()
                : listAllNodes(node.getMap());
    }

    void handleNodeReport(int senderId, PeerMessage.NodeReport report) {
        hashesByNodeId.put(senderId, new ReportedHash(report.statesHash(), sequence, node.getMonotonicMicros()));
        reportedAtSequence = senderId == node.id() ? reportedAtSequence : sequence;
        Holdings holdings = report.holdings();
        if (holdings == null) {
            reportsByNodeId.remove(senderId);
        } else {
            reportsByNodeId.put(senderId, new HeardReport(holdings, node.getMonotonicMicros()));
        }
    }

    void handleSiteReport(int senderId, PeerMessage.SiteReport report) {
        for (SiteSummary summary : report.summaries()) {
            if (summary.aggregatorId() != node.id()) {
                summaries.addSummary(senderId, summary);
            }
        }
        adoptHigherCaps(report.frontier());
    }

    /** Sends this tick's summary and view, and returns the view. */
    PeerMessage.FrontierView runTick(Context ownFrontier, boolean needsSuccessor) {
        frontier = frontier.uniteWith(ownFrontier);
        summaries.addSummary(node.id(), summarizeReports());
        summaries.selectCurrent();
        NodeStates previousStates = states;
        updateView();
        if (!states.busy() || connectedSinceMicros == NEVER || !states.equals(previousStates)) {
            changedAtSequence = sequence;
        }
        sendSiteReports();
        isolatedTickCount = connectedSinceMicros == NEVER ? isolatedTickCount + 1 : 0;
        boolean resigning = needsSuccessor || mayHaveLostOwnLinks();
        var view = new PeerMessage.FrontierView(
                node.getMap().getEpoch(), frontier, states, connectedSinceMicros != NEVER, resigning, aggregatorIds);
        PeerMessage.FrontierView shortView = view.withStates(null);
        long statesHash = states.computeHash();
        for (int memberId : order.getOwnSiteNodeIds()) {
            if (memberId != node.id()) {
                node.sendMessage(memberId, hasRecentlyReported(memberId, statesHash) ? shortView : view);
            }
        }
        return view;
    }

    /** A silent node is sent the states again, from which its {@link ReportDeliveryMonitor} infers that its reports are lost. */
    private boolean hasRecentlyReported(int memberId, long statesHash) {
        ReportedHash reported = hashesByNodeId.get(memberId);
        return reported != null
                && reported.statesHash() == statesHash
                && (sequence - reported.sequence() <= 1
                        || node.getMonotonicMicros() - reported.heardAtMicros()
                                <= SummaryTable.DIRECT_SILENCE_TICKS
                                        * node.config().tickMicros());
    }

    /** If only this machine has lost its links, a successor reconnects the site. Silence of its own site shows that sooner. */
    private boolean mayHaveLostOwnLinks() {
        long tickMicros = node.config().tickMicros();
        boolean isSiteSilent = reportedAtSequence != NEVER
                && (sequence - reportedAtSequence) * tickMicros > node.getTimeoutMicros() * 3 / 4;
        return isolatedTickCount * tickMicros > (isSiteSilent ? 0 : node.getTimeoutMicros() * 3 / 2);
    }

    private SiteSummary summarizeReports() {
        List<Holdings> reports =
                FailureDetector.selectCurrent(node, reportsByNodeId.values(), HeardReport::heardAtMicros).stream()
                        .map(HeardReport::holdings)
                        .toList();
        return new SiteSummary(
                node.id(),
                incarnation,
                ++sequence,
                0,
                summaries.findHeardSiteIds(node.getTimeoutMicros()),
                summaries.getDirectAggregatorIds(),
                Intersection.intersectHoldings(reports, getCapWindowMicros(), states.hiddenLimits(), laggards));
    }

    private void updateView() {
        long nowMicros = node.getMonotonicMicros();
        Holdings holdings = Intersection.intersectHoldings(
                summaries.listHoldings(), getCapWindowMicros(), states.hiddenLimits(), laggards);
        boolean hasExpectedNodes =
                holdings != null && holdings.nodes().reporting().containsAll(expectedNodes);
        // Others are left out only on evidence that is newer than their silence.
        // Otherwise this site may be the one that is isolated.
        boolean hasRecentQuorum = hasQuorum(node.getTimeoutMicros() / 2);
        if (nowMicros < takeoverEndMicros && !(hasExpectedNodes && hasRecentQuorum)) {
            return;
        }
        takeoverEndMicros = nowMicros;
        aggregatorIds = summaries.getAggregatorIds();
        setConnected(hasRecentQuorum || hasQuorum(node.getTimeoutMicros()));
        if (hasRecentQuorum) {
            states = holdings == null ? NodeStates.NONE : holdings.nodes();
            laggards = holdings == null ? NodeSet.EMPTY : holdings.findLaggards();
            if (holdings != null && (hasExpectedNodes || nowMicros - connectedSinceMicros >= node.getTimeoutMicros())) {
                advanceFrontier(holdings);
            }
        }
    }

    private void setConnected(boolean connected) {
        if (connected && connectedSinceMicros == NEVER) {
            connectedSinceMicros = node.getMonotonicMicros();
        } else if (!connected && connectedSinceMicros != NEVER) {
            connectedSinceMicros = NEVER;
            expectedNodes = listAllNodes(node.getMap());
        }
    }

    private void advanceFrontier(Holdings holdings) {
        var caps = new ArrayList<>(holdings.limits().getCaps());
        caps.addAll(shardBounds.listCaps(node.getMap(), holdings, frontier));
        Context limits = Intersection.mergeCaps(
                holdings.limits().getTimestamp(), caps, getCapWindowMicros(), states.hiddenLimits(), laggards);
        frontier = frontier.uniteWith(Intersection.capUnusedIds(limits, node.getMap()));
    }

    /** A site counts only if it hears this one too, so a site that can receive but not send is isolated. */
    private boolean hasQuorum(long windowMicros) {
        if (quorumEpoch != node.getMap().getEpoch()) {
            quorumEpoch = node.getMap().getEpoch();
            quorum = GroupQuorum.createForCluster(node.getMap());
        }
        return quorum.isMetBy(summaries.findMutualAggregatorIds(windowMicros).stream());
    }

    /** Raises each cap to that of {@code other}, if it has one too, so that all sites converge on the highest one issued. */
    private void adoptHigherCaps(Context other) {
        if (frontier.getCapCount() == 0
                || other.getCapCount() == 0
                || frontier.getCaps().equals(other.getCaps())) {
            return;
        }
        var caps = new ArrayList<>(other.getCaps());
        caps.add(new Cap(0, frontier.getCappedOrigins().subtract(other.getCappedOrigins())));
        frontier = frontier.uniteWith(Context.of(0, Math.min(frontier.getTimestamp(), other.getTimestamp()), caps));
    }

    /**
     * Sends a report to each known aggregator, and to the first candidates of each site whose aggregator is silent or is not reached. They forward it. If a site has lost
     * those, its aggregator finds this one.
     */
    private void sendSiteReports() {
        BitSet targetIds = aggregatorIds.uniteWith(summaries.getAggregatorIds()).toBitSet();
        NodeSet responsiveSiteIds = summaries.findHeardSiteIds(node.getTimeoutMicros() / 3);

        summaries.findUnreachedAggregatorIds().stream()
                .mapToObj(node.getMap()::findNode)
                .filter(Objects::nonNull)
                .forEach(unreached -> order.listCandidateIds(unreached.siteId()).forEach(targetIds::set));
        order.getNodeIdsBySiteId().forEach((siteId, nodeIds) -> {
            if (!responsiveSiteIds.contains(siteId)) {
                int candidateCount = Math.min(nodeIds.size(), TakeoverOrder.CANDIDATE_COUNT);
                boolean isRandom =
                        connectedSinceMicros == NEVER && node.host().random().nextInt(RANDOM_PROBE_PERIOD) == 0;
                targetIds.set(nodeIds.get(
                        isRandom
                                ? node.host().random().nextInt(nodeIds.size())
                                : (int) (sequence / PROBE_TICKS % candidateCount)));
            }
        });
        targetIds.stream()
                .filter(id -> id != node.id() && node.getMap().findNode(id) != null && isSummaryDue(id))
                .forEach(id -> node.sendMessage(
                        id,
                        new PeerMessage.SiteReport(
                                node.getMap().getEpoch(), frontier, summaries.listSummariesFor(id))));
    }

    /** Summaries are skipped only while the cluster is busy and stable. */
    private boolean isSummaryDue(int aggregatorId) {
        return sequence - changedAtSequence < RoundSchedule.STATUS_INTERVAL_TICKS
                || !aggregatorIds.contains(aggregatorId)
                || sequence % schedule.computeSummaryIntervalTicks(aggregatorId) == 0;
    }

    private long getCapWindowMicros() {
        return node.getTimeoutMicros() / 2;
    }

    private static NodeSet listAllNodes(ClusterMap map) {
        return NodeSet.of(map.getNodes().stream().mapToInt(Node::id).toArray());
    }
}
