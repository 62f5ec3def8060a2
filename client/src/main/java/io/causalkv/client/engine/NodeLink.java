package io.causalkv.client.engine;

import io.causalkv.client.model.Address;
import io.causalkv.client.model.Failure;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.map.Node;
import io.causalkv.core.map.Site;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The path from the client to one node: a connection that opens on first use, its health, and the operations that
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

    /** For this long after a reply, the connection counts as working whatever the live set says. */
    private static final long RECENT_REPLY_MICROS = 1_000_000;

    private static final long HANDSHAKE_MICROS = 30_000;
    private static final long IDLE_TIMEOUT_MICROS = 120_000_000;

    /** The idle timeout after a probe. A failure is forgotten with its link, since the node may have returned. */
    private static final long PROBE_IDLE_TIMEOUT_MICROS = 5_000_000;

    private static final long MIN_RECONNECT_MICROS = 20_000;
    private static final long MAX_RECONNECT_MICROS = 500_000;
    private static final long REFUSED_RECONNECT_MICROS = 5_000_000;

    /** A gateway keeps its route to the node only while it is used. */
    private static final long GATEWAY_PING_INTERVAL_MICROS = 1_000_000;

    /** Above any round trip, so that a replica with a direct link is tried first. */
    private static final long GATEWAY_PENALTY_MICROS = 1_000_000;

    private static final int RESERVE_FACTOR = 3;

    final int clientSiteId;
    final Node node;
    private final Dispatcher dispatcher;
    private final SilenceDetector silence = new SilenceDetector();
    private final ConcurrencyLimit concurrency = new ConcurrencyLimit();
    private final MedianDelay medianDelay = new MedianDelay();
    final LinkQueue queue = new LinkQueue(concurrency);

    private @Nullable Connection connection;
    private int connectionNumber;
    /** Selects among the IP addresses of the host. Each failed attempt increments it. */
    private int addressIndex;

    private boolean ready;
    private long lastReplyMicros = Long.MIN_VALUE / 2;
    private boolean bulkSocketUsed;
    private boolean available = true;
    private @Nullable Failure failure;
    private boolean timedOut;
    /** The time since which every direct connect has failed while the cluster has reported the node as live. */
    private long connectFailureStartMicros = Long.MAX_VALUE;
    /** Whether a gateway has been tried since the node last answered a hello or a ping. */
    private boolean gatewayTried;
    /** Whether the last connection that failed had a gateway. A direct one follows it at once. */
    private boolean gatewayFailed;

    private long reconnectMicros = Long.MIN_VALUE;
    private long reconnectDelayMicros = MIN_RECONNECT_MICROS;
    private boolean stateRequested;
    private long stateRequestMicros;
    private long idleDeadlineMicros = Long.MIN_VALUE;
    private long returnDeadlineMicros = Long.MIN_VALUE;
    private long mapRoundTripMicros;
    private long minPingMicros = Long.MAX_VALUE;
    private int inFlightCount;
    private boolean draining;
    private boolean closed;

    NodeLink(Dispatcher dispatcher, int clientSiteId, Node node) {
        this.dispatcher = dispatcher;
        this.clientSiteId = clientSiteId;
        this.node = node;
        updateRoundTrip();
        recordProbeUse(dispatcher.host.getMonotonicMicros());
    }

    void updateRoundTrip() {
        mapRoundTripMicros = getClientSite().roundTripMicros().get(node.siteId());
    }

    void recordProbeUse(long nowMicros) {
        idleDeadlineMicros = Math.max(idleDeadlineMicros, nowMicros + PROBE_IDLE_TIMEOUT_MICROS);
    }

    boolean hasAttempts() {
        return inFlightCount > 0;
    }

    boolean isIdle(long nowMicros) {
        return nowMicros > idleDeadlineMicros && inFlightCount == 0 && queue.isEmpty();
    }

    long getStateAgeMicros(long nowMicros) {
        return nowMicros - stateRequestMicros;
    }

    /** Returns whether a recent or current attempt to connect has shown that the node is down. */
    boolean isConfirmedDown(long nowMicros) {
        return !isUsable()
                && !isReturning(nowMicros)
                && (isSilent() || nowMicros - MAX_RECONNECT_MICROS < reconnectMicros);
    }

    /** Returns whether the last connection ended in a timeout, or connects have failed for as long, and no later one has been answered. */
    boolean hasTimedOut() {
        return failure != null && timedOut;
    }

    /**
     * Returns whether the node may have started too recently to reach its peers, so that its refusals prove no outage.
     * It has just answered RECOVERING, answered again after a failure, or been unavailable on first contact.
     */
    boolean isReturning(long nowMicros) {
        return nowMicros < returnDeadlineMicros;
    }

    boolean usesGateway() {
        return connection instanceof GatewayConnection;
    }

    /** Replaces a connection that {@link #hasTimedOut} by one through {@code gateway}. Operations wait only for the first try. */
    void connectThroughGateway(Node gateway, long nowMicros) {
        if (usesGateway() || gatewayFailed) {
            return;
        }
        closeConnection();
        timedOut = gatewayTried;
        gatewayTried = true;
        Request.Hello hello = createHello();
        connection = new GatewayConnection(dispatcher.host, gateway, node, hello, new Listener(connectionNumber));
        requestState(connection, hello.markForwarded(), nowMicros);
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

    /** Returns whether the node may be down or the connection half-open, although no request has shown it. */
    boolean mayHaveFailedUnnoticed(long nowMicros) {
        return nowMicros - lastReplyMicros > RECENT_REPLY_MICROS
                && (dispatcher.view.isStale(nowMicros)
                        || (ready
                                && (!dispatcher.view.isLive(node.id())
                                        || dispatcher.view.mayHaveRestartedSince(node.id(), lastReplyMicros))));
    }

    long getSilenceMicros() {
        return silence.getSilenceMicros();
    }

    long getLastReplyMicros() {
        return lastReplyMicros;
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
        return Math.max(
                silence.getSilenceMicros(),
                Math.max(medianDelay.getExcessMicros(), concurrency.getStandingDelayMicros()));
    }

    /** Returns the cost of using this node now. A measured round trip counts only if the map states none, so that noise changes no route. */
    long computeCost(Site boundSite, long nowMicros) {
        long statedMicros = boundSite.id() == clientSiteId
                ? mapRoundTripMicros
                : boundSite.roundTripMicros().get(node.siteId());
        boolean isUnstated = statedMicros == 0
                && node.siteId() != boundSite.id()
                && getRoundTripMicros() > MedianDelay.TOLERANCE_MICROS;
        // The own site wins a tie, which sites with no stated round trip would otherwise all resolve to one node.
        return (isUnstated ? getRoundTripMicros() : statedMicros)
                + getDelayMicros()
                + (node.siteId() == boundSite.id() ? 0 : 1)
                + (usesGateway() ? GATEWAY_PENALTY_MICROS : 0)
                + queue.computeCost(nowMicros);
    }

    boolean isCongested() {
        return concurrency.isCongested();
    }

    /**
     * Returns whether an overload of the node will probably end within seconds, so that operations wait instead of failing. That
     * holds after any node's return, unless the queue has been overflowing for seconds. See journal/heal.md.
     */
    boolean isOverloadTransient(long nowMicros) {
        return dispatcher.view.isWarmingUp(nowMicros) && !queue.hasLastingOverload();
    }

    boolean isSaturated() {
        return inFlightCount >= concurrency.getLimit() || !queue.isEmpty();
    }

    /** Returns whether a request may exceed the concurrency limit. The queue then waits until those requests have ended. */
    boolean hasReserveCapacity() {
        return inFlightCount < RESERVE_FACTOR * concurrency.getLimit();
    }

    /** Returns the time that a request sent now needs for the handshake. */
    long getHandshakeMicros() {
        return ready ? 0 : mapRoundTripMicros + HANDSHAKE_MICROS;
    }

    void sendAttempt(Attempt attempt, Request request, boolean bulk) {
        inFlightCount++;
        idleDeadlineMicros = attempt.sentMicros + IDLE_TIMEOUT_MICROS;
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
        recordProbeUse(nowMicros);
        if (connection == null) {
            if (nowMicros >= reconnectMicros && !closed && dispatcher.getTerminalFailure() == null) {
                openConnection(nowMicros);
            }
        } else if (getStateAgeMicros(nowMicros) >= PingSchedule.MIN_INTERVAL_MICROS) {
            sendPing(nowMicros);
        }
    }

    /** Sends a ping, however recent the last one is, unless that was sent at {@code timeMicros} or later. */
    void requestStateSince(long timeMicros, long nowMicros) {
        if (stateRequestMicros < timeMicros) {
            sendPing(nowMicros);
        }
    }

    void handleTick(long nowMicros, long elapsedMicros) {
        if (connection == null) {
            return;
        }
        if (connection instanceof GatewayConnection gateway
                && gateway.probeDirectLink(nowMicros)
                && inFlightCount == 0) {
            closeConnection();
            timedOut = false;
            openConnection(nowMicros);
        }
        silence.handleTick(nowMicros, elapsedMicros);
        concurrency.handleTick(elapsedMicros, getRoundTripMicros());
        medianDelay.handleTick(elapsedMicros);
        queue.handleTick(elapsedMicros);
        if (silence.getSilenceMicros() >= CONNECTION_TIMEOUT_MICROS) {
            failConnection(
                    new Failure(
                            ErrorCode.UNREACHABLE,
                            String.format(Locale.ROOT, "no reply for %d ms", silence.getSilenceMicros() / 1000)),
                    true);
        } else if (stateRequested) {
            silence.expectReply(nowMicros + getHandshakeMicros() + getRoundTripMicros());
        } else if (isSilent() || (usesGateway() && getStateAgeMicros(nowMicros) >= GATEWAY_PING_INTERVAL_MICROS)) {
            sendPing(nowMicros);
        }
        if (isSilent() && dispatcher.view.isLive(node.id())) {
            dispatcher.pings.requestPing();
        }
    }

    /** Frees the request of {@code attempt}, which is no longer awaited, if it still waits for the socket. */
    void withdrawAttempt(Attempt attempt) {
        if (connection != null && connection.tryWithdrawRequest(attempt.id)) {
            dispatcher.expireAtNextTick(attempt);
        }
    }

    void expireAttempt(Attempt attempt, long nowMicros) {
        withdrawAttempt(attempt);
        removeAttempt(attempt);
        attempt.operation.handleAttemptFailure(attempt, ErrorCode.TIMEOUT, "no reply", true, nowMicros);
        drainQueue(nowMicros);
    }

    void closeLink(Failure cause) {
        closed = true;
        failConnection(cause, true);
    }

    /** Closes the connection and hands its attempts and queued operations back for routing. */
    private void failConnection(Failure cause, boolean mayHaveRun) {
        long nowMicros = dispatcher.host.getMonotonicMicros();
        gatewayFailed = usesGateway();
        timedOut = gatewayFailed
                || silence.getSilenceMicros() >= CONNECTION_TIMEOUT_MICROS
                || connectFailureStartMicros <= nowMicros - CONNECTION_TIMEOUT_MICROS;
        closeConnection();
        failure = cause;
        if (cause.code() == ErrorCode.RECOVERING) {
            markReturning(nowMicros);
        }
        idleDeadlineMicros = nowMicros + PROBE_IDLE_TIMEOUT_MICROS;
        if (!gatewayFailed) {
            reconnectMicros = nowMicros
                    + dispatcher.applyJitter(
                            cause.code().isRetryable() ? reconnectDelayMicros : REFUSED_RECONNECT_MICROS);
            reconnectDelayMicros = Math.min(2 * reconnectDelayMicros, MAX_RECONNECT_MICROS);
        }
        List<Attempt> failed = inFlightCount == 0 ? List.of() : dispatcher.listAttempts(this);
        failed.forEach(this::removeAttempt);
        for (Attempt attempt : failed) {
            attempt.operation.handleAttemptFailure(
                    attempt, ErrorCode.UNREACHABLE, cause.message(), mayHaveRun, nowMicros);
        }
        for (Operation operation : queue.copyOperations()) {
            operation.handleTimer(nowMicros);
        }
    }

    private Site getClientSite() {
        return dispatcher.getMap().getSites().get(clientSiteId);
    }

    private void openConnection(long nowMicros) {
        connection = dispatcher.host.openConnection(Address.of(node), new Listener(connectionNumber));
        requestState(connection, createHello(), nowMicros);
    }

    private Request.Hello createHello() {
        return dispatcher.createHello(getClientSite().name(), node.id());
    }

    private void closeConnection() {
        addressIndex += connection != null && !ready ? 1 : 0;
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
            if (refusal.code() == ErrorCode.RECOVERING) {
                medianDelay.recordDelay(UNRESPONSIVE_MICROS);
                markReturning(nowMicros);
            }
            attempt.lastResort |= refusal.refusesLastResort();
            attempt.lastingRefusal = OutagePolicy.isLasting(refusal);
            attempt.operation.handleAttemptFailure(
                    attempt,
                    StaleStatePolicy.interpretRefusal(attempt.operation, refusal.code(), nowMicros),
                    refusal.message(),
                    refusal.code() == ErrorCode.WRITE_ABORTED,
                    nowMicros);
        } else {
            long delayMicros = nowMicros - attempt.sentMicros - attempt.expectedMicros;
            concurrency.recordReply(delayMicros, inFlightCount);
            medianDelay.recordDelay(delayMicros);
            attempt.operation.handleAttemptSuccess(attempt, reply);
        }
        drainQueue(nowMicros);
    }

    private void handleState(Reply.NodeState state, long nowMicros) {
        if (state.clusterId() != dispatcher.getMap().getClusterId()) {
            failConnection(
                    new Failure(
                            ErrorCode.FOREIGN_CLUSTER,
                            String.format(Locale.ROOT, "the node belongs to cluster %08x", state.clusterId())),
                    true);
            return;
        }
        if (state.nodeId() != node.id()) {
            failConnection(new Failure(ErrorCode.UNREACHABLE, "node " + state.nodeId() + " has its address"), true);
            return;
        }
        if (state.siteIndependent()) {
            dispatcher.links.enableSharing();
        }
        if (!ready && (!state.available() || dispatcher.view.hasJustReturned(node.id(), nowMicros))) {
            concurrency.resetToMinimum();
        }
        if (failure != null || (!ready && !state.available())) {
            markReturning(nowMicros);
        }
        boolean wasReady = ready;
        ready = true;
        available = state.available();
        failure = null;
        gatewayTried = false;
        reconnectDelayMicros = MIN_RECONNECT_MICROS;
        stateRequested = false;
        dispatcher.view.recordTime(state, stateRequestMicros, nowMicros);
        if (dispatcher.isAtBoundSite(this)) {
            dispatcher.view.recordTimeProof(state, stateRequestMicros);
        }
        dispatcher.view.recordEpoch(state, stateRequestMicros);
        dispatcher.view.recordLiveNodes(state, dispatcher.isAtBoundSite(this), nowMicros);
        if (wasReady) {
            minPingMicros = Math.min(minPingMicros, nowMicros - stateRequestMicros);
            concurrency.recordReply(nowMicros - stateRequestMicros - getRoundTripMicros(), inFlightCount);
        } else {
            sendPing(nowMicros); // Measures the round trip without the handshake.
        }
        if (connection != null && dispatcher.tryStartMapFetch(state.epoch(), nowMicros)) {
            connection.sendRequest(dispatcher.createMapRequest());
        }
        if (connection != null) {
            dispatcher.tokenKeys.fetchIfDue(connection, nowMicros);
        }
    }

    private void markReturning(long nowMicros) {
        returnDeadlineMicros = nowMicros + ClusterView.RETURN_MICROS;
        dispatcher.view.recordReturn(nowMicros);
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
                queue.getFirst().sendAttempt(this, nowMicros);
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
            lastReplyMicros = nowMicros;
            if (!usesGateway()) {
                connectFailureStartMicros = Long.MAX_VALUE;
            }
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
            } else if (reply instanceof Reply.MapChunks chunks) {
                dispatcher.handleMapChunks(chunks);
            } else if (reply instanceof Reply.CurrentMap current) {
                dispatcher.handleFetchedMap(current.map());
            } else if (reply instanceof Reply.Failure refusal && (reply.id() == HELLO_ID || reply.id() == PING_ID)) {
                // With two sockets, the node may have accepted the other one and run its requests.
                failConnection(new Failure(refusal.code(), refusal.message()), ready || bulkSocketUsed);
            }
        }

        @Override
        public int selectAddress(int addressCount) {
            return Math.floorMod(addressIndex, addressCount);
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
                if (!usesGateway()) {
                    connectFailureStartMicros =
                            !wasEstablished && dispatcher.view.hasLiveNodes() && dispatcher.view.isLive(node.id())
                                    ? Math.min(connectFailureStartMicros, dispatcher.host.getMonotonicMicros())
                                    : Long.MAX_VALUE;
                }
                failConnection(new Failure(ErrorCode.UNREACHABLE, reason), wasEstablished);
            }
        }
    }
}
