package io.causalkv.client.engine;

import io.causalkv.client.model.Failure;
import io.causalkv.core.ErrorCode;

/** Waits until {@link TokenKeyFetcher} has passed new keys to its listener. An idle engine's can be half a minute old. */
final class TokenKeyRefresh implements PolledTask {
    private final Dispatcher dispatcher;
    private final Callback<Boolean> callback;
    private final long initialReplyCount;
    private final long startMicros;
    private final long deadlineMicros;
    private boolean finished;

    TokenKeyRefresh(Dispatcher dispatcher, long maxWaitMicros, Callback<Boolean> callback) {
        this.dispatcher = dispatcher;
        this.callback = callback;
        initialReplyCount = dispatcher.tokenKeys.getReplyCount();
        startMicros = dispatcher.host.getMonotonicMicros();
        deadlineMicros = startMicros + Math.min(maxWaitMicros, dispatcher.config.timeoutMicros());
    }

    @Override
    public boolean isFinished() {
        return finished;
    }

    @Override
    public void advanceTask() {
        if (finished) {
            return;
        }
        long nowMicros = dispatcher.host.getMonotonicMicros();
        Failure failure = dispatcher.getTerminalFailure();
        if (dispatcher.tokenKeys.getReplyCount() > initialReplyCount) {
            failure = dispatcher.tokenKeys.getRefusal();
        } else if (failure == null
                && (nowMicros >= deadlineMicros
                        || OutagePolicy.isClusterUnreachable(dispatcher, startMicros, nowMicros))) {
            failure = new Failure(ErrorCode.UNREACHABLE, "no node has supplied the current token keys");
        } else if (failure == null) {
            // The fetch follows the reply to a ping.
            dispatcher.confirmState(startMicros, nowMicros);
            dispatcher.pings.requestPing();
            return;
        }
        finished = true;
        if (failure == null) {
            callback.handleSuccess(true);
        } else {
            callback.handleFailure(failure);
        }
    }
}
