package io.causalkv.server.frontend;

import io.causalkv.core.Key;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.server.config.ServerLimits;
import io.causalkv.server.metrics.ServerMetrics;
import io.causalkv.server.metrics.ServerMetrics.Counter;
import io.causalkv.server.metrics.ServerMetrics.Timer;
import io.causalkv.server.net.ByteStream;
import io.causalkv.server.net.NodeLoop;
import io.causalkv.server.security.Principal;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Serves the connections that have requests in turn, for a bounded time in each iteration of the loop. Replication,
 * storage callbacks and ticks therefore keep their rate however many requests arrive.
 */
public final class ClientFrontend {
    private static final long ITERATION_BUDGET_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    /** One pause of the process must not count as overload, so the backlog has to outlast this many iterations. */
    private static final int OVERLOAD_ITERATION_COUNT = 16;
    /** Replaces the stall timeout while the buffers of all clients exceed their limit. */
    private static final long EVICTION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
    /** A prime, so that a periodic mix of requests is sampled evenly. */
    private static final int LATENCY_SAMPLE_INTERVAL = 31;

    private final NodeLoop loop;
    private final ServerLimits limits;
    private final ServerMetrics metrics;
    private final RequestHandler handler;
    private final Consumer<List<Key>> rowPrefetcher;
    private final Set<ClientConnection> connections = new LinkedHashSet<>();
    private final ArrayDeque<ClientConnection> readyConnections = new ArrayDeque<>();
    private int backlogIterationCount;
    private int requestsUntilSample;
    private int requestsInFlight;
    private long bufferedBytes;

    /** {@code rowPrefetcher} receives the keys of gets shortly before {@code handler} receives the requests. */
    public ClientFrontend(
            NodeLoop loop,
            ServerLimits limits,
            ServerMetrics metrics,
            RequestHandler handler,
            Consumer<List<Key>> rowPrefetcher) {
        this.loop = loop;
        this.limits = limits;
        this.metrics = metrics;
        this.handler = handler;
        this.rowPrefetcher = rowPrefetcher;
    }

    /** Returns the listener for the stream of an authenticated client. */
    public ByteStream.Listener acceptConnection(ByteStream stream, Principal principal) {
        var connection = new ClientConnection(this, loop, stream, principal, metrics);
        connections.add(connection);
        return connection;
    }

    /** Handles waiting requests until there are none or the iteration's budget is used. */
    public void serveRequests() {
        long deadlineNanos = loop.getNanos() + ITERATION_BUDGET_NANOS;
        while (!readyConnections.isEmpty() && loop.getNanos() < deadlineNanos) {
            readyConnections.remove().serveRequests();
            loop.refreshTime();
        }
        backlogIterationCount =
                readyConnections.isEmpty() ? 0 : Math.min(backlogIterationCount + 1, OVERLOAD_ITERATION_COUNT);
    }

    public boolean hasWaitingRequests() {
        return !readyConnections.isEmpty();
    }

    /** Closes the connections whose clients have stopped reading or left a frame unfinished. */
    public void closeStalledConnections() {
        long timeoutNanos = TimeUnit.MILLISECONDS.toNanos(limits.stallTimeoutMillis());
        for (ClientConnection connection : List.copyOf(connections)) {
            connection.closeIfStalled(
                    isMemoryExhausted() ? Math.min(EVICTION_TIMEOUT_NANOS, timeoutNanos) : timeoutNanos);
        }
    }

    public void exportGauges(Map<String, Long> target) {
        target.put("client_connections", (long) connections.size());
        target.put("client_requests_in_flight", (long) requestsInFlight);
        target.put("client_buffered_bytes", bufferedBytes);
    }

    /** Returns why a request that has waited since {@code arrivalNanos} must be refused, or null. */
    @Nullable
    String findOverloadCause(int connectionRequestsInFlight, long arrivalNanos) {
        if (requestsInFlight >= limits.maxRequestsInFlight()
                || 2 * connectionRequestsInFlight >= limits.maxRequestsInFlight()) {
            return "too many requests are in flight";
        }
        if (backlogIterationCount == OVERLOAD_ITERATION_COUNT
                && loop.getNanos() - arrivalNanos > TimeUnit.MILLISECONDS.toNanos(limits.maxQueueDelayMillis())) {
            return "the request waited too long for the event loop";
        }
        return null;
    }

    /** Executes {@code request}; {@code onReply} must call {@link #finishRequest}. */
    void startRequest(Request request, Principal principal, long arrivalNanos, Consumer<Reply> onReply) {
        requestsInFlight++;
        Counter counter = switch (request) {
            case Request.Get _ -> Counter.GET_REQUESTS;
            case Request.Write _ -> Counter.WRITE_REQUESTS;
            case Request.Scan _ -> Counter.SCAN_REQUESTS;
            default -> Counter.OTHER_REQUESTS;
        };
        metrics.addCount(counter, 1);
        if (counter == Counter.OTHER_REQUESTS || --requestsUntilSample > 0) {
            handler.handleRequest(request, principal, onReply);
            return;
        }
        requestsUntilSample = LATENCY_SAMPLE_INTERVAL;
        Timer timer = switch (counter) {
            case GET_REQUESTS -> Timer.GET_LATENCY;
            case SCAN_REQUESTS -> Timer.SCAN_LATENCY;
            default -> Timer.WRITE_LATENCY;
        };
        handler.handleRequest(request, principal, reply -> {
            onReply.accept(reply);
            metrics.recordDuration(timer, loop.refreshTime() - arrivalNanos);
        });
    }

    void prefetchRows(List<Key> keys) {
        rowPrefetcher.accept(keys);
    }

    void finishRequest() {
        requestsInFlight--;
    }

    void scheduleConnection(ClientConnection connection) {
        readyConnections.add(connection);
        loop.requestIteration();
    }

    void removeConnection(ClientConnection connection) {
        connections.remove(connection);
    }

    void addBufferedBytes(long byteCount) {
        bufferedBytes += byteCount;
    }

    boolean isMemoryExhausted() {
        return bufferedBytes > limits.clientBufferBytes();
    }
}
