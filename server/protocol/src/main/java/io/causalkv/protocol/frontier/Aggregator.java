package io.causalkv.protocol.frontier;

import io.causalkv.core.context.Cap;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Node;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.message.SiteSummary;
import io.causalkv.protocol.node.GroupQuorum;
import io.causalkv.protocol.node.LocalNode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Summarizes the reports of one site, exchanges summaries with the other sites, and intersects them into the frontier.
 * Summaries are relayed, so a broken link between two sites leaves nobody out.
 */
final class Aggregator {
    private record Report(@Nullable Context limits, long heardAtMicros) {}

    private record HeardSummary(SiteSummary summary, long heardAtMicros) {}

    private static final long NEVER = -1;
    /** The number of ticks for which one node of a silent site is tried. */
    private static final int PROBE_TICKS = 4;

    private final LocalNode node;
    private final int incarnation;
    private final Map<Integer, Report> reports = new TreeMap<>();
    private final Map<Integer, HeardSummary> summaries = new TreeMap<>();
    /** Until this time a new aggregator repeats its predecessor's view, while the others learn of it. */
    private final long takeoverEndMicros;

    private PeerMessage.FrontierView view;
    private Context frontier;
    private long connectedSinceMicros = NEVER;
    private long sequence;
    private @Nullable ClusterMap indexedMap;
    private Map<Integer, List<Node>> nodesBySite = Map.of();
    private GroupQuorum quorum;

    /** Creates an aggregator that takes over from {@code lastView}, which is disconnected if it is not recent. */
    Aggregator(LocalNode node, PeerMessage.FrontierView lastView) {
        this.node = node;
        incarnation = node.host().random().nextInt();
        view = lastView;
        frontier = lastView.frontier();
        quorum = new GroupQuorum(node.getMap(), IntStream.empty());
        takeoverEndMicros = node.getMonotonicMicros() + (lastView.connected() ? node.getTimeoutMicros() * 3 / 4 : 0);
        if (lastView.connected()) {
            connectedSinceMicros = node.getMonotonicMicros();
        }
    }

    void handleNodeReport(int senderId, @Nullable Context limits) {
        reports.put(senderId, new Report(limits, node.getMonotonicMicros()));
    }

    void handleSiteReport(PeerMessage.SiteReport report) {
        long nowMicros = node.getMonotonicMicros();
        for (SiteSummary summary : report.summaries()) {
            HeardSummary known = summaries.get(summary.aggregatorId());
            // Incarnations have no order, and a relay may still hold a summary of the previous one.
            boolean isNew = known == null
                    || (summary.incarnation() == known.summary.incarnation()
                            ? summary.sequence() > known.summary.sequence()
                            : summary.ageMicros() == 0 || isSilent(known.heardAtMicros, node.getTimeoutMicros() / 2));
            if (isNew && summary.aggregatorId() != node.id()) {
                summaries.put(summary.aggregatorId(), new HeardSummary(summary, nowMicros - summary.ageMicros()));
            }
        }
        adoptHigherCaps(report.frontier());
    }

    /** Sends this tick's summary and view, and returns the view. */
    PeerMessage.FrontierView runTick(Context ownFrontier) {
        indexMap();
        frontier = frontier.uniteWith(ownFrontier);
        long nowMicros = node.getMonotonicMicros();
        summaries.put(node.id(), new HeardSummary(summarizeReports(), nowMicros));
        List<HeardSummary> current = selectCurrent(summaries.values(), HeardSummary::heardAtMicros);
        view = nowMicros < takeoverEndMicros
                ? new PeerMessage.FrontierView(
                        node.getMap().getEpoch(), frontier, view.liveNodes(), true, view.aggregators())
                : computeView(current);
        sendSiteReport(current);
        for (Node member :
                nodesBySite.getOrDefault(node.getMap().getNode(node.id()).siteId(), List.of())) {
            if (member.id() != node.id()) {
                node.sendMessage(member.id(), view);
            }
        }
        return view;
    }

    private SiteSummary summarizeReports() {
        var intersection = new Intersection();
        var liveNodes = new BitSet();
        reports.values().removeIf(report -> report.limits == null);
        for (Map.Entry<Integer, Report> entry :
                selectCurrent(reports.entrySet(), entry -> entry.getValue().heardAtMicros)) {
            intersection.addLimits(Objects.requireNonNull(entry.getValue().limits));
            liveNodes.set(entry.getKey());
        }
        return new SiteSummary(
                node.id(),
                incarnation,
                ++sequence,
                0,
                NodeSet.copyOf(findSiteIds(summaries.values(), node.getTimeoutMicros())),
                NodeSet.copyOf(liveNodes),
                intersection.toContext(node.getTimeoutMicros() / 2));
    }

    /**
     * Returns the elements that have not timed out. In the half timeout after one times out, those that have been
     * silent for almost as long are dropped with it, so that nodes which fail together are capped together.
     */
    private <T> List<T> selectCurrent(Collection<T> elements, ToLongFunction<T> getHeardAt) {
        long timeoutMicros = node.getTimeoutMicros();
        long lastExpiredMicros = elements.stream()
                .mapToLong(getHeardAt)
                .filter(heardAt -> isSilent(heardAt, timeoutMicros))
                .max()
                .orElse(Long.MIN_VALUE);
        return elements.stream()
                .filter(element -> getHeardAt.applyAsLong(element) > lastExpiredMicros + timeoutMicros / 2)
                .toList();
    }

