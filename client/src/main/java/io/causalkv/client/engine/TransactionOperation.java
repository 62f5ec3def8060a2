package io.causalkv.client.engine;

import io.causalkv.client.model.Failure;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.context.Context;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.FeatureLevels;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Node;
import io.causalkv.core.map.Shard;
import io.causalkv.core.transaction.Transaction;
import io.causalkv.core.transaction.TransactionOutcome;
import io.causalkv.core.wire.AttemptBounds;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;

/**
 * Runs a transaction for a session. It is never hedged. An attempt that may have run is repeated only if the transaction
 * has a receipt or changes nothing. From feature level 6, each attempt that writes has a deadline, and a failure is reported only once
 * no attempt can start to run any more.
 */
final class TransactionOperation extends Operation {
    /** Forwarding to the leader, and two round trips each for the partition's current decision and for this one. */
    private static final int MAX_ROUND_TRIP_COUNT = 5;

    /** How long after it is sent an attempt may be evaluated, unless it is expected to take more than half of that. */
    private static final long MIN_ATTEMPT_LIFETIME_MICROS = 2_000_000;

    private final SessionState session;
    private final Transaction transaction;
    private final int byteCount;
    private final Callback<TransactionOutcome> callback;
    private Context context = Context.EMPTY;
    private boolean mayHaveRun;
    private AttemptBounds bounds = AttemptBounds.NONE;

    /** The latest deadline of any attempt so far, in monotonic time. Attempts can overlap, and end in any order. */
    private long attemptEndMicros = Long.MIN_VALUE;

    /** As {@link #attemptEndMicros}, in cluster time. */
    private long attemptDeadlineMicros;

    /** As {@link #attemptEndMicros}, for the attempts that have failed and may still run. */
    private long failedAttemptEndMicros = Long.MIN_VALUE;

    /** The latest deadline of those attempts, in cluster time. */
    private long failedAttemptDeadlineMicros;

    TransactionOperation(
            Dispatcher dispatcher,
            SessionState session,
            Transaction transaction,
            Callback<TransactionOutcome> callback) {
        super(dispatcher, transaction.getKey());
        this.session = session;
        this.transaction = transaction;
        this.callback = callback;
        byteCount = (int) transaction.countBytes();
    }

    /** Even a transaction that only reads needs the replicas that a write does. */
    @Override
    boolean isWrite() {
        return true;
    }

    @Override
    String findLevel5Feature() {
        return "a transaction";
    }

    @Override
    int getSessionEpoch() {
        return session.getContext().getEpoch();
    }

    /** Hedged calls failed where repeated ones succeed: see journal/bugs/hedged_calls_fail_at_failover.md. */
    @Override
    boolean allowsHedging() {
        return false;
    }

    @Override
    boolean isIdempotent() {
        return transaction.receipt() != null || transaction.isReadOnly();
    }

    /** An attempt without a reply is repeated only after the connection's timeout, if at all. */
    @Override
    boolean needsConfirmedLink() {
        return true;
    }

    /** Returns the likely leader: the first active member that is live, the home's before others. Any other member would forward to it. */
    @Override
    int selectPreferredNode(Shard target) {
        String home = key.getHome();
        int leaderId = NO_NODE;
        for (Member member : target.members()) {
            if (member.isActive() && dispatcher.view.isLive(member.nodeId())) {
                if (dispatcher.getMap().getSiteOf(member.nodeId()).name().equals(home)) {
                    return member.nodeId();
                }
                leaderId = leaderId == NO_NODE ? member.nodeId() : leaderId;
            }
        }
        return leaderId;
    }

    @Override
    long getServiceMicros(Shard target, Node origin) {
        ClusterMap map = dispatcher.getMap();
        long farthestMicros = 0;
        for (Member member : target.members()) {
            Node node = map.findNode(member.nodeId());
            if (node != null) {
                farthestMicros = Math.max(
                        farthestMicros,
                        map.getSites().get(origin.siteId()).roundTripMicros().get(node.siteId()));
            }
        }
        return MAX_ROUND_TRIP_COUNT * (farthestMicros + WriteOperation.estimateLocalMicros(byteCount));
    }

    @Override
    long getEarliestFailureMicros() {
        return Math.max(failedAttemptEndMicros, hasAttemptInFlight() ? attemptEndMicros : Long.MIN_VALUE);
    }

    /** The deadline of the last attempt is that of the call, which the earlier refusals have used up. */
    @Override
    boolean isSecondaryCause(ErrorCode code) {
        return code == ErrorCode.DEADLINE_PASSED || super.isSecondaryCause(code);
    }

    @Override
    void prepareAttempt(Attempt attempt) {
        if (transaction.isReadOnly() || !FeatureLevels.hasLevel6(dispatcher.getMap())) {
            return;
        }
        long nowMicros = attempt.sentMicros;
        long timeMicros = Math.max(dispatcher.view.getClusterTime(nowMicros), session.getMaxTimestamp());
        long endMicros =
                Math.min(deadlineMicros, nowMicros + Math.max(MIN_ATTEMPT_LIFETIME_MICROS, 2 * attempt.expectedMicros));
        long callStartMicros = mayHaveRun || hasAttemptInFlight() ? bounds.callStartMicros() : timeMicros;
        bounds = new AttemptBounds(
                session.getVersionFloor(),
                timeMicros + endMicros - nowMicros,
                transaction.receipt() == null ? 0 : callStartMicros);
        attemptEndMicros = Math.max(attemptEndMicros, endMicros);
        attemptDeadlineMicros = Math.max(attemptDeadlineMicros, bounds.deadlineMicros());
    }

    @Override
    Request createRequest(long id, boolean lastResort, long nowMicros) {
        if (!hasAttemptInFlight()) {
            // A reply replaces the dots of this context, so all attempts in flight must have the same one.
            context = session.getContext();
        }
        dispatcher.recordValueSize(key.getLocator(), byteCount);
        return new Request.Transact(id, transaction, context, session.getStartMicros(), bounds);
    }

    @Override
    void recordAttemptFailure(ErrorCode code, boolean attemptMayHaveRun) {
        if (attemptMayHaveRun) {
            mayHaveRun = true;
            failedAttemptEndMicros = attemptEndMicros;
            failedAttemptDeadlineMicros = attemptDeadlineMicros;
        } else if (code == ErrorCode.WRITE_CONFLICT && mayHaveRun) {
            // The receipt of an earlier attempt may be gone, and no later attempt could tell.
            stopRetries();
        }
        CompactOperation.compactIfRefused(this, session, code);
    }

    @Override
    SessionState getSession() {
        return session;
    }

    @Override
    void completeOperation(Reply reply) {
        var transacted = (Reply.Transacted) reply;
        session.applyReply(context, transacted.context());
        callback.handleSuccess(transacted.outcome());
    }

    @Override
    void reportFailure(ErrorCode code, String message) {
        boolean isIndeterminate = (mayHaveRun || hasAttemptInFlight()) && !transaction.isReadOnly();
        if (isIndeterminate) {
            session.raiseVersionFloor(hasAttemptInFlight() ? attemptDeadlineMicros : failedAttemptDeadlineMicros);
        }
        callback.handleFailure(new Failure(code, message, null, isIndeterminate));
    }
}
