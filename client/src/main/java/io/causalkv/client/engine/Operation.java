package io.causalkv.client.engine;

import io.causalkv.client.model.Failure;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.context.Context;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Node;
import io.causalkv.core.map.Shard;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The attempts, retries and deadline of one request to one shard.
 *
 * <p>The next attempt follows a refusal or, as a hedge, an overdue reply. Passes over the replicas are separated by an
 * exponential backoff with jitter. Hedges and later passes draw on budgets, so that they cannot multiply the load of an
 * overloaded cluster.
 *
 * <p>{@link Router}, {@link QueuePolicy} and {@link LoadShedder} keep their state in this object, so that they allocate
 * nothing per request.
 */
abstract class Operation {
    private static final long MIN_HEDGE_MARGIN_MICROS = 20_000;
    static final long RECHECK_MICROS = 50_000;

    /** About ten times the cost of a recheck, which is mostly cache misses. */
    private static final long RECHECK_MICROS_PER_OPERATION = 10;

    private static final long MIN_BACKOFF_MICROS = 20_000;
    private static final long MAX_BACKOFF_MICROS = 320_000;

    static final int NO_NODE = ClientEngine.NO_NODE;
    private static final int INACTIVE = -1;

    final Dispatcher dispatcher;
    final Key key;

    /** What the operation counts against. It must not change after the start. */
    OperationQuota quota;

    long deadlineMicros;

    @Nullable
    Failure lastFailure;

    /** Whether the attempt after the current backoff draws on the retry budget. */
    boolean budgetRequired;

    // The state of Router.
    @Nullable
    Binding binding;

    @Nullable
    Shard shard;

    boolean replicaBehind;
    boolean lastResort;

    /** The replicas tried in this pass, by index in the shard's members. */
    int triedMask;

    /** The replicas whose last answer was a refusal that lasts for the outage, by the same index. */
    int lastingRefusalMask;

    /** The replicas whose last answer was that they are overloaded, by the same index. */
    int shedMask;

    /** The replica to try first. After a success, it is the one that answered. */
    int preferredNodeId = NO_NODE;

    /** After a success, whether the node that answered is at the bound site. */
    boolean servedLocally;

    // The state of QueuePolicy.
    @Nullable
    NodeLink queueLink;

    long queuedMicros;

    /** The node that {@link #lastFailure} is from, or whose queue overflowed. */
    int failedNodeId = NO_NODE;

    private int slot = INACTIVE;
    private long startMicros;
    private @Nullable Attempt latestAttempt;
    /** The link to the last node that has shed an attempt. */
    private @Nullable NodeLink shedLink;

    private boolean refusedPermanently;

    /** The failure that waits for {@link #getEarliestFailureMicros}. No further attempt is sent. */
    private @Nullable Failure delayedFailure;

    private long backoffMicros = MIN_BACKOFF_MICROS;

    Operation(Dispatcher dispatcher, Key key) {
        this.dispatcher = dispatcher;
        this.key = key;
        quota = dispatcher.callQuota;
    }

    /** Returns the request of a new attempt. {@link #hasAttemptInFlight} does not count that attempt yet. */
    abstract Request createRequest(long id, boolean lastResort, long nowMicros);

    abstract void completeOperation(Reply reply);

    abstract void reportFailure(ErrorCode code, String message);

    boolean isWrite() {
        return false;
    }

    /** Returns whether the engine knows cluster time well enough for the next attempt. */
    boolean hasSufficientTimeEstimate(long nowMicros) {
        return !isWrite() || dispatcher.view.getClusterTime(nowMicros) != 0;
    }

    /** Returns the name of the feature for which the operation needs feature level 5, or null. */
    @Nullable
    String findLevel5Feature() {
        return null;
    }

    /** Returns the context under which a read is sent. It is empty for any other operation. */
    Context getReadContext() {
        return Context.EMPTY;
    }

    /** Returns the session that receives the result, or null if the result adds to none. */
    @Nullable
    SessionState getSession() {
        return null;
    }

    /** Returns whether {@code other} is a part of the same call, which fails as a whole if either does. */
    boolean sharesCallWith(Operation other) {
        return false;
    }

    /** Returns the newest map epoch that the operation's session has seen. */
    int getSessionEpoch() {
        return getReadContext().getEpoch();
    }

    /** Returns whether an overdue reply causes a hedge. If not, the next attempt waits until the current one fails. */
    boolean allowsHedging() {
        return true;
    }

