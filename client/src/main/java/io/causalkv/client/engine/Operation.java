package io.causalkv.client.engine;

import io.causalkv.client.model.Failure;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Node;
import io.causalkv.core.map.Shard;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The routing and retries of one request to one shard.
 *
 * <p>A <em>pass</em> tries each usable replica once, cheapest first, and moves on after a refusal or, as a hedge, after
 * an overdue reply. Passes are separated by an exponential backoff with jitter. Hedges and later passes draw on
 * budgets, so that they cannot multiply the load of an overloaded cluster.
 */
abstract class Operation {
    /** Above the cost of any queue: a node that is catching up would only spend time on refusing the request. */
    private static final long NOT_LIVE_PENALTY_MICROS = 3_600_000_000L;

    private static final long MIN_HEDGE_MARGIN_MICROS = 20_000;
    private static final long RECHECK_MICROS = 50_000;
    private static final long MIN_BACKOFF_MICROS = 20_000;
    private static final long MAX_BACKOFF_MICROS = 320_000;

    /** How long an operation with too few replicas up waits for one that may be restarting. */
    private static final long REPLICA_RETURN_WAIT_MICROS = 2_000_000;

    private static final int INACTIVE = -1;

    final Dispatcher dispatcher;
    final Key key;

    private int slot = INACTIVE;
    private long deadlineMicros;
    private @Nullable Binding binding;
    private @Nullable Shard shard;
    private @Nullable Attempt latestAttempt;

    /** The replicas tried in this pass, by index in the shard's members. */
    private int triedMask;

    private boolean budgetRequired;
    private boolean replicaBehind;
    private boolean lastResort;
    private boolean refusedPermanently;
    private long backoffMicros = MIN_BACKOFF_MICROS;
    private @Nullable NodeLink queueLink;
    private long queuedMicros;
    private @Nullable Failure lastFailure;

    Operation(Dispatcher dispatcher, Key key) {
        this.dispatcher = dispatcher;
        this.key = key;
    }

    /** Returns the request of a new attempt. {@link #hasAttemptInFlight} does not count that attempt yet. */
    abstract Request createRequest(long id, boolean lastResort, long nowMicros);

    abstract void completeOperation(Reply reply);

    abstract void reportFailure(ErrorCode code, String message);

    boolean isWrite() {
        return false;
    }

    /** Returns the expected latency at {@code origin} beyond the round trip to it. */
    long getServiceMicros(Shard target, Node origin) {
        return 0;
    }

    /** Called for each failed attempt; {@code mayHaveRun} is false if it certainly had no effect. */
    void recordAttemptFailure(ErrorCode code, boolean mayHaveRun) {}

    final boolean hasAttemptInFlight() {
        return latestAttempt != null;
    }

    final long getQueuedMicros() {
        return queuedMicros;
    }

    final void startOperation() {
        long nowMicros = dispatcher.host.getMonotonicMicros();
        startOperation(nowMicros, nowMicros + dispatcher.config.timeoutMicros());
    }

    final void startOperation(long nowMicros, long deadline) {
        Failure terminal = dispatcher.getTerminalFailure();
        if (terminal != null) {
            reportFailure(terminal.code(), terminal.message());
        } else if (dispatcher.operations.getSize() >= dispatcher.config.maxOperations()) {
            reportFailure(ErrorCode.OVERLOADED, "the client has its maximum number of operations in progress");
        } else {
            deadlineMicros = deadline;
            slot = dispatcher.operations.addElement(this, deadline);
            dispatcher.retryBudget.recordOperation();
            dispatcher.hedgeBudget.recordOperation();
            routeAttempt(nowMicros);
        }
    }

