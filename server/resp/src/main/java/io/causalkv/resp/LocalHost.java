package io.causalkv.resp;

import io.causalkv.client.engine.Connection;
import io.causalkv.client.engine.ConnectionListener;
import io.causalkv.client.model.Address;
import io.causalkv.client.transport.NettyHost;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.server.NodeContext;
import io.netty.handler.ssl.SslContext;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Connects an engine to its own node by method calls, and to the other nodes with the node's certificate. */
final class LocalHost extends NettyHost {
    private final NodeContext node;
    private final Address localAddress;

    LocalHost(NodeContext node, Address localAddress) {
        super(node.getEventLoop(), null);
        this.node = node;
        this.localAddress = localAddress;
    }

    @Override
    public Connection openConnection(Address address, ConnectionListener listener) {
        return address.equals(localAddress) ? new LocalConnection(listener) : super.openConnection(address, listener);
    }

    @Override
    protected @Nullable SslContext getSslContext() {
        return node.getSecurity().getNodeClientContext();
    }

    /** Never calls the listener from inside the protocol, which a further request would then enter recursively. */
    private final class LocalConnection implements Connection, Consumer<Reply> {
        private final ConnectionListener listener;

        /** At most one reply for each request in flight. */
        private final ArrayDeque<Reply> replies = new ArrayDeque<>();

        private final Runnable deliveryTask = this::deliverReplies;
        private @Nullable Request currentRequest;
        private @Nullable Reply immediateReply;

        LocalConnection(ConnectionListener listener) {
            this.listener = listener;
        }

        @Override
        public void sendRequest(Request request) {
            currentRequest = request;
            node.handleRequest(request, this);
            currentRequest = null;
            Reply reply = immediateReply;
            if (reply != null) {
                immediateReply = null;
                listener.handleReply(reply);
            }
        }

        @Override
        public void accept(Reply reply) {
            if (currentRequest != null && currentRequest.id() == reply.id()) {
                immediateReply = reply;
                return;
            }
            if (replies.isEmpty()) {
                node.getEventLoop().execute(deliveryTask);
            }
            replies.add(reply);
        }

        @Override
        public void close() {}

        private void deliverReplies() {
            while (!replies.isEmpty()) {
                listener.handleReply(replies.remove());
            }
        }
    }
}