    /** Returns whether the next attempt must wait. It is asked again until the deadline. */
    boolean isHeldBack() {
        return false;
    }

    /** Returns whether the first attempt of a pass may be sent or queued now. If not, it is asked again later. */
    boolean tryStartPass(Shard target, long nowMicros) {
        return true;
    }

    /** Called when no replica has accepted the operation in a pass, and another pass will follow. */
    void recordRefusedPass(Shard target, long nowMicros) {}

    /** Returns whether another attempt may follow one that may have run. */
    boolean isIdempotent() {
        return true;
    }

    /** Returns whether a node that {@link NodeLink#mayHaveFailedUnnoticed may have failed} must answer a ping before an attempt. */
    boolean needsConfirmedLink() {
        return false;
    }

    /** Returns the member of {@code target} to try first, or {@link #NO_NODE}. */
    int selectPreferredNode(Shard target) {
        return preferredNodeId;
    }

    /** Returns the expected latency at {@code origin} beyond the round trip to it. */
    long getServiceMicros(Shard target, Node origin) {
        return 0;
    }

    /** Returns how long past its deadline the operation awaits an attempt that is in flight at a responsive node. */
    long getGracePeriodMicros() {
        return 0;
    }

    /** Returns the monotonic time, at most the deadline, before which a failure is not reported. */
    long getEarliestFailureMicros() {
        return Long.MIN_VALUE;
    }

    /** Returns whether {@code code} is reported only if no earlier attempt has failed. */
    boolean isSecondaryCause(ErrorCode code) {
        return code == ErrorCode.UNREACHABLE;
    }

    /** Called before {@link #createRequest}. */
    void prepareAttempt(Attempt attempt) {}

    /** Called for each failed attempt; {@code mayHaveRun} is false if it certainly had no effect. */
    void recordAttemptFailure(ErrorCode code, boolean mayHaveRun) {}

    /** Sends no further attempt. Only {@link #recordAttemptFailure} may call it. */
    final void stopRetries() {
        refusedPermanently = true;
    }

    final boolean hasAttemptInFlight() {
        return latestAttempt != null;
    }

    /** Returns whether the latest attempt is in flight at a node that is not silent. */
    final boolean isAwaitingResponsiveNode() {
        return latestAttempt != null && !latestAttempt.link.isSilent();
    }

    final void startOperation() {
        long nowMicros = dispatcher.host.getMonotonicMicros();
        startOperation(nowMicros, nowMicros + dispatcher.config.timeoutMicros());
    }

    final void startOperation(long nowMicros, long deadline) {
        Failure terminal = dispatcher.getTerminalFailure();
        if (terminal != null) {
            reportFailure(terminal.code(), terminal.message());
        } else if (!quota.tryAcquire()) {
            dispatcher.outcomeNodeId = NO_NODE;
            reportFailure(OperationQuota.EXHAUSTED.code(), OperationQuota.EXHAUSTED.message());
        } else {
            startMicros = nowMicros;
            deadlineMicros = deadline;
            slot = dispatcher.operations.addElement(this, deadline);
            dispatcher.pings.recordOperation();
            dispatcher.retryBudget.recordOperation();
            dispatcher.hedges.recordOperation();
            Router.routeAttempt(this, nowMicros);
        }
    }

    final void handleTimer(long nowMicros) {
        if (slot == INACTIVE) {
            return;
        }
        dispatcher.counters.timerCount++;
        if (delayedFailure != null) {
            failOperation(delayedFailure.code(), delayedFailure.message());
        } else if (queueLink != null) {
            QueuePolicy.handleTimer(this, queueLink, nowMicros);
        } else if (nowMicros >= deadlineMicros) {
            if (isInGracePeriod(nowMicros)) {
                dispatcher.operations.setDueTime(slot, nowMicros + RECHECK_MICROS);
                Objects.requireNonNull(latestAttempt).link.refreshState(nowMicros);
            } else {
                failWithLastCause();
            }
        } else if (latestAttempt != null) {
            NodeLink link = latestAttempt.link;
            if (allowsHedging() && dispatcher.hedges.tryStartHedge(latestAttempt, nowMicros)) {
                Router.routeAttempt(this, nowMicros);
            } else {
                setTimer(nowMicros + getRecheckMicros(RECHECK_MICROS));
            }
            link.refreshState(nowMicros);
        } else if (!budgetRequired
                // The concurrency limits protect the nodes, and the budget would not suffice for the backlog of a heal.
                || (shedLink != null && shedLink.isOverloadTransient(nowMicros))
                || dispatcher.retryBudget.tryAcquire()) {
            budgetRequired = false;
            Router.routeAttempt(this, nowMicros);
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
            QueuePolicy.leaveQueue(this);
            budgetRequired = false;
            backoffMicros = MIN_BACKOFF_MICROS;
            startBackoff(nowMicros);
        }
    }

