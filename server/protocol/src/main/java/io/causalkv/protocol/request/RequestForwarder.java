package io.causalkv.protocol.request;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.FeatureLevels;
import io.causalkv.core.map.Node;
import io.causalkv.core.map.Shard;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.node.LocalNode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes this node the <em>gateway</em> of a client whose link to another node has failed: it passes on the client's requests as peer
 * messages, which have relays. Only a ping is sent more than once. See journal/request-forwarding.md.
 */
public final class RequestForwarder {
    private static final int MAX_PENDING_COUNT = 1024;

    /** Pings have a reserve, because a client closes a connection whose ping is refused, and fails all its requests in flight. */
    private static final int MAX_PENDING_COUNT_FOR_PINGS = 2 * MAX_PENDING_COUNT;

    /** Exceeds the commit of a slow log, and the cycle of a transaction. */
    private static final int REPLY_TIMEOUT_COUNT = 6;

    private static final int PING_INTERVAL_TICKS = 5;

    /** Has none of the request's values, which may be large. */
    private record Forward(
            int targetId,
            long requestId,
            boolean isPing,
            boolean isWrite,
            Consumer<Reply> onReply,
            long sentAtMicros) {}

    private final LocalNode node;
    private final BiConsumer<Request, Consumer<Reply>> localHandler;
    private final Map<Long, Forward> forwardsById = new LinkedHashMap<>();
    /** Starts at a random number, so that no reply to an earlier process matches. */
    private long lastForwardId;

    private long tickCount;

    public RequestForwarder(LocalNode node, BiConsumer<Request, Consumer<Reply>> localHandler) {
        this.node = node;
        this.localHandler = localHandler;
        lastForwardId = node.router().getIncarnation();
    }

    /** Takes any request but {@link Request.Admin}, which the host must have authorized. {@code onReply} runs exactly once. */
    public void forwardRequest(int targetId, Request request, Consumer<Reply> onReply) {
        if (targetId == node.id() || request instanceof Request.FetchMap) {
            localHandler.accept(request, onReply);
            return;
        }
        Refusal refusal = checkRequest(targetId, request);
        if (refusal != null) {
            onReply.accept(refusal.toReply(request));
            return;
        }
        boolean isPing = !(request instanceof Request.WithContext);
        boolean isWrite = request instanceof Request.Write || request instanceof Request.Transact;
        forwardsById.put(
                ++lastForwardId,
                new Forward(targetId, request.id(), isPing, isWrite, onReply, node.getMonotonicMicros()));
        // A hello has the client's password, and the same reply as a ping.
        node.sendMessage(
                targetId,
                new PeerMessage.ForwardedRequest(lastForwardId, isPing ? new Request.Ping(request.id()) : request));
    }

    public void handleMessage(int senderId, PeerMessage.ForwardingMessage message) {
        switch (message) {
            case PeerMessage.ForwardedRequest(long forwardId, Request request) ->
                localHandler.accept(
                        request, reply -> node.sendMessage(senderId, new PeerMessage.ForwardedReply(forwardId, reply)));
            case PeerMessage.ForwardedReply(long forwardId, Reply reply) -> {
                Forward forward = forwardsById.remove(forwardId);
                if (forward != null) {
                    forward.onReply.accept(reply);
                }
            }
        }
    }

    /** Fails overdue requests, and repeats pings, because the messages before the search for a relay has ended are lost. */
    public void handleTick() {
        if (++tickCount % PING_INTERVAL_TICKS != 0 || forwardsById.isEmpty()) {
            return;
        }
        long overdueMicros = node.getMonotonicMicros() - REPLY_TIMEOUT_COUNT * node.getTimeoutMicros();
        var overdue = new ArrayList<Forward>();
        forwardsById.values().removeIf(forward -> forward.sentAtMicros < overdueMicros && overdue.add(forward));
        forwardsById.forEach((forwardId, forward) -> {
            if (forward.isPing && node.getMap().findNode(forward.targetId) != null) {
                node.sendMessage(
                        forward.targetId,
                        new PeerMessage.ForwardedRequest(forwardId, new Request.Ping(forward.requestId)));
            }
        });
        // Only WRITE_ABORTED tells the client that the request may have taken effect.
        overdue.forEach(forward -> forward.onReply.accept(new Reply.Failure(
                forward.requestId,
                forward.isWrite ? ErrorCode.WRITE_ABORTED : ErrorCode.UNREACHABLE,
                "node " + forward.targetId + " has not answered a request that node " + node.id() + " forwarded")));
    }

    private @Nullable Refusal checkRequest(int targetId, Request request) {
        ClusterMap map = node.getMap();
        Node self = map.findNode(node.id());
        if (!FeatureLevels.hasLevel5(map) || self == null || map.findNode(targetId) == null) {
            return Refusal.of(
                    ErrorCode.UNREACHABLE,
                    "node " + node.id() + " cannot forward to node " + targetId + " under map epoch " + map.getEpoch());
        }
        if (!keepsResidency(map, request, self.siteId())) {
            return Refusal.of(
                    ErrorCode.UNREACHABLE,
                    "node " + node.id() + " forwards no request for a keyspace that excludes its region");
        }
        int maxCount = request instanceof Request.WithContext ? MAX_PENDING_COUNT : MAX_PENDING_COUNT_FOR_PINGS;
        return forwardsById.size() < maxCount
                ? null
                : Refusal.of(
                        ErrorCode.OVERLOADED,
                        maxCount + " requests that node " + node.id() + " forwarded await their replies");
    }

    /** A relay keeps the regions only of the keyspaces that both ends may hold. */
    private static boolean keepsResidency(ClusterMap map, Request request, int siteId) {
        return switch (request) {
            case Request.Get get -> map.allowsCopyAt(get.key(), siteId);
            case Request.Write write -> map.allowsCopyAt(write.key(), siteId);
            case Request.Scan scan -> map.allowsCopyAt(scan.range().start(), siteId);
            case Request.Transact transact -> map.allowsCopyAt(transact.key(), siteId);
            case Request.ShardRead read ->
                read.key().getKeyspace().isEmpty()
                        ? allowsWholeShardAt(map, read.key(), siteId)
                        : map.allowsCopyAt(read.key(), siteId);
            case Request.Compact _, Request.Hello _, Request.Ping _, Request.FetchMap _, Request.Admin _ -> true;
        };
    }

    private static boolean allowsWholeShardAt(ClusterMap map, Key routingKey, int siteId) {
        Shard shard = map.findShard(routingKey.getLocator());
        String region = map.getSites().get(siteId).region();
        return shard != null
                && map.getKeyspaces().stream()
                        .filter(keyspace -> !keyspace.regions().isEmpty()
                                && !keyspace.regions().contains(region))
                        .flatMap(keyspace ->
                                map.getRings().stream().filter(ring -> ring.keyspaceTag() == keyspace.getTag()))
                        .flatMap(ring -> ring.slices().stream())
                        .noneMatch(slice -> slice.shardId() == shard.id());
    }
}
