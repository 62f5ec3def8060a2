package io.causalkv.client.engine;

import io.causalkv.core.Key;
import io.causalkv.core.context.Context;
import java.util.function.Consumer;

/**
 * Shortens the initial context of a batch or multi-get. A batch that ended at its deadline leaves thousands of dots in its
 * session, which the request for each key would otherwise carry.
 */
final class InitialCompaction implements PolledTask {
    private final Dispatcher dispatcher;
    private final SessionState state;
    private final Key routingKey;
    private final int maxDotCount;
    private final long deadlineMicros;
    private final Consumer<Context> onFinish;
    private long nextRequestMicros = Long.MIN_VALUE;
    private boolean finished;

    /** @param onFinish receives the context once it has at most {@code maxDotCount} dots, at a failure, or after {@code timeoutMicros} */
    InitialCompaction(
            Dispatcher dispatcher,
            Context context,
            Key routingKey,
            int maxDotCount,
            long timeoutMicros,
            Consumer<Context> onFinish) {
        this.dispatcher = dispatcher;
        this.routingKey = routingKey;
        this.maxDotCount = maxDotCount;
        this.onFinish = onFinish;
        state = new SessionState(context, 0);
        deadlineMicros = dispatcher.host.getMonotonicMicros() + timeoutMicros;
    }

    @Override
    public boolean isFinished() {
        return finished;
    }

    @Override
    public void advanceTask() {
        long nowMicros = dispatcher.host.getMonotonicMicros();
        if (state.getContext().getDotCount() <= maxDotCount
                || dispatcher.getTerminalFailure() != null
                || nowMicros >= deadlineMicros) {
            finishCompaction();
        } else if (!finished && nowMicros >= nextRequestMicros) {
            nextRequestMicros = Long.MAX_VALUE;
            Callback<SessionState> onOutcome = Callback.of(
                    compacted -> {
                        nextRequestMicros = nowMicros + Operation.RECHECK_MICROS;
                        advanceTask();
                    },
                    failure -> finishCompaction());
            new CompactOperation(dispatcher, state, routingKey, onOutcome).startOperation(nowMicros, deadlineMicros);
        }
    }

    private void finishCompaction() {
        if (!finished) {
            finished = true;
            onFinish.accept(state.getContext());
        }
    }
}