    final void handleTimer(long nowMicros) {
        if (slot == INACTIVE) {
            return;
        }
        if (queueLink != null) {
            if (nowMicros >= deadlineMicros || nowMicros - queuedMicros > queueLink.getMaxQueueWaitMicros()) {
                failOverloaded(queueLink);
            } else {
                routeAttempt(nowMicros);
            }
        } else if (nowMicros >= deadlineMicros) {
            failWithLastCause();
        } else if (latestAttempt != null) {
            NodeLink link = latestAttempt.link;
            // A node that has stopped answering does no work, so replacing its attempt adds no load.
            if (link.isSilent() || dispatcher.hedgeBudget.tryAcquire()) {
                routeAttempt(nowMicros);
            } else {
                setTimer(nowMicros + RECHECK_MICROS);
            }
            link.refreshState(nowMicros);
        } else if (!budgetRequired || dispatcher.retryBudget.tryAcquire()) {
            budgetRequired = false;
            routeAttempt(nowMicros);
        } else if (lastFailure != null
                && lastFailure.code() == ErrorCode.OVERLOADED
                && getAgeMicros(nowMicros) > dispatcher.config.timeoutMicros() / 2) {
            failWithLastCause();
        } else {
            startBackoff(nowMicros);
        }
    }

    /** Ends a backoff early, since its cause was probably the site that has been left. */
    final void handleRebind(long nowMicros) {
        if (latestAttempt == null) {
            budgetRequired = false;
            backoffMicros = MIN_BACKOFF_MICROS;
            startBackoff(nowMicros);
        }
    }

    final void handleAttemptSuccess(Attempt attempt, Reply reply) {
        if (slot != INACTIVE) {
            deactivateOperation();
            dispatcher.servingSite = attempt.link.binding.getSite();
            completeOperation(reply);
        }
    }

    final void handleAttemptFailure(
            Attempt attempt, ErrorCode code, String message, boolean mayHaveRun, long nowMicros) {
        if (slot == INACTIVE) {
            return;
        }
        boolean wasLatest = attempt == latestAttempt;
        unlinkAttempt(attempt);
        // A node's refusal explains more than a lost connection does.
        if (lastFailure == null || (code != ErrorCode.UNREACHABLE && !refusedPermanently)) {
            lastFailure = new Failure(code, describeNode(attempt.link) + ": " + message);
        }
        replicaBehind |= code == ErrorCode.REPLICA_BEHIND;
        refusedPermanently |= !code.isRetryable();
        recordAttemptFailure(code, mayHaveRun);
        if (slot == INACTIVE || (!refusedPermanently && !wasLatest)) {
            return;
        }
        if (refusedPermanently && isWrite() && latestAttempt != null) {
            // Until the other attempts end, the write is indeterminate. No further one is sent.
            setTimer(deadlineMicros);
        } else if (refusedPermanently || nowMicros >= deadlineMicros) {
            failWithLastCause();
        } else if (code == ErrorCode.TOO_MANY_DEPENDENCIES) {
            triedMask = 0;
            startBackoff(nowMicros);
        } else if (code == ErrorCode.OVERLOADED && attempt.link.isAvailable()) {
            handleShedAttempt(attempt.link, nowMicros);
        } else {
            // A node that is starting sheds because its code is cold, which says nothing about the cluster's load.
            routeAttempt(nowMicros);
        }
    }

    final void failOperation(ErrorCode code, String message) {
        deactivateOperation();
        reportFailure(code, message);
    }

    /** Sends an attempt to a replica that {@link #routeAttempt} chose. */
    final void sendAttempt(NodeLink link, long nowMicros) {
        leaveQueue();
        Shard target = Objects.requireNonNull(shard);
        for (int index = 0; index < target.members().size(); index++) {
            triedMask |= target.members().get(index).nodeId() == link.node.id() ? 1 << index : 0;
        }
        long expectedMicros =
                link.getHandshakeMicros() + link.getRoundTripMicros() + getServiceMicros(target, link.node);
        var attempt = new Attempt(this, link, nowMicros, expectedMicros);
        dispatcher.registerAttempt(attempt);
        Request request = createRequest(attempt.id, lastResort, nowMicros);
        dispatcher.counters.hedgeCount += latestAttempt == null ? 0 : 1;
        attempt.previous = latestAttempt;
        latestAttempt = attempt;
        setTimer(nowMicros
                + expectedMicros
                + Math.max(MIN_HEDGE_MARGIN_MICROS, expectedMicros / 4)
                + 2 * link.getDelayMicros());
        link.sendAttempt(attempt, request, dispatcher.hasLargeValue(key.getLocator()));
    }

