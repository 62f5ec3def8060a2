package io.causalkv.client.engine;

import io.causalkv.client.model.Failure;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.InvalidInputException;
import java.util.function.LongFunction;

/**
 * Decodes a token. One that is ahead of the engine's time is refused only after a node has confirmed that time, and
 * permanently only if no node can have a later one.
 */
final class TokenImport implements PolledTask {
    private final Dispatcher dispatcher;
    private final LongFunction<SessionState> decoder;
    private final Callback<SessionState> callback;
    private final long startMicros;
    private boolean finished;

    TokenImport(Dispatcher dispatcher, LongFunction<SessionState> decoder, Callback<SessionState> callback) {
        this.dispatcher = dispatcher;
        this.decoder = decoder;
        this.callback = callback;
        startMicros = dispatcher.host.getMonotonicMicros();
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
        boolean confirmed = dispatcher.findMap() != null
                && dispatcher.view.isConfirmedSince(
                        startMicros, dispatcher.getMap().getEpoch());
        SessionState session;
        try {
            session = decoder.apply(dispatcher.view.getClusterTime(nowMicros));
        } catch (InvalidInputException e) {
            handleRefusal(new Failure(e.getCode(), String.valueOf(e.getMessage())), confirmed, nowMicros);
            return;
        }
        finished = true;
        callback.handleSuccess(session);
    }

    private void handleRefusal(Failure refusal, boolean confirmed, long nowMicros) {
        Failure terminal = dispatcher.getTerminalFailure();
        if (refusal.code() != ErrorCode.TOKEN_FROM_FUTURE || (confirmed && StaleStatePolicy.isTimeUnique(dispatcher))) {
            failImport(refusal);
        } else if (confirmed) {
            failImport(new Failure(
                    ErrorCode.VERSION_AHEAD, refusal.message() + "; nodes that are not reachable may have that time"));
        } else if (terminal != null) {
            failImport(terminal);
        } else if (nowMicros - startMicros >= dispatcher.config.timeoutMicros()) {
            failImport(new Failure(
                    ErrorCode.UNREACHABLE,
                    refusal.message() + " as the client last knew it, and no node is available"));
        } else {
            dispatcher.confirmState(startMicros, nowMicros);
        }
    }

    private void failImport(Failure failure) {
        finished = true;
        callback.handleFailure(failure);
    }
}
