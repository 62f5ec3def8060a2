package io.causalkv.client.engine;

import io.causalkv.client.model.Address;
import io.causalkv.client.model.Failure;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.map.Node;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import java.util.LinkedHashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The path from a bound site to one node: a connection that opens on first use, its health, and the operations that
 * wait for its concurrency limit.
 */
final class NodeLink {
    static final long HELLO_ID = 0;
    static final long PING_ID = 1;
    static final long FETCH_MAP_ID = 2;

    /** The silence at which a node gets no further request. */
    private static final long UNRESPONSIVE_MICROS = 500_000;

    /** The silence at which the connection is closed. */
    private static final long CONNECTION_TIMEOUT_MICROS = 2_000_000;

    /** The wait in the queue up to which its length is not limited, unless the node is congested. */
    private static final long BURST_WAIT_MICROS = 500_000;

    /** A full queue refuses operations, so any replica whose queue has room must be cheaper. */
    private static final long FULL_QUEUE_PENALTY_MICROS = 1_500_000;

    private static final long HANDSHAKE_MICROS = 30_000;
    private static final long IDLE_TIMEOUT_MICROS = 120_000_000;
    private static final long STATE_REFRESH_MICROS = 100_000;
    private static final long MIN_RECONNECT_MICROS = 20_000;
    private static final long MAX_RECONNECT_MICROS = 500_000;
    private static final long REFUSED_RECONNECT_MICROS = 5_000_000;

    final Binding binding;
    final Node node;
    private final Dispatcher dispatcher;
    private final SilenceDetector silence = new SilenceDetector();
    private final ConcurrencyLimit concurrency = new ConcurrencyLimit();
    private final QueueLimit queueLimit = new QueueLimit();
    private final LinkedHashSet<Operation> queue = new LinkedHashSet<>();

    private @Nullable Connection connection;
    private int connectionNumber;
    private boolean ready;
    private boolean bulkSocketUsed;
    private boolean available = true;
    private @Nullable Failure failure;
    private long reconnectMicros = Long.MIN_VALUE;
    private long reconnectDelayMicros = MIN_RECONNECT_MICROS;
    private boolean stateRequested;
    private long stateRequestMicros;
    private long lastSendMicros;
    private long mapRoundTripMicros;
    private long minPingMicros = Long.MAX_VALUE;
    private int inFlightCount;
    private boolean draining;

    NodeLink(Dispatcher dispatcher, Binding binding, Node node, long mapRoundTripMicros) {
        this.dispatcher = dispatcher;
        this.binding = binding;
        this.node = node;
        this.mapRoundTripMicros = mapRoundTripMicros;
    }

    void setMapRoundTrip(long micros) {
        mapRoundTripMicros = micros;
    }

    /** Returns whether the node has answered on the current connection. */
    boolean isReady() {
        return ready;
    }

    /** Returns false if the node's last report said that it is unavailable. */
    boolean isAvailable() {
        return available;
    }

    /** Returns false if the last connection failed, or the current one has been silent for long. */
    boolean isUsable() {
        return failure == null && silence.getSilenceMicros() < UNRESPONSIVE_MICROS;
    }

    long getSilenceMicros() {
        return silence.getSilenceMicros();
    }

    boolean isSilent() {
        return silence.getSilenceMicros() > 0;
    }

    /** Returns why the last connection ended, or null if none has or a later one is ready. */
    @Nullable
    Failure getFailure() {
        return failure;
    }

    /** Returns the round trip that the map states, or the measured one if that is longer. */
    long getRoundTripMicros() {
        return minPingMicros == Long.MAX_VALUE ? mapRoundTripMicros : Math.max(mapRoundTripMicros, minPingMicros);
    }

    /** Returns by how much a request sent now is likely to be late. */
    long getDelayMicros() {
        return Math.max(silence.getSilenceMicros(), concurrency.getStandingDelayMicros());
    }

    /** Returns the cost of using this node now. Measured round trips are left out, so that noise changes no route. */
    long computeCost(long nowMicros) {
        // The own site wins a tie, which sites with no stated round trip would otherwise all resolve to one node.
        long cost = mapRoundTripMicros
                + getDelayMicros()
                + (node.siteId() == binding.getSite().id() ? 0 : 1);
        if (queue.isEmpty()) {
            return cost;
        }
        // The wait of the head alone lags: a whole burst would join the queue that happens to be youngest.
        long drainMicros =
                queue.size() * 1_000_000L / Math.max(concurrency.getRepliesPerSecond(), 10L * concurrency.getLimit());
        return cost
                + Math.max(getQueueWaitMicros(nowMicros), drainMicros)
                + (isQueueFull(nowMicros) ? FULL_QUEUE_PENALTY_MICROS : 0);
    }

    boolean isCongested() {
        return concurrency.isCongested();
    }

    boolean isSaturated() {
        return inFlightCount >= concurrency.getLimit() || !queue.isEmpty();
    }