    private void routeAttempt(long nowMicros) {
        SiteSelector selector = dispatcher.findSelector();
        if (selector == null) {
            setTimer(deadlineMicros);
            return;
        }
        Shard target = dispatcher.getMap().findShard(key.getLocator());
        if (target == null) {
            failOperation(ErrorCode.UNKNOWN_HOME, "home '%s' is not a site of the cluster".formatted(key.getHome()));
            return;
        }
        Binding route = binding == null || binding.isClosed() ? selector.selectBinding(nowMicros) : binding;
        if (!target.equals(shard) || route != binding) {
            shard = target;
            binding = route;
            triedMask = 0;
        }
        NodeLink link = selectReplica(target, route, nowMicros);
        if (link == null) {
            leaveQueue();
            finishPass(target, route, nowMicros);
        } else if (isWrite() && dispatcher.view.getClusterTime(nowMicros) == 0) {
            link.refreshState(nowMicros);
            lastFailure = new Failure(ErrorCode.RECOVERING, "no node has reported the cluster's time");
            setTimer(nowMicros + 1);
        } else if (latestAttempt != null && !link.isAvailable() && !latestAttempt.link.isSilent()) {
            // A node that is catching up would refuse the hedge.
            setTimer(nowMicros + 2 * RECHECK_MICROS);
        } else if (link.isSaturated()) {
            waitForCapacity(link, nowMicros);
        } else {
            sendAttempt(link, nowMicros);
        }
    }

    private @Nullable NodeLink selectReplica(Shard target, Binding route, long nowMicros) {
        NodeLink best = null;
        long bestCost = Long.MAX_VALUE;
        List<Member> members = target.members();
        for (int index = 0; index < members.size(); index++) {
            Member member = members.get(index);
            if ((triedMask >> index & 1) != 0
                    || !(isWrite() ? member.role() == Member.Role.ACTIVE : member.isServing())) {
                continue;
            }
            NodeLink link = route.getLink(member.nodeId());
            boolean live = dispatcher.view.isLive(member.nodeId());
            if (live && !(link.isUsable() && link.isAvailable())) {
                link.refreshState(nowMicros);
            }
            // A write that is sent to a dead node becomes indeterminate, so a doubtful node must answer first.
            if (link.isUsable() && (live || link.isReady()) && !hasAttemptAt(link)) {
                long cost = link.computeCost(nowMicros) + (live && link.isAvailable() ? 0 : NOT_LIVE_PENALTY_MICROS);
                if (cost < bestCost) {
                    best = link;
                    bestCost = cost;
                }
            }
        }
        return best;
    }

    /** The retry budget protects overloaded nodes, so a move to a replica with spare capacity does not draw on it. */
    private void handleShedAttempt(NodeLink link, long nowMicros) {
        NodeLink next = selectReplica(Objects.requireNonNull(shard), Objects.requireNonNull(binding), nowMicros);
        if (next != null && !next.isCongested()) {
            routeAttempt(nowMicros);
        } else if (link.isOverloaded()) {
            // A retry would only displace another operation.
            if (latestAttempt == null) {
                failWithLastCause();
            }
        } else if (next == null || dispatcher.retryBudget.tryAcquire()) {
            routeAttempt(nowMicros);
        } else if (latestAttempt == null) {
            // A burst, such as that of a rebind, empties the budget for less than a second.
            budgetRequired = true;
            startBackoff(nowMicros);
        }
    }

    /**
     * A hedge is not queued, nor is an attempt at a node that is starting. An operation keeps its position in the queue
     * of a node that still works.
     */
    private void waitForCapacity(NodeLink link, long nowMicros) {
        if (link.isAvailable() && latestAttempt == null && (queueLink == null || !queueLink.isUsable())) {
            if (link.isQueueFull(nowMicros)) {
                failOverloaded(link);
                return;
            }
            leaveQueue();
            queuedMicros = nowMicros;
            queueLink = link;
            link.enqueueOperation(this);
        }
        setTimer(nowMicros + 2 * RECHECK_MICROS);
    }

