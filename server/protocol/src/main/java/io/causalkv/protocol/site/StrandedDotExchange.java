package io.causalkv.protocol.site;

import io.causalkv.core.context.Context;
import io.causalkv.core.context.Dot;
import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.Node;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.message.SiteSessionMessage;
import io.causalkv.protocol.model.GapTable;
import io.causalkv.protocol.model.StrandedDots;
import io.causalkv.protocol.node.GroupQuorum;
import io.causalkv.protocol.node.LocalNode;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Carries the dots that the frontier cannot cover to the next site of {@link MovingClients}. A node publishes them in the {@link GapTable},
 * and answers once a quorum of the failure groups has logged them. Every later frontier has a report of one of those, and so brings the
 * entry.
 */
final class StrandedDotExchange {
    /** An entry stays for this many failure timeouts after this node's frontier has covered it, since other frontiers may trail. */
    private static final int RETENTION_TIMEOUT_COUNT = 10;

    private static final int ATTEMPTS_PER_TIMEOUT = 4;

    private final LocalNode node;
    private final SiteFrontier frontier;

    /** Those of results that wait, and that {@link #published} may lack. */
    private final Set<Dot> requestedDots = new LinkedHashSet<>();

    /** The latest entry of this process, and the dots of the results for which it stands. Compaction may have merged those. */
    private StrandedDots published = StrandedDots.NONE;

    private Set<Dot> publishedDots = Set.of();
    private Set<Dot> confirmedDots = Set.of();
    private NodeSet witnessIds = NodeSet.EMPTY;
    private boolean isConfirmed = true;
    private long nextAttemptMicros = Long.MIN_VALUE;
    private long uncoveredAtMicros;

    /** The dots of all entries that this process has seen, until its frontier covers them. */
    private Context collected = Context.EMPTY;

    private GapTable collectedTable = GapTable.EMPTY;

    StrandedDotExchange(LocalNode node, SiteFrontier frontier) {
        this.node = node;
        this.frontier = frontier;
    }

    /** Returns what a client from another site may depend on, besides {@link SiteFrontier#getLimits}. */
    @SuppressWarnings("ReferenceEquality")
    Context getStrandedPast() {
        GapTable table = node.gaps().getTable();
        if (table != collectedTable) {
            collectedTable = table;
            Context united = collected;
            for (GapTable.OriginGaps gaps : table.listOriginGaps()) {
                List<Dot> dots = gaps.strandedDots().dots();
                united = dots.isEmpty() ? united : frontier.compactContext(united.addDots(dots.toArray(Dot[]::new)));
            }
            collected = united;
        }
        return collected;
    }

    /** Returns whether every site will know {@code dot}, and otherwise publishes it in the next tick. */
    boolean requestDot(Dot dot) {
        if (confirmedDots.contains(dot)) {
            return true;
        }
        requestedDots.add(dot);
        return false;
    }

    void handleRequest(int senderId, SiteSessionMessage.StrandedRequest request) {
        addEntry(senderId, request.entry());
        node.commits()
                .runAfterCommit(() -> sendMessage(
                        senderId,
                        new SiteSessionMessage.StrandedReply(request.entry().position())));
    }

    void handleReply(int senderId, SiteSessionMessage.StrandedReply reply) {
        if (!isConfirmed && reply.position() == published.position()) {
            witnessIds = witnessIds.uniteWith(NodeSet.of(senderId));
            isConfirmed = GroupQuorum.createForCluster(node.getMap()).isMetBy(witnessIds.stream());
            confirmedDots = isConfirmed ? publishedDots : confirmedDots;
        }
    }

    void handleTick() {
        if (collected.getDotCount() > 0) {
            collected = frontier.compactContext(collected);
        }
        collected = collected.getDotCount() == 0 ? Context.EMPTY : collected;
        if (isConfirmed && node.clock().isEstablished()) {
            publishChanges();
        }
        if (!isConfirmed && node.getMonotonicMicros() >= nextAttemptMicros) {
            nextAttemptMicros = node.getMonotonicMicros() + node.getTimeoutMicros() / ATTEMPTS_PER_TIMEOUT;
            sendRequests();
        }
    }

    private void publishChanges() {
        StrandedDots previous = node.gaps().getTable().getStrandedDots(node.id());
        if (requestedDots.isEmpty() && previous.dots().isEmpty()) {
            return;
        }
        requestedDots.removeAll(confirmedDots);
        if (!requestedDots.isEmpty() || !previous.dots().stream().allMatch(frontier::isCovered)) {
            uncoveredAtMicros = node.getMonotonicMicros();
        }
        boolean isObsolete =
                node.getMonotonicMicros() - uncoveredAtMicros > RETENTION_TIMEOUT_COUNT * node.getTimeoutMicros();
        if (requestedDots.isEmpty() && !isObsolete) {
            return;
        }
        Context past =
                Context.EMPTY.addDots(previous.dots().toArray(Dot[]::new)).addDots(requestedDots.toArray(Dot[]::new));
        confirmedDots.stream().filter(dot -> !frontier.isCovered(dot)).forEach(requestedDots::add);
        publishedDots = Set.copyOf(requestedDots);
        requestedDots.clear();
        published = new StrandedDots(
                Math.max(node.clock().getTimeMicros(), previous.position() + 1),
                isObsolete ? List.of() : frontier.compactContext(past).getDots());
        addEntry(node.id(), published);
        witnessIds = NodeSet.of(node.id());
        isConfirmed = isObsolete;
        confirmedDots = isObsolete ? Set.of() : confirmedDots;
        nextAttemptMicros = Long.MIN_VALUE;
    }

    /** Asks one random node of each site that has not answered. A node that reports passes the entry on with its next report. */
    private void sendRequests() {
        NodeSet reportingIds = frontier.tracker().getReportingNodes();
        node.getMap().getNodes().stream()
                .filter(other -> reportingIds.contains(other.id()) || witnessIds.contains(other.id()))
                .collect(Collectors.groupingBy(Node::siteId))
                .values()
                .stream()
                .filter(siteNodes -> siteNodes.stream().noneMatch(other -> witnessIds.contains(other.id())))
                .forEach(siteNodes -> sendMessage(
                        siteNodes
                                .get(node.host().random().nextInt(siteNodes.size()))
                                .id(),
                        new SiteSessionMessage.StrandedRequest(published)));
    }

    private void addEntry(int publisherId, StrandedDots entry) {
        node.gaps().addGaps(List.of(new GapTable.OriginGaps(publisherId, 0, List.of(), List.of(), List.of(), entry)));
    }

    private void sendMessage(int nodeId, SiteSessionMessage body) {
        if (node.getMap().findNode(nodeId) != null) {
            node.sendMessage(nodeId, new PeerMessage.SiteSession(0, 0, body));
        }
    }
}