    /** Returns whether the queue is above its limit, other than in a short burst. */
    boolean isQueueFull(long nowMicros) {
        // The measured rate understates the capacity of a new or lightly used link.
        return queue.size() > concurrency.getLimit()
                && queue.size() * 1_000_000L > concurrency.getRepliesPerSecond() * queueLimit.getLimitMicros()
                && (concurrency.isCongested()
                        || queueLimit.isReduced()
                        || getQueueWaitMicros(nowMicros) > BURST_WAIT_MICROS);
    }

    /** Returns whether the queue has overflowed by much recently. */
    boolean isOverloaded() {
        return queueLimit.isReduced();
    }

    long getMaxQueueWaitMicros() {
        return queueLimit.scaleWait(dispatcher.config.timeoutMicros() / 2);
    }

    /** Records that an operation that this node could have served was refused for lack of room. */
    void recordQueueOverflow() {
        queueLimit.recordOverflow();
    }

    private long getQueueWaitMicros(long nowMicros) {
        return queue.isEmpty() ? 0 : nowMicros - queue.iterator().next().queuedMicros;
    }

    void enqueueOperation(Operation operation) {
        queue.add(operation);
    }

    void dequeueOperation(Operation operation) {
        queue.remove(operation);
    }

    /** Returns the time that a request sent now needs for the handshake. */
    long getHandshakeMicros() {
        return ready ? 0 : mapRoundTripMicros + HANDSHAKE_MICROS;
    }

    void sendAttempt(Attempt attempt, Request request, boolean bulk) {
        inFlightCount++;
        lastSendMicros = attempt.sentMicros;
        silence.expectReply(attempt.sentMicros + attempt.expectedMicros);
        if (connection == null) {
            openConnection(attempt.sentMicros);
        }
        if (connection == null) {
            return; // The Hello was refused within the call, which has failed the attempt.
        }
        if (bulk) {
            bulkSocketUsed = true;
            connection.sendBulkRequest(request);
        } else {
            connection.sendRequest(request);
        }
    }

    /** Connects or sends a ping, unless that was done recently. */
    void refreshState(long nowMicros) {
        if (connection == null) {
            if (nowMicros >= reconnectMicros && !binding.isClosed()) {
                openConnection(nowMicros);
            }
        } else if (nowMicros - stateRequestMicros >= STATE_REFRESH_MICROS) {
            sendPing(nowMicros);
        }
    }

    void handleTick(long nowMicros, long elapsedMicros) {
        if (connection == null) {
            return;
        }
        silence.handleTick(nowMicros, elapsedMicros);
        concurrency.handleTick(elapsedMicros, getRoundTripMicros());
        queueLimit.handleTick(elapsedMicros, concurrency.getRepliesPerSecond());
        if (silence.getSilenceMicros() >= CONNECTION_TIMEOUT_MICROS) {
            failConnection(
                    new Failure(
                            ErrorCode.UNREACHABLE, "no reply for %d ms".formatted(silence.getSilenceMicros() / 1000)),
                    true);
        } else if (stateRequested) {
            silence.expectReply(nowMicros + getHandshakeMicros() + getRoundTripMicros());
        } else if (isSilent()) {
            sendPing(nowMicros);
        } else if (inFlightCount == 0 && nowMicros - lastSendMicros > IDLE_TIMEOUT_MICROS) {
            closeConnection();
            available = true;
        }
    }

    void expireAttempt(Attempt attempt, long nowMicros) {
        removeAttempt(attempt);
        attempt.operation.handleAttemptFailure(attempt, ErrorCode.TIMEOUT, "no reply", true, nowMicros);
        drainQueue(nowMicros);
    }

    /** Closes the connection and hands its attempts and queued operations back for routing. */
    void failConnection(Failure cause, boolean mayHaveRun) {
        long nowMicros = dispatcher.host.getMonotonicMicros();
        closeConnection();
        failure = cause;
        reconnectMicros = nowMicros
                + dispatcher.applyJitter(cause.code().isRetryable() ? reconnectDelayMicros : REFUSED_RECONNECT_MICROS);
        reconnectDelayMicros = Math.min(2 * reconnectDelayMicros, MAX_RECONNECT_MICROS);
        List<Attempt> failed = inFlightCount == 0 ? List.of() : dispatcher.listAttempts(this);
        failed.forEach(this::removeAttempt);
        for (Attempt attempt : failed) {
            attempt.operation.handleAttemptFailure(
                    attempt, ErrorCode.UNREACHABLE, cause.message(), mayHaveRun, nowMicros);
        }
        for (Operation operation : List.copyOf(queue)) {
            operation.handleTimer(nowMicros);
        }
    }

    private void openConnection(long nowMicros) {
        connection = dispatcher.host.openConnection(Address.of(node), new Listener(connectionNumber));
        requestState(connection, dispatcher.createHello(binding.getSite().name()), nowMicros);
    }

