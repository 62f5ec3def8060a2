package io.causalkv.server.peer;

import io.causalkv.client.model.Address;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.InvalidInputException;
import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.FeatureLevels;
import io.causalkv.core.map.Node;
import io.causalkv.protocol.host.Lane;
import io.causalkv.protocol.host.PeerNetwork;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.server.metrics.ServerMetrics.Counter;
import io.causalkv.server.net.ByteStream;
import io.netty.util.collection.IntObjectHashMap;
import java.net.InetSocketAddress;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** The connections of a node to and from its peers. Each carries one {@link Lane} in one direction. */
public final class PeerTransport implements PeerNetwork {
    /** Receives the messages of peers. */
    public interface Receiver {
        void handleMessage(int senderId, PeerMessage message);
    }

    private static final class Peer {
        final Map<Lane, OutboundLink> outbound = new EnumMap<>(Lane.class);
        final Map<Lane, InboundConnection> inbound = new EnumMap<>(Lane.class);

        @Nullable
        PeerHello lastHello;

        long startingUntilNanos = Long.MIN_VALUE;
    }

    private final PeerEnvironment environment;
    private final SafetyBounds bounds;
    private final Receiver receiver;
    private final long incarnation = ThreadLocalRandom.current().nextLong();
    private final IntObjectHashMap<Peer> peers = new IntObjectHashMap<>();
    private ClusterMap map;
    private Node self;

    public PeerTransport(
            PeerEnvironment environment, int nodeId, ClusterMap map, SafetyBounds bounds, Receiver receiver) {
        MessageCompressor.loadLibrary();
        this.bounds = bounds;
        this.environment = environment;
        this.receiver = receiver;
        this.map = map;
        self = map.getNode(nodeId);
    }

    @Override
    public void sendMessage(int nodeId, PeerMessage message) {
        submitMessage(nodeId, message, false);
    }

    @Override
    public void sendDeferrableMessage(int nodeId, PeerMessage message) {
        submitMessage(nodeId, message, true);
    }

    @Override
    public boolean isPeerStarting(int nodeId) {
        Peer peer = peers.get(nodeId);
        return peer != null && environment.loop().getNanos() < peer.startingUntilNanos;
    }

    @Override
    public boolean isReceivingMessage(int nodeId, Lane lane) {
        Peer peer = peers.get(nodeId);
        InboundConnection connection = peer == null ? null : peer.inbound.get(lane);
        return connection != null && connection.isReceivingMessage();
    }

    @Override
    public boolean hasSlowInboundMessage(int nodeId, Lane lane) {
        Peer peer = peers.get(nodeId);
        InboundConnection connection = peer == null ? null : peer.inbound.get(lane);
        return connection != null && connection.hasSlowMessage();
    }

    @Override
    public boolean hasSlowOutboundMessage(int nodeId, Lane lane) {
        Peer peer = peers.get(nodeId);
        OutboundLink link = peer == null ? null : peer.outbound.get(lane);
        return link != null && link.hasSlowMessage();
    }

    private void submitMessage(int nodeId, PeerMessage message, boolean deferrable) {
        OutboundLink link = findLink(nodeId, Lane.selectFor(message));
        boolean sent = link != null && link.sendMessage(message, deferrable);
        environment.metrics().addCount(sent ? Counter.PEER_SENT_MESSAGES : Counter.PEER_DROPPED_MESSAGES, 1);
    }

    /** Rejects a hello that is meant for another cluster or node, uses another node's id, or has other safety bounds. */
    public void checkHello(PeerHello hello) {
        if (hello.clusterId() != map.getClusterId()) {
            throw new InvalidInputException(
                    ErrorCode.FOREIGN_CLUSTER,
                    String.format(
                            Locale.ROOT, "this node is in cluster %d, not %d", map.getClusterId(), hello.clusterId()));
        }
        if (hello.receiverId() != self.id()) {
            throw new InvalidInputException(
                    ErrorCode.INVALID_REQUEST,
                    String.format(Locale.ROOT, "this is node %d, not %d", self.id(), hello.receiverId()));
        }
        Node sender = map.findNode(hello.senderId());
        if (sender != null
                && map.getProperties().isAbandoned(hello.epoch())
                && !(sender.host().equals(hello.host()) && sender.port() == hello.port())) {
            throw new InvalidInputException(
                    ErrorCode.INVALID_REQUEST,
                    "node id " + sender.id() + " belongs to " + Address.of(sender)
                            + "; a reset of the control plane abandoned the map of epoch " + hello.epoch());
        }
        if (!hello.bounds().equals(bounds)) {
            throw new InvalidInputException(
                    ErrorCode.INVALID_REQUEST,
                    String.format(
                            Locale.ROOT,
                            "node %d has %s, but node %d has %s; they must be equal",
                            self.id(),
                            bounds,
                            hello.senderId(),
                            hello.bounds()));
        }
    }