    private PeerMessage.FrontierView computeView(List<HeardSummary> current) {
        long nowMicros = node.getMonotonicMicros();
        boolean connected = hasQuorum(current, node.getTimeoutMicros());
        if (!connected || connectedSinceMicros == NEVER) {
            connectedSinceMicros = connected ? nowMicros : NEVER;
        }
        NodeSet liveNodes = view.liveNodes();
        // Others are left out only on evidence that is newer than their silence.
        // Otherwise this site may be the one that is isolated.
        if (hasQuorum(current, node.getTimeoutMicros() / 2)) {
            var intersection = new Intersection();
            liveNodes = NodeSet.EMPTY;
            for (HeardSummary heard : current) {
                liveNodes = liveNodes.uniteWith(heard.summary.liveNodes());
                if (heard.summary.limits() != null) {
                    intersection.addLimits(heard.summary.limits());
                }
            }
            Context limits = intersection.toContext(node.getTimeoutMicros() / 2);
            if (limits != null && nowMicros - connectedSinceMicros >= node.getTimeoutMicros()) {
                frontier = frontier.uniteWith(limits);
            }
        }
        return new PeerMessage.FrontierView(
                node.getMap().getEpoch(),
                frontier,
                liveNodes,
                connected,
                NodeSet.of(getAggregatorIds(current).toArray()));
    }

    /** A site counts only if it hears this one too, so a site that can receive but not send is isolated. */
    private boolean hasQuorum(List<HeardSummary> current, long windowMicros) {
        int siteId = node.getMap().getNode(node.id()).siteId();
        return quorum.isMetBy(getAggregatorIds(current.stream()
                .filter(heard -> !isSilent(heard.heardAtMicros, windowMicros))
                .filter(heard -> heard.summary.aggregatorId() == node.id()
                        || heard.summary.heardSiteIds().contains(siteId))
                .toList()));
    }

    /** Returns the sites of the summaries that were heard within {@code windowMicros}. */
    private BitSet findSiteIds(Collection<HeardSummary> heardSummaries, long windowMicros) {
        var siteIds = new BitSet();
        for (HeardSummary heard : heardSummaries) {
            Node aggregator = node.getMap().findNode(heard.summary.aggregatorId());
            if (aggregator != null && !isSilent(heard.heardAtMicros, windowMicros)) {
                siteIds.set(aggregator.siteId());
            }
        }
        return siteIds;
    }

    /**
     * Raises each cap to that of {@code other}, if it has one too, so that all sites converge on the highest one
     * issued.
     */
    private void adoptHigherCaps(Context other) {
        if (frontier.getCapCount() == 0 || other.getCapCount() == 0) {
            return;
        }
        var caps = new ArrayList<>(other.getCaps());
        caps.add(new Cap(0, listCappedOrigins(frontier).subtract(listCappedOrigins(other))));
        frontier = frontier.uniteWith(Context.of(0, Math.min(frontier.getTimestamp(), other.getTimestamp()), caps));
    }

    private void sendSiteReport(List<HeardSummary> current) {
        long nowMicros = node.getMonotonicMicros();
        var report = new PeerMessage.SiteReport(
                node.getMap().getEpoch(),
                frontier,
                current.stream()
                        .map(heard -> new SiteSummary(
                                heard.summary.aggregatorId(),
                                heard.summary.incarnation(),
                                heard.summary.sequence(),
                                heard.summary.aggregatorId() == node.id()
                                        ? 0
                                        : Math.max(1, nowMicros - heard.heardAtMicros),
                                heard.summary.heardSiteIds(),
                                heard.summary.liveNodes(),
                                heard.summary.limits()))
                        .toList());
        BitSet targetIds = view.aggregators().toBitSet();
        getAggregatorIds(current).forEach(targetIds::set);
        BitSet responsiveSiteIds = findSiteIds(current, node.getTimeoutMicros() / 3);
        nodesBySite.forEach((siteId, nodes) -> {
            if (!responsiveSiteIds.get(siteId)) {
                targetIds.set(
                        nodes.get((int) (sequence / PROBE_TICKS % nodes.size())).id());
            }
        });
        targetIds.stream()
                .filter(id -> id != node.id() && node.getMap().findNode(id) != null)
                .forEach(id -> node.sendMessage(id, report));
    }

    private void indexMap() {
        ClusterMap map = node.getMap();
        if (indexedMap == null || indexedMap.getEpoch() != map.getEpoch()) {
            indexedMap = map;
            nodesBySite = map.getNodes().stream()
                    .collect(Collectors.groupingBy(Node::siteId, TreeMap::new, Collectors.toList()));
            quorum = new GroupQuorum(map, map.getNodes().stream().mapToInt(Node::id));
        }
    }

    private boolean isSilent(long heardAtMicros, long windowMicros) {
        return node.getMonotonicMicros() - heardAtMicros > windowMicros;
    }

    private static IntStream getAggregatorIds(List<HeardSummary> heardSummaries) {
        return heardSummaries.stream().mapToInt(heard -> heard.summary.aggregatorId());
    }

    private static NodeSet listCappedOrigins(Context context) {
        return context.getCaps().stream().map(Cap::origins).reduce(NodeSet.EMPTY, NodeSet::uniteWith);
    }
}
