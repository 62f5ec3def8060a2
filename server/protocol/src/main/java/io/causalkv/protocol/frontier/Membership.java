package io.causalkv.protocol.frontier;

import io.causalkv.core.context.Cap;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.NodeSet;
import io.causalkv.protocol.host.NodeEvent;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.node.PeerMonitor;
import io.causalkv.protocol.state.OriginStream;
import io.causalkv.protocol.state.Replica;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether this node takes part in the frontier, and what it reports.
 *
 * <p>Every live node must follow the stream of every live origin. A node that cannot, even by relay, leaves; so does
 * one whose own stream has stopped. The streams of the nodes that are not live do not hold the frontier back: they
 * become its caps. Leaving is a local decision after a random delay, so of two nodes that cannot reach each other
 * usually one leaves and the other stays.
 */
final class Membership {
    private final LocalNode node;
    private final PeerMonitor peers;
    /** When each origin that this node follows last entered the live set, in cluster time. */
    private final Map<Integer, Long> liveSinceByOrigin = new HashMap<>();

    private boolean live;
    private long maxLagMicros;
    private long nextJoinMicros;

    Membership(LocalNode node, PeerMonitor peers) {
        this.node = node;
        this.peers = peers;
    }

    boolean isLive() {
        return live;
    }

    /**
     * Joins or leaves, and returns the limits that this node holds, or null if it is not live.
     *
     * @param eligible false while the node is isolated or unverified
     */
    @Nullable
    Context createReport(boolean eligible, NodeSet liveNodes, Context frontier) {
        long nowMicros = node.clock().getTimeMicros();
        long timeoutMicros = node.getTimeoutMicros();
        long ownComplete = nowMicros;
        long othersComplete = nowMicros;
        long stalledSinceMicros = nowMicros;
        liveSinceByOrigin.keySet().removeIf(origin -> !liveNodes.contains(origin));
        boolean initialized = true;
        var caps = new ArrayList<Cap>();
        for (Replica replica : node.state().getReplicas()) {
            if (!replica.getSelf().isServing()) {
                continue;
            }
            initialized &= replica.isInitialized();
            for (OriginStream stream : replica.getStreams()) {
                int origin = stream.getOrigin();
                if (origin == node.id()) {
                    ownComplete = Math.min(ownComplete, stream.getComplete());
                } else if (liveNodes.contains(origin)
                        && Objects.requireNonNull(replica.getShard().findMember(origin))
                                .isParticipant()) {
                    othersComplete = Math.min(othersComplete, stream.getComplete());
                    // A delayed report can list a failed origin as live for a moment, which is no fault of this node.
                    long liveSinceMicros = liveSinceByOrigin.computeIfAbsent(origin, _ -> nowMicros);
                    stalledSinceMicros = Math.min(stalledSinceMicros, Math.max(stream.getComplete(), liveSinceMicros));
                } else {
                    caps.add(new Cap(stream.getComplete(), NodeSet.of(origin)));
                }
            }
        }
        long complete = Math.min(ownComplete, othersComplete);
        boolean healthy = eligible && initialized && node.clock().isEstablished();
        if (live
                && !(healthy
                        && nowMicros - ownComplete < 1.5 * timeoutMicros
                        && nowMicros - stalledSinceMicros < maxLagMicros)) {
            live = false;
            nextJoinMicros =
                    node.getMonotonicMicros() + node.host().random().nextLong(timeoutMicros / 2, timeoutMicros);
            node.reportEvent(
                    NodeEvent.Type.LEFT_FRONTIER,
                    "own_lag_ms=%d other_lag_ms=%d"
                            .formatted((nowMicros - ownComplete) / 1000, (nowMicros - othersComplete) / 1000));
        } else if (!live
                && healthy
                && node.getMonotonicMicros() >= nextJoinMicros
                && complete >= nowMicros - timeoutMicros
                // A frontier that nearby nodes or faster clocks set is always a little ahead of this node.
                && complete >= Math.min(nowMicros, frontier.getTimestamp()) - timeoutMicros / 2
                && (!frontier.hasCap(node.id()) || isFollowedBy(liveNodes))) {
            live = true;
            maxLagMicros = node.host().random().nextLong(2 * timeoutMicros, 5 * timeoutMicros / 2);
            node.reportEvent(NodeEvent.Type.JOINED_FRONTIER, "node=" + node.id());
        }
        return live ? Context.of(0, complete, caps) : null;
    }

    /** Returns whether every live peer reports a recent position of this node's stream. */
    private boolean isFollowedBy(NodeSet liveNodes) {
        long minPosition = node.clock().getTimeMicros() - node.getTimeoutMicros();
        return node.state().getReplicas().stream()
                .filter(replica -> replica.getSelf().isServing())
                .allMatch(replica -> replica.listPeers().stream()
                        .filter(peer -> peer.isServing() && liveNodes.contains(peer.nodeId()))
                        .map(peer -> peers.findStatus(peer.nodeId(), replica))
                        .map(status -> status == null ? null : status.findStream(node.id()))
                        .allMatch(watermarks -> watermarks != null && watermarks.complete() >= minPosition));
    }
}
