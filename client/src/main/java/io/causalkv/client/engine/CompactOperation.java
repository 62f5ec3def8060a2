package io.causalkv.client.engine;

import io.causalkv.client.model.Failure;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.Limits;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.Dot;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;

/** Asks a node to replace those of a session's explicit dots that the frontier covers. */
final class CompactOperation extends Operation {
    private final SessionState session;
    private final Context context;
    private final Callback<SessionState> callback;

    /** Any node can answer; {@code key} only selects a few. */
    CompactOperation(Dispatcher dispatcher, SessionState session, Key key, Callback<SessionState> callback) {
        super(dispatcher, key);
        quota = dispatcher.partQuota;
        this.session = session;
        this.callback = callback;
        Context whole = session.getContext();
        context = whole.getDotCount() <= Limits.MAX_CONTEXT_DOTS
                ? whole
                : whole.removeDots()
                        .addDots(whole.getDots()
                                .subList(0, Limits.MAX_CONTEXT_DOTS)
                                .toArray(Dot[]::new));
    }

    /** Compacts {@code session} if {@code code} calls for it. The next attempt of {@code refused} shows whether that helped. */
    static void compactIfRefused(Operation refused, SessionState session, ErrorCode code) {
        if (code == ErrorCode.TOO_MANY_DEPENDENCIES) {
            new CompactOperation(refused.dispatcher, session, refused.key, Callback.of(compacted -> {}, failure -> {}))
                    .startOperation();
        }
    }

    @Override
    Request createRequest(long id, boolean lastResort, long nowMicros) {
        return new Request.Compact(id, context);
    }

    @Override
    void completeOperation(Reply reply) {
        session.applyReply(context, ((Reply.Done) reply).context());
        callback.handleSuccess(session);
    }

    @Override
    void reportFailure(ErrorCode code, String message) {
        callback.handleFailure(new Failure(code, message));
    }
}
