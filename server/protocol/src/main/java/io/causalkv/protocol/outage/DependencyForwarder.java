package io.causalkv.protocol.outage;

import io.causalkv.core.context.Context;
import io.causalkv.core.context.Dot;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Shard;
import io.causalkv.protocol.frontier.FrontierTracker;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.state.Batches;
import io.causalkv.protocol.state.DotCoverage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.BiConsumer;

/**
 * Gets dots above a cap covered by the frontier: it asks a live replica of the dot's shard to append a requirement,
 * and remembers the requirement's position. Requests are deduplicated, so their number depends on the writes that were
 * in flight when the origin failed and not on the number of sessions.
 */
public final class DependencyForwarder implements DotCoverage {
    private static final int MAX_HANDOFFS = 1 << 18;
    private static final int MAX_DOTS_PER_REQUEST = 4096;
    /** They take three failure timeouts, which is longer than the search for a relay. */
    private static final int MAX_FAILED_ATTEMPTS = 6;

    private static final class Handoff {
        private int requirementOrigin;
        /** 0 until a requirement is known. */
        private long requirementPosition;

        private int attemptCount;
        private int declineCount;
        /** The requests since a requirement was last adopted, whether they were declined or not answered. */
        private int failedAttemptCount;

        private long retryAtMicros;
        private boolean unreachable;
    }

    private final LocalNode node;
    private final FrontierTracker tracker;
    private final Comparator<Integer> nearestFirst;

    /** In order of last use. A full table evicts, so that invented dots cannot keep real ones out of it. */
    private final SequencedMap<Dot, Handoff> handoffs = new LinkedHashMap<>(16, 0.75f, true);

    private final Map<Integer, List<Dot>> unsentDots = new LinkedHashMap<>();

    public DependencyForwarder(LocalNode node, FrontierTracker tracker) {
        this.node = node;
        this.tracker = tracker;
        nearestFirst = Comparator.comparingInt(node::getRoundTripMicros);
    }

    public int getHandoffCount() {
        return handoffs.size();
    }

    @Override
    public long findCoveringPosition(Dot dot, Context frontier) {
        if (node.state().coversDot(frontier, dot)) {
            return dot.position();
        }
        if (dot.position() > frontier.getTimestamp()) {
            return PENDING;
        }
        if (dot.isShardDot()) {
            return UNREACHABLE;
        }
        Handoff handoff = handoffs.computeIfAbsent(dot, _ -> new Handoff());
        if (handoffs.size() > MAX_HANDOFFS) {
            handoffs.pollFirstEntry();
        }
        if (node.state().getGaps().containsPosition(handoff.requirementOrigin, handoff.requirementPosition)) {
            handoff.requirementPosition = 0; // Its origin may have lost the requirement.
        }
        if (handoff.requirementPosition > 0) {
            if (handoff.requirementPosition <= frontier.getLimit(handoff.requirementOrigin)) {
                return handoff.requirementPosition;
            }
            if (tracker.getLiveNodes().contains(handoff.requirementOrigin)) {
                return PENDING;
            }
        }
        if (node.getMonotonicMicros() >= handoff.retryAtMicros) {
            requestHandoff(dot, handoff);
        }
        return handoff.unreachable ? UNREACHABLE : PENDING;
    }

    /** Returns the live members that can append a requirement for {@code dot}, nearest first. */
    List<Integer> listCandidates(Dot dot) {
        Shard shard = dot.isShardDot() ? null : node.getMap().findShard(dot.locator());
        if (shard == null) {
            return List.of();
        }
        var candidateIds = new ArrayList<Integer>(shard.members().size());
        for (Member member : shard.members()) {
            if (member.role() == Member.Role.ACTIVE && tracker.getLiveNodes().contains(member.nodeId())) {
                candidateIds.add(member.nodeId());
            }
        }
        candidateIds.sort(nearestFirst);
        return candidateIds;
    }

    public void handleReply(int senderId, PeerMessage.DependencyForwarded reply) {
        Handoff handoff = handoffs.get(reply.dot());
        if (handoff == null) {
            return;
        }
        if (reply.position() == 0) {
            handoff.declineCount++;
        } else if (listCandidates(reply.dot()).contains(senderId)
                && (handoff.requirementPosition == 0 || !tracker.getLiveNodes().contains(handoff.requirementOrigin))) {
            handoff.declineCount = 0;
            handoff.failedAttemptCount = 0;
            handoff.requirementOrigin = senderId;
            handoff.requirementPosition = reply.position();
        }
    }

    /** Passes the requests that have accumulated to {@code sender}. */
    public void sendRequests(BiConsumer<Integer, PeerMessage> sender) {
        var requests = new LinkedHashMap<>(unsentDots);
        unsentDots.clear();
        requests.forEach((nodeId, dots) -> Batches.splitBySize(dots, _ -> 1, MAX_DOTS_PER_REQUEST)
                .forEach(batch -> sender.accept(nodeId, new PeerMessage.ForwardDependencies(batch))));
    }

    /** Forgets the dots whose caps have been lifted. */
    public void removeCoveredDots() {
        handoffs.keySet().removeIf(dot -> node.state().coversDot(node.state().getSettleFrontier(), dot));
    }

    private void requestHandoff(Dot dot, Handoff handoff) {
        List<Integer> candidates = listCandidates(dot);
        // A live member may have no route to this node. The writes that depend on the dot must settle nevertheless.
        handoff.unreachable = handoff.declineCount >= candidates.size()
                || handoff.failedAttemptCount >= Math.max(MAX_FAILED_ATTEMPTS, candidates.size());
        handoff.retryAtMicros = node.getMonotonicMicros()
                + (handoff.unreachable ? node.getTimeoutMicros() : node.getTimeoutMicros() / 2);
        if (!candidates.isEmpty()) {
            handoff.failedAttemptCount++;
            int nodeId = candidates.get(handoff.attemptCount++ % candidates.size());
            unsentDots.computeIfAbsent(nodeId, _ -> new ArrayList<>()).add(dot);
        }
    }
}
