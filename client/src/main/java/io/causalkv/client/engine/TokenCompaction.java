package io.causalkv.client.engine;

import io.causalkv.client.model.Failure;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.context.Context;
import io.causalkv.core.map.ClusterMap;
import java.util.function.Predicate;

/**
 * Shrinks a copy of a session that is too large for a token. It asks nodes to compact the copy until the frontier has
 * covered enough of its dots. What remains after that, in an outage, is merged into shard dots. If even those
 * do not fit, the compaction fails.
 */
final class TokenCompaction implements PolledTask {
    /**
     * Within this time, the frontier covers a dot or its handoff, unless all of the dot's copies are unreachable. It applies to
     * an old dot too, because a node starts the handoff only when it is first asked.
     */
    static final long MAX_WAIT_MICROS = 3_000_000;

    /** The limit for a session that fits a token already. It exceeds the frontier's lag outside a fault. */
    private static final long MAX_OPTIONAL_WAIT_MICROS = 1_000_000;

    private final Dispatcher dispatcher;
    private final SessionState session;
    private final Context initialContext;
    private final SessionState copy;
    private final Predicate<Context> goal;
    private final Callback<SessionState> callback;
    private final long deadlineMicros;
    private long nextRequestMicros = Long.MIN_VALUE;
    private int failureCount;
    private boolean finished;

    /** It ends before its deadline once the context satisfies {@code goal}, which implies that it fits a token. */
    TokenCompaction(
            Dispatcher dispatcher, SessionState session, Predicate<Context> goal, Callback<SessionState> callback) {
        this.goal = goal;
        this.dispatcher = dispatcher;
        this.session = session;
        this.callback = callback;
        initialContext = session.getContext();
        copy = new SessionState(initialContext, session.getVersionFloor());
        long waitMicros = TokenBudget.fitsToken(initialContext) ? MAX_OPTIONAL_WAIT_MICROS : MAX_WAIT_MICROS;
        deadlineMicros = dispatcher.host.getMonotonicMicros() + Math.min(waitMicros, dispatcher.config.timeoutMicros());
    }

    @Override
    public boolean isFinished() {
        return finished;
    }

    @Override
    public void advanceTask() {
        long nowMicros = dispatcher.host.getMonotonicMicros();
        if (dispatcher.findSelector() == null
                || nowMicros >= deadlineMicros
                || dispatcher.getTerminalFailure() != null) {
            finishCompaction();
        } else if (!finished && nowMicros >= nextRequestMicros) {
            nextRequestMicros = Long.MAX_VALUE;
            new CompactOperation(
                            dispatcher,
                            copy,
                            dispatcher.createRoutingKey(initialContext.getMaxPosition() + failureCount),
                            Callback.of(compacted -> handleOutcome(true), failure -> handleOutcome(false)))
                    .startOperation(nowMicros, deadlineMicros);
        }
    }

    private void handleOutcome(boolean compacted) {
        long nowMicros = dispatcher.host.getMonotonicMicros();
        nextRequestMicros = nowMicros + Operation.RECHECK_MICROS;
        failureCount += compacted ? 0 : 1;
        if (compacted && goal.test(copy.getContext())) {
            finishCompaction();
        }
    }

    private void finishCompaction() {
        if (finished) {
            return;
        }
        finished = true;
        Context context = copy.getContext();
        session.applyReply(initialContext, context);
        ClusterMap map = dispatcher.findMap();
        Context shrunk = map == null ? context : TokenBudget.shrinkContext(context, map);
        if (TokenBudget.fitsToken(shrunk)) {
            callback.handleSuccess(new SessionState(shrunk, copy.getVersionFloor(), session.getStartMicros()));
        } else {
            callback.handleFailure(new Failure(
                    ErrorCode.TOO_MANY_DEPENDENCIES,
                    "the session depends on " + context.getDotCount()
                            + " writes that not all live replicas hold, which do not fit a token"));
        }
    }
}