    final void handleAttemptSuccess(Attempt attempt, Reply reply) {
        if (slot != INACTIVE) {
            deactivateOperation();
            dispatcher.servingSite = Objects.requireNonNull(binding).getSite();
            dispatcher.outcomeNodeId = attempt.link.node.id();
            preferredNodeId = attempt.link.node.id();
            servedLocally = attempt.link.node.siteId() == binding.getSite().id();
            try {
                if (admitResult(reply, startMicros)) {
                    completeOperation(reply);
                }
            } catch (VirtualMachineError | LinkageError e) {
                // The operation has no timer any more, so nothing else would end it.
                reportFailure(ErrorCode.OVERLOADED, "the client could not process the reply: " + e);
                throw e;
            }
        }
    }

    /**
     * Starts a session that has no past at the monotonic time {@code requestMicros}. Returns false, after it has reported the
     * failure, if the session may depend on a lost version that is newer than {@code reply}.
     */
    final boolean admitResult(Reply reply, long requestMicros) {
        SessionState session = getSession();
        if (session == null) {
            return true;
        }
        if (session.getStartMicros() == SessionState.NOT_STARTED) {
            session.lowerStartTime(dispatcher.view.getClusterTime(requestMicros));
        } else if (reply.lossMicros() != 0 && session.getStartMicros() <= reply.lossMicros()) {
            reportFailure(
                    ErrorCode.DATA_LOST,
                    "the session started before an operator accepted a loss that may include a write of key " + key
                            + ". Start a new session, or write the key again");
            return false;
        }
        return true;
    }

    final void handleAttemptFailure(
            Attempt attempt, ErrorCode code, String message, boolean mayHaveRun, long nowMicros) {
        if (slot == INACTIVE) {
            return;
        }
        boolean wasLatest = attempt == latestAttempt;
        unlinkAttempt(attempt);
        // A node's refusal explains more than a lost connection does, and an overload more than one replica's recovery.
        boolean explainsLess = isSecondaryCause(code)
                || (code == ErrorCode.RECOVERING && lastFailure != null && lastFailure.code() == ErrorCode.OVERLOADED);
        if (lastFailure == null || (!explainsLess && !refusedPermanently)) {
            lastFailure = new Failure(code, describeNode(attempt.link) + ": " + message);
            failedNodeId = attempt.link.node.id();
        }
        // A replica that is behind may still answer as the last resort.
        boolean needsLastResort = code == ErrorCode.REPLICA_BEHIND && !attempt.lastResort;
        replicaBehind |= needsLastResort;
        int memberBit = getMemberBit(attempt.link);
        lastingRefusalMask = attempt.lastingRefusal && !needsLastResort
                ? lastingRefusalMask | memberBit
                : lastingRefusalMask & ~memberBit;
        shedMask = code == ErrorCode.OVERLOADED ? shedMask | memberBit : shedMask & ~memberBit;
        shedLink = code == ErrorCode.OVERLOADED ? attempt.link : shedLink;
        // A pass that began while this attempt was in flight need not repeat it.
        triedMask |= lastingRefusalMask & memberBit;
        refusedPermanently |= !code.isRetryable() || (mayHaveRun && !isIdempotent());
        recordAttemptFailure(code, mayHaveRun);
        if (slot == INACTIVE || (!refusedPermanently && !wasLatest)) {
            return;
        }
        if (refusedPermanently && isWrite() && latestAttempt != null) {
            // Until the other attempts end, the write is indeterminate. No further one is sent.
            setTimer(deadlineMicros);
        } else if (refusedPermanently || (nowMicros >= deadlineMicros && !isInGracePeriod(nowMicros))) {
            failWithLastCause();
        } else if (nowMicros >= deadlineMicros) {
            setTimer(deadlineMicros);
        } else if (code == ErrorCode.TOO_MANY_DEPENDENCIES || code == ErrorCode.DEADLINE_PASSED) {
            // Another replica would refuse it too. The frontier advances meanwhile, and a ping corrects the time.
            triedMask = 0;
            startBackoff(nowMicros);
        } else if (code == ErrorCode.OVERLOADED && attempt.link.isAvailable()) {
            LoadShedder.handleShedAttempt(this, attempt.link, nowMicros);
        } else {
            // A node that is starting sheds because its code is cold, which says nothing about the cluster's load.
            Router.routeAttempt(this, nowMicros);
        }
    }

