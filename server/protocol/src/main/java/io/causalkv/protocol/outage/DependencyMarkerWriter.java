package io.causalkv.protocol.outage;

import io.causalkv.core.context.Dot;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.model.Entry;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.replication.StreamWriter;
import io.causalkv.protocol.replication.Streams;
import io.causalkv.protocol.state.Replica;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Appends a requirement for each dot that is handed off to this node, once per dot. */
public final class DependencyMarkerWriter {
    private static final int MAX_REQUIREMENTS = 1 << 18;

    /** A requirement of this node. It is durable once {@code requesterIds} is null. */
    private static final class OwnMarker {
        private final long position;
        private @Nullable Set<Integer> requesterIds = new LinkedHashSet<>();

        OwnMarker(long position) {
            this.position = position;
        }
    }

    private final LocalNode node;
    private final Streams streams;
    private final BiConsumer<Integer, PeerMessage> sender;
    private final Map<Dot, OwnMarker> requirements = new HashMap<>();

    /** Creates a responder whose {@code sender} also delivers to this node. */
    public DependencyMarkerWriter(LocalNode node, Streams streams, BiConsumer<Integer, PeerMessage> sender) {
        this.node = node;
        this.streams = streams;
        this.sender = sender;
    }

    public void handleRequest(int senderId, PeerMessage.ForwardDependencies request) {
        for (Dot dot : request.dots()) {
            OwnMarker requirement = requirements.get(dot);
            requirement = requirement != null ? requirement : appendRequirement(dot);
            if (requirement != null && requirement.requesterIds != null) {
                requirement.requesterIds.add(senderId);
            } else {
                sender.accept(
                        senderId,
                        new PeerMessage.DependencyForwarded(dot, requirement == null ? 0 : requirement.position));
            }
        }
    }

    /** Forgets the dots whose caps have been lifted. */
    public void removeCoveredDots() {
        requirements
                .keySet()
                .removeIf(dot -> node.state().coversDot(node.state().getSettleFrontier(), dot));
    }

    private @Nullable OwnMarker appendRequirement(Dot dot) {
        Replica replica = dot.isShardDot() ? null : node.state().findReplicaByLocator(dot.locator());
        StreamWriter writer = replica == null ? null : streams.findWriter(replica);
        if (replica == null
                || writer == null
                || !writer.isOpen()
                || !replica.holdsTarget(dot)
                || requirements.size() >= MAX_REQUIREMENTS
                || dot.position() > node.clock().getTimeMicros() + node.config().maxClockAheadMicros()) {
            return null;
        }
        var requirement =
                new OwnMarker(node.clock().assignPosition(Math.max(dot.position(), writer.getLastPosition())));
        requirements.put(dot, requirement);
        writer.appendEntry(new Entry.DependencyMarker(requirement.position, dot), committed -> {
            Set<Integer> requesterIds = Objects.requireNonNull(requirement.requesterIds);
            requirement.requesterIds = null;
            if (committed) {
                requesterIds.forEach(nodeId ->
                        sender.accept(nodeId, new PeerMessage.DependencyForwarded(dot, requirement.position)));
            } else {
                requirements.remove(dot);
            }
        });
        return requirement;
    }
}