    private void closeConnection() {
        connectionNumber++;
        ready = false;
        bulkSocketUsed = false;
        stateRequested = false;
        minPingMicros = Long.MAX_VALUE;
        silence.recordActivity();
        if (connection != null) {
            connection.close();
            connection = null;
        }
    }

    private void sendPing(long nowMicros) {
        if (connection != null && !stateRequested) {
            requestState(connection, new Request.Ping(PING_ID), nowMicros);
        }
    }

    private void requestState(Connection target, Request request, long nowMicros) {
        stateRequested = true;
        stateRequestMicros = nowMicros;
        lastSendMicros = nowMicros;
        silence.expectReply(nowMicros + getHandshakeMicros() + getRoundTripMicros());
        target.sendRequest(request);
    }

    private void handleAttemptReply(Attempt attempt, Reply reply, long nowMicros) {
        removeAttempt(attempt);
        if (reply instanceof Reply.Failure refusal) {
            if (refusal.code() == ErrorCode.OVERLOADED) {
                concurrency.recordShedRequest(inFlightCount);
            } else {
                refreshState(nowMicros);
            }
            attempt.operation.handleAttemptFailure(
                    attempt, refusal.code(), refusal.message(), refusal.code() == ErrorCode.WRITE_ABORTED, nowMicros);
        } else {
            concurrency.recordReply(nowMicros - attempt.sentMicros - attempt.expectedMicros, inFlightCount);
            attempt.operation.handleAttemptSuccess(attempt, reply);
        }
        drainQueue(nowMicros);
    }

    private void handleState(Reply.NodeState state, long nowMicros) {
        if (state.clusterId() != dispatcher.getMap().getClusterId()) {
            failConnection(
                    new Failure(
                            ErrorCode.FOREIGN_CLUSTER, "the node belongs to cluster %08x".formatted(state.clusterId())),
                    true);
            return;
        }
        boolean wasReady = ready;
        ready = true;
        available = state.available();
        failure = null;
        reconnectDelayMicros = MIN_RECONNECT_MICROS;
        stateRequested = false;
        dispatcher.view.recordTime(state, stateRequestMicros, nowMicros);
        dispatcher.view.recordLiveNodes(
                state, binding.isCurrent() && node.siteId() == binding.getSite().id(), nowMicros);
        if (wasReady) {
            minPingMicros = Math.min(minPingMicros, nowMicros - stateRequestMicros);
            concurrency.recordReply(nowMicros - stateRequestMicros - getRoundTripMicros(), inFlightCount);
        } else {
            sendPing(nowMicros); // Measures the round trip without the handshake.
        }
        if (connection != null && dispatcher.tryStartMapFetch(state.epoch(), nowMicros)) {
            connection.sendRequest(new Request.FetchMap(FETCH_MAP_ID));
        }
        if (connection != null) {
            dispatcher.tokenKeys.fetchIfDue(connection, nowMicros);
        }
    }

    private void removeAttempt(Attempt attempt) {
        dispatcher.removeAttempt(attempt);
        inFlightCount--;
    }

    private void drainQueue(long nowMicros) {
        if (queue.isEmpty() || draining) {
            return;
        }
        draining = true;
        try {
            while (!queue.isEmpty() && inFlightCount < concurrency.getLimit() && failure == null) {
                queue.iterator().next().sendAttempt(this, nowMicros);
            }
        } finally {
            draining = false;
        }
    }

    /** Ignores the events of a connection that has been replaced. */
    private final class Listener implements ConnectionListener {
        private final int number;

        Listener(int number) {
            this.number = number;
        }

        @Override
        public void handleReply(Reply reply) {
            if (number != connectionNumber) {
                return;
            }
            silence.recordActivity();
            long nowMicros = dispatcher.host.getMonotonicMicros();
            Attempt attempt = dispatcher.findAttempt(reply.id());
            if (attempt != null) {
                handleAttemptReply(attempt, reply, nowMicros);
            } else if (reply instanceof Reply.NodeState state) {
                // The Hello of a second socket is answered too.
                if (reply.id() == (ready ? PING_ID : HELLO_ID)) {
                    handleState(state, nowMicros);
                }
            } else if (reply.id() == TokenKeyFetcher.REQUEST_ID) {
                dispatcher.tokenKeys.handleReply(reply, nowMicros);
            } else if (reply instanceof Reply.CurrentMap current) {
                dispatcher.handleFetchedMap(current.map());
            } else if (reply instanceof Reply.Failure refusal && (reply.id() == HELLO_ID || reply.id() == PING_ID)) {
                // With two sockets, the node may have accepted the other one and run its requests.
                failConnection(new Failure(refusal.code(), refusal.message()), ready || bulkSocketUsed);
            }
        }

        @Override
        public void handleActivity() {
            if (number == connectionNumber) {
                silence.recordActivity();
            }
        }

        @Override
        public void handleClose(String reason, boolean wasEstablished) {
            if (number == connectionNumber) {
                failConnection(new Failure(ErrorCode.UNREACHABLE, reason), wasEstablished);
            }
        }
    }
}