    /** Returns whether the node of {@code link} has refused the last attempt that it got with {@code OVERLOADED}. */
    final boolean wasShedBy(NodeLink link) {
        return (shedMask & getMemberBit(link)) != 0;
    }

    final void failOperation(ErrorCode code, String message) {
        long earliestMicros = getEarliestFailureMicros();
        if (dispatcher.host.getMonotonicMicros() < earliestMicros && dispatcher.getTerminalFailure() == null) {
            QueuePolicy.leaveQueue(this);
            delayedFailure = new Failure(code, message);
            refusedPermanently = true;
            setTimer(earliestMicros);
            return;
        }
        deactivateOperation();
        dispatcher.outcomeNodeId = failedNodeId;
        reportFailure(code, message);
    }

    /** Ends the operation without a report, unless it has ended. */
    final void cancelOperation() {
        if (slot != INACTIVE) {
            deactivateOperation();
        }
    }

    /** Sends an attempt to a replica that {@link Router} chose. */
    final void sendAttempt(NodeLink link, long nowMicros) {
        QueuePolicy.leaveQueue(this);
        if (isHeldBack()) {
            setTimer(nowMicros + RECHECK_MICROS);
            return;
        }
        Shard target = Objects.requireNonNull(shard);
        triedMask |= getMemberBit(link);
        long expectedMicros =
                link.getHandshakeMicros() + link.getRoundTripMicros() + getServiceMicros(target, link.node);
        var attempt = new Attempt(this, link, nowMicros, expectedMicros);
        attempt.lastResort = lastResort;
        dispatcher.registerAttempt(attempt);
        prepareAttempt(attempt);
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

    final long getAgeMicros(long nowMicros) {
        return nowMicros - (deadlineMicros - dispatcher.config.timeoutMicros());
    }

    final void failWithLastCause() {
        Failure cause = dispatcher.findMap() == null ? dispatcher.discovery.describeFailure() : lastFailure;
        if (cause == null) {
            failOperation(
                    ErrorCode.TIMEOUT,
                    String.format(
                            Locale.ROOT,
                            "no reply for key %s within %d ms",
                            key,
                            dispatcher.config.timeoutMicros() / 1000));
        } else {
            failOperation(cause.code(), cause.message());
        }
    }

    final void startBackoff(long nowMicros) {
        setTimer(nowMicros + dispatcher.applyJitter(backoffMicros));
        backoffMicros = Math.min(2 * backoffMicros, MAX_BACKOFF_MICROS);
    }

    /**
     * Returns how often to look at a waiting operation again. With a fixed interval, a large backlog would take the whole event
     * loop, which could then not read the replies that reduce it. See journal/scale.md.
     */
    final long getRecheckMicros(long minMicros) {
        return Math.max(minMicros, dispatcher.operations.getSize() * RECHECK_MICROS_PER_OPERATION);
    }

    final void setTimer(long dueMicros) {
        dispatcher.operations.setDueTime(slot, Math.min(dueMicros, deadlineMicros));
    }

    private boolean isInGracePeriod(long nowMicros) {
        return nowMicros - deadlineMicros < getGracePeriodMicros() && isAwaitingResponsiveNode();
    }

    private int getMemberBit(NodeLink link) {
        List<Member> members = Objects.requireNonNull(shard).members();
        for (int index = 0; index < members.size(); index++) {
            if (members.get(index).nodeId() == link.node.id()) {
                return 1 << index;
            }
        }
        return 0;
    }

    private void deactivateOperation() {
        QueuePolicy.leaveQueue(this);
        dispatcher.operations.removeElement(slot);
        slot = INACTIVE;
        quota.release();
        for (Attempt attempt = latestAttempt; attempt != null; attempt = attempt.previous) {
            attempt.link.withdrawAttempt(attempt);
        }
    }

    /** Returns whether the operation awaits a reply from {@code link}, which it no longer does once it has ended. */
    final boolean hasAttemptAt(NodeLink link) {
        if (slot == INACTIVE) {
            return false;
        }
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

    final String describeNode(NodeLink link) {
        return "node " + dispatcher.getMap().getSites().get(link.node.siteId()).name() + "/" + link.node.index();
    }
}
