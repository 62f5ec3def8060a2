package io.causalkv.client.transport;

import io.causalkv.client.engine.Connection;
import io.causalkv.client.engine.ConnectionListener;
import io.causalkv.client.model.Address;
import io.causalkv.client.model.CausalKvException;
import io.causalkv.client.model.Failure;
import io.causalkv.client.tls.PasswordPolicy;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.core.wire.RequestCodec;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.ScheduledFuture;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** A connection to one node for administration and diagnosis, with no routing and no retry. Thread-safe. */
public final class NodeConnection implements AutoCloseable {
    private static final long HELLO_ID = 0;

    private final EventLoop loop;
    private final Address address;
    private final Duration timeout;
    private final Map<Long, CompletableFuture<Reply>> pendingReplies = new ConcurrentHashMap<>();
    private final AtomicInteger lastRequestId = new AtomicInteger();
    private final @Nullable SslContext sslContext;
    /** The requests to repeat at the host's next IP address; null once a node has answered. Confined to the loop. */
    private @Nullable List<Request> initialRequests = new ArrayList<>();

    private Connection connection;
    private volatile @Nullable Failure closeCause;

    /**
     * Starts to connect. The connection names no site, so WAN emulation does not apply to it.
     *
     * @param sslContext null for no TLS
     * @param user empty for no credentials
     * @param timeout the time limit of each request
     */
    public NodeConnection(
            EventLoop loop,
            Endpoint endpoint,
            @Nullable SslContext sslContext,
            String user,
            String password,
            Duration timeout) {
        PasswordPolicy.checkEncrypted(sslContext, user, password);
        this.loop = loop;
        address = endpoint.address();
        this.timeout = timeout;
        this.sslContext = sslContext;
        connection = new NettyConnection(loop, address, sslContext, new Listener(0));
        loop.execute(() -> writeRequest(new Request.Hello(
                HELLO_ID,
                RequestCodec.WIRE_VERSION,
                endpoint.clusterId(),
                "",
                user,
                password,
                endpoint.nodeId(),
                true)));
    }

    /** Starts to connect on a daemon thread that all such connections share. */
    public static NodeConnection openConnection(
            Endpoint endpoint, @Nullable SslContext sslContext, String user, String password, Duration timeout) {
        return new NodeConnection(SharedLoop.INSTANCE, endpoint, sslContext, user, password, timeout);
    }

    /**
     * Sends the request that {@code requestFactory} creates for an id, as in {@code sendRequest(Request.Ping::new,
     * Reply.NodeState.class)}. A refusal, timeout or disconnection fails the future with a {@link CausalKvException}.
     */
    @SuppressWarnings("FutureReturnValueIgnored") // The cleanup stage cannot fail.
    public <T extends Reply> CompletableFuture<T> sendRequest(
            LongFunction<Request> requestFactory, Class<T> replyType) {
        long id = lastRequestId.incrementAndGet();
        Request request = requestFactory.apply(id);
        var reply = new CompletableFuture<Reply>();
        pendingReplies.put(id, reply);
        loop.execute(() -> {
            Failure cause = closeCause;
            if (cause != null) {
                failRequest(id, cause);
                return;
            }
            ScheduledFuture<?> timer = loop.schedule(
                    () -> failRequest(
                            id,
                            new Failure(
                                    ErrorCode.TIMEOUT,
                                    String.format(
                                            Locale.ROOT,
                                            "no reply from %s within %d ms",
                                            address,
                                            timeout.toMillis()))),
                    TimeUnit.NANOSECONDS.convert(timeout),
                    TimeUnit.NANOSECONDS);
            reply.whenComplete((result, error) -> timer.cancel(false));
            writeRequest(request);
        });
        return reply.thenApply(replyType::cast);
    }

    /** Runs an administrative command and returns its result payload. */
    public CompletableFuture<byte[]> runAdminCommand(String command, byte[] payload) {
        return sendRequest(id -> new Request.Admin(id, command, payload), Reply.AdminResult.class)
                .thenApply(Reply.AdminResult::payload);
    }

    public CompletableFuture<Reply.NodeState> fetchState() {
        return sendRequest(Request.Ping::new, Reply.NodeState.class);
    }

    public CompletableFuture<ClusterMap> fetchMap() {
        return sendRequest(Request.FetchMap::new, Reply.CurrentMap.class).thenApply(Reply.CurrentMap::map);
    }

    public Address getAddress() {
        return address;
    }

    /** Returns whether the connection has ended. It never reconnects. */
    public boolean isClosed() {
        return closeCause != null;
    }

    @Override
    public void close() {
        loop.execute(() ->
                failConnection(new Failure(ErrorCode.CLOSED, "the connection to %s is closed".formatted(address))));
    }

    private void writeRequest(Request request) {
        if (initialRequests != null) {
            initialRequests.add(request);
        }
        connection.sendRequest(request);
    }

    private void failConnection(Failure cause) {
        if (closeCause == null) {
            closeCause = cause;
            connection.close();
            pendingReplies.keySet().forEach(id -> failRequest(id, cause));
        }
    }

    private void failRequest(long id, Failure cause) {
        CompletableFuture<Reply> pending = pendingReplies.remove(id);
        if (pending != null) {
            pending.completeExceptionally(new CausalKvException(cause));
        }
    }

    private final class Listener implements ConnectionListener {
        private final int addressIndex;
        private boolean hasNextAddress;

        Listener(int addressIndex) {
            this.addressIndex = addressIndex;
        }

        @Override
        public int selectAddress(int addressCount) {
            hasNextAddress = addressIndex + 1 < addressCount;
            return addressIndex % addressCount;
        }

        @Override
        public void handleReply(Reply reply) {
            initialRequests = null;
            if (reply instanceof Reply.Failure refusal) {
                var cause = new Failure(refusal.code(), refusal.message());
                if (reply.id() == HELLO_ID) {
                    failConnection(cause);
                } else {
                    failRequest(reply.id(), cause);
                }
                return;
            }
            CompletableFuture<Reply> pending = pendingReplies.remove(reply.id());
            if (pending != null) {
                pending.complete(reply);
            }
        }

        @Override
        public void handleClose(String reason, boolean wasEstablished) {
            if (!wasEstablished && hasNextAddress && initialRequests != null) {
                connection = new NettyConnection(loop, address, sslContext, new Listener(addressIndex + 1));
                initialRequests.forEach(connection::sendRequest);
            } else {
                failConnection(new Failure(ErrorCode.UNREACHABLE, address + ": " + reason));
            }
        }
    }

    private static final class SharedLoop {
        static final EventLoop INSTANCE =
                EventLoops.createGroup("causalkv-admin", 1).next();
    }
}