    private void finishPass(Shard target, Binding route, long nowMicros) {
        if (replicaBehind && !lastResort) {
            lastResort = true;
            triedMask = 0;
            routeAttempt(nowMicros);
            return;
        }
        Failure obstacle = probeReplicas(target, route, nowMicros);
        if (obstacle == null || latestAttempt != null) {
            budgetRequired = triedMask != 0;
            triedMask = 0;
            startBackoff(nowMicros);
        } else if (obstacle.code().isRetryable() && getAgeMicros(nowMicros) < REPLICA_RETURN_WAIT_MICROS) {
            // The pass stays open, so only a replica that returns gets an attempt.
            lastFailure = obstacle;
            setTimer(nowMicros + 2 * RECHECK_MICROS);
        } else {
            failOperation(obstacle.code(), obstacle.message());
        }
    }

    /**
     * Probes the replicas that were passed over. Returns the cause if no further pass can succeed with those that are
     * up.
     */
    private @Nullable Failure probeReplicas(Shard target, Binding route, long nowMicros) {
        int candidateCount = 0;
        boolean anyUsable = false;
        Failure refusal = null;
        for (Member member : target.members()) {
            if (member.isServing()) {
                NodeLink link = route.getLink(member.nodeId());
                link.refreshState(nowMicros);
                anyUsable |= link.isUsable();
                candidateCount += link.isUsable() || dispatcher.view.isLive(member.nodeId()) ? 1 : 0;
                Failure failure = link.getFailure();
                if (failure != null && !failure.code().isRetryable()) {
                    refusal = new Failure(failure.code(), describeNode(link) + ": " + failure.message());
                }
            }
        }
        if (refusal != null && !anyUsable) {
            return refusal;
        }
        if (!anyUsable && (lastFailure == null || candidateCount == 0)) {
            lastFailure = new Failure(ErrorCode.UNREACHABLE, "no replica of key " + key + " is reachable");
        }
        if (candidateCount == 1 && isWrite()) {
            return new Failure(
                    ErrorCode.NOT_ENOUGH_REPLICAS, "only one replica of key " + key + " is up, and a write needs two");
        }
        return candidateCount == 0 ? lastFailure : null;
    }

    private long getAgeMicros(long nowMicros) {
        return nowMicros - (deadlineMicros - dispatcher.config.timeoutMicros());
    }

    private void failOverloaded(NodeLink link) {
        for (Member member : Objects.requireNonNull(shard).members()) {
            // The map may have changed while the operation was queued.
            if (dispatcher.getMap().findNode(member.nodeId()) != null) {
                link.binding.getLink(member.nodeId()).recordQueueOverflow();
            }
        }
        failOperation(
                ErrorCode.OVERLOADED, "the key's replicas are saturated, and the client's queue for them is full");
    }

    private void failWithLastCause() {
        Failure cause = dispatcher.findMap() == null ? dispatcher.discovery.describeFailure() : lastFailure;
        if (cause == null) {
            failOperation(
                    ErrorCode.TIMEOUT,
                    "no reply for key %s within %d ms".formatted(key, dispatcher.config.timeoutMicros() / 1000));
        } else {
            failOperation(cause.code(), cause.message());
        }
    }

    private void startBackoff(long nowMicros) {
        setTimer(nowMicros + dispatcher.applyJitter(backoffMicros));
        backoffMicros = Math.min(2 * backoffMicros, MAX_BACKOFF_MICROS);
    }

    private void setTimer(long dueMicros) {
        dispatcher.operations.setDueTime(slot, Math.min(dueMicros, deadlineMicros));
    }

    private void deactivateOperation() {
        leaveQueue();
        dispatcher.operations.removeElement(slot);
        slot = INACTIVE;
    }

    private void leaveQueue() {
        if (queueLink != null) {
            queueLink.dequeueOperation(this);
            queueLink = null;
        }
    }

    private boolean hasAttemptAt(NodeLink link) {
        for (Attempt attempt = latestAttempt; attempt != null; attempt = attempt.previous) {
            if (attempt.link == link) {
                return true;
            }
        }
        return false;
    }

    private void unlinkAttempt(Attempt removed) {
        if (latestAttempt == removed) {
            latestAttempt = removed.previous;
        }
        for (Attempt attempt = latestAttempt; attempt != null; attempt = attempt.previous) {
            if (attempt.previous == removed) {
                attempt.previous = removed.previous;
            }
        }
    }

    private String describeNode(NodeLink link) {
        return "node " + dispatcher.getMap().getSites().get(link.node.siteId()).name() + "/" + link.node.index();
    }
}
