package io.causalkv.resp;

import io.causalkv.client.engine.Connection;
import io.causalkv.client.engine.ConnectionListener;
import io.causalkv.client.model.Address;
import io.causalkv.client.transport.NettyHost;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.server.NodeContext;
import io.causalkv.server.admission.RequestScheduler;
import io.netty.handler.ssl.SslContext;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Connects an engine to the other nodes with the node's certificate, and to its own node by method calls, which are
 * admitted and counted like the requests of any client.
 */
final class LocalHost extends NettyHost {
    private static final long MAX_BUFFERED_VALUE_BYTES = Runtime.getRuntime().maxMemory() / 16;

    /** A reply continues its command, which may process a large page. */
    private static final long MAX_DELIVERY_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    private final NodeContext node;
    private final Address localAddress;
    private final RequestScheduler scheduler;

    LocalHost(NodeContext node, Address localAddress) {
        super(node.getEventLoop(), null);
        this.node = node;
        this.localAddress = localAddress;
        scheduler = node.getAdmission().scheduler();
    }

    @Override
    public boolean isInsideNode() {
        return true;
    }

    @Override
    public Connection openConnection(Address address, ConnectionListener listener) {
        return address.equals(localAddress) ? new LocalConnection(listener) : super.openConnection(address, listener);
    }

    /** Only the native port forwards requests, so even the own node is reached through a socket. */
    @Override
    public Connection openGatewayConnection(Address address, ConnectionListener listener) {
        return super.openConnection(address, listener);
    }

    @Override
    protected @Nullable SslContext getSslContext() {
        return node.getSecurity().getNodeClientContext();
    }

    private static boolean isDataRequest(Request request) {
        return request instanceof Request.Get
                || request instanceof Request.Scan
                || request instanceof Request.ShardRead
                || request instanceof Request.Write
                || request instanceof Request.Transact;
    }

    /** Never calls the listener from inside the protocol, which a further request would then enter recursively. */
    private final class LocalConnection implements Connection, Consumer<Reply> {
        private final ConnectionListener listener;

        private final LocalReplyBuffer replies = new LocalReplyBuffer(MAX_BUFFERED_VALUE_BYTES);

        private final Runnable deliveryTask = this::deliverReplies;
        private @Nullable Request currentRequest;
        private @Nullable Reply immediateReply;

        LocalConnection(ConnectionListener listener) {
            this.listener = listener;
        }

        @Override
        public void sendRequest(Request request) {
            currentRequest = request;
            long nowNanos = scheduler.readTime();
            // All Redis connections share this source, so it has the node's limit and never counts as idle.
            String overloadCause = isDataRequest(request) ? scheduler.findOverloadCause(1, nowNanos) : null;
            if (overloadCause == null) {
                node.handleRequest(request, scheduler.startRequest(request, nowNanos, this));
            } else {
                immediateReply = new Reply.Failure(request.id(), ErrorCode.OVERLOADED, overloadCause);
            }
            currentRequest = null;
            Reply reply = immediateReply;
            if (reply != null) {
                immediateReply = null;
                listener.handleReply(reply);
            }
        }

        @Override
        public void accept(Reply reply) {
            scheduler.finishRequest();
            if (currentRequest != null && currentRequest.id() == reply.id()) {
                immediateReply = reply;
                return;
            }
            if (replies.isEmpty()) {
                node.getEventLoop().execute(deliveryTask);
            }
            replies.addReply(reply);
        }

        @Override
        public void close() {}

        private void deliverReplies() {
            long deadlineNanos = scheduler.refreshTime() + MAX_DELIVERY_NANOS;
            while (!replies.isEmpty()) {
                if (scheduler.refreshTime() > deadlineNanos) {
                    node.getEventLoop().execute(deliveryTask);
                    return;
                }
                listener.handleReply(replies.removeReply());
            }
        }
    }
}