    /** Returns the listener for a stream whose first frame, which it must receive too, is {@code hello}. */
    public ByteStream.Listener acceptConnection(PeerHello hello, ByteStream stream) {
        return new InboundConnection(environment, this, hello, stream);
    }

    /** Follows the addresses of a newer map. */
    public void updateMap(ClusterMap newMap) {
        map = newMap;
        Node newSelf = map.findNode(self.id());
        self = newSelf == null ? self : newSelf;
        peers.forEach(this::closeOutdatedLinks);
    }

    public void handleTick() {
        for (Peer peer : peers.values()) {
            for (var links = peer.outbound.values().iterator(); links.hasNext(); ) {
                OutboundLink link = links.next();
                link.handleTick();
                if (link.isIdle()) {
                    link.close();
                    links.remove();
                }
            }
            peer.inbound.values().removeIf(InboundConnection::isClosed);
            peer.inbound.values().forEach(InboundConnection::handleTick);
        }
    }

    public int getNodeId() {
        return self.id();
    }

    /** Returns the nodes from which data has arrived within the silence timeout. */
    public NodeSet getHeardNodes() {
        var nodeIds = new BitSet();
        peers.forEach((nodeId, peer) ->
                nodeIds.set(nodeId, peer.inbound.values().stream().anyMatch(InboundConnection::hasRecentInput)));
        return NodeSet.copyOf(nodeIds);
    }

    public long getUnsentBytes() {
        return peers.values().stream()
                .flatMap(peer -> peer.outbound.values().stream())
                .mapToLong(OutboundLink::getUnsentBytes)
                .sum();
    }

    /** Closes the connections that {@code connection} supersedes: that of its lane, and all of an earlier start. */
    void registerConnection(InboundConnection connection) {
        PeerHello hello = connection.getHello();
        Peer peer = getPeer(hello.senderId());
        for (InboundConnection earlier : peer.inbound.values()) {
            if (earlier.getHello().lane() == hello.lane() || earlier.getHello().incarnation() != hello.incarnation()) {
                earlier.close();
            }
        }
        peer.inbound.put(hello.lane(), connection);
        if (peer.lastHello == null || peer.lastHello.incarnation() != hello.incarnation()) {
            markStarting(peer);
        }
        peer.lastHello = hello;
        closeOutdatedLinks(hello.senderId(), peer);
        peer.outbound.values().forEach(OutboundLink::cancelBackoff);
    }

    void deliverMessage(int senderId, PeerMessage message) {
        receiver.handleMessage(senderId, message);
    }

    private @Nullable OutboundLink findLink(int nodeId, Lane lane) {
        Peer peer = getPeer(nodeId);
        OutboundLink link = peer.outbound.get(lane);
        if (link == null) {
            InetSocketAddress address = findAddress(nodeId, peer);
            if (address != null) {
                link = new OutboundLink(
                        environment,
                        () -> createHello(nodeId, lane),
                        address,
                        () -> markStarting(peer),
                        () -> mayCompress(nodeId, lane));
                peer.outbound.put(lane, link);
            }
        }
        return link;
    }

    /** Only traffic between sites costs more than its compression. */
    private boolean mayCompress(int nodeId, Lane lane) {
        Node node = map.findNode(nodeId);
        return lane != Lane.FRONTIER && node != null && node.siteId() != self.siteId() && FeatureLevels.hasLevel5(map);
    }

    private void markStarting(Peer peer) {
        peer.startingUntilNanos = environment.loop().getNanos() + environment.silenceTimeoutNanos() * 3 / 2;
    }

    private Peer getPeer(int nodeId) {
        Peer peer = peers.get(nodeId);
        if (peer == null) {
            peer = new Peer();
            peers.put(nodeId, peer);
        }
        return peer;
    }

    /** Prefers the address that the peer announced if the map lacks the peer or is older than the peer's. */
    private @Nullable InetSocketAddress findAddress(int nodeId, Peer peer) {
        Node node = map.findNode(nodeId);
        PeerHello hello = peer.lastHello;
        if (hello != null && (node == null || hello.epoch() > map.getEpoch())) {
            return InetSocketAddress.createUnresolved(hello.host(), hello.port());
        }
        return node == null ? null : InetSocketAddress.createUnresolved(node.host(), node.port());
    }

    private void closeOutdatedLinks(int nodeId, Peer peer) {
        InetSocketAddress address = findAddress(nodeId, peer);
        if (peer.outbound.values().stream().anyMatch(link -> !link.getAddress().equals(address))) {
            peer.outbound.values().forEach(OutboundLink::close);
            peer.outbound.clear();
        }
    }

    private PeerHello createHello(int receiverId, Lane lane) {
        return new PeerHello(
                map.getClusterId(),
                self.id(),
                receiverId,
                incarnation,
                lane,
                map.getEpoch(),
                self.host(),
                self.port(),
                bounds);
    }
}
