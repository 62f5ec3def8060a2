package io.causalkv.client.engine;

import io.causalkv.client.model.Failure;
import io.causalkv.client.model.ReadResult;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.context.Context;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;

/** Reads one key for a session. */
final class GetOperation extends Operation {
    private final SessionState session;
    private final Context context;
    private final Callback<ReadResult> callback;

    GetOperation(Dispatcher dispatcher, SessionState session, Key key, Callback<ReadResult> callback) {
        super(dispatcher, key);
        this.session = session;
        this.context = session.getContext();
        this.callback = callback;
    }

    @Override
    Request createRequest(long id, boolean lastResort, long nowMicros) {
        return new Request.Get(id, key, context, Request.ReadMode.LATEST, lastResort, session.isStable());
    }

    @Override
    Context getReadContext() {
        return context;
    }

    @Override
    void completeOperation(Reply reply) {
        var value = (Reply.Value) reply;
        session.applyRead(context, value.context(), value.inherited());
        dispatcher.recordValueSize(key.getLocator(), value.value() == null ? 0 : value.value().length);
        callback.handleSuccess(new ReadResult(key, value.version(), value.value()));
    }

    @Override
    void reportFailure(ErrorCode code, String message) {
        callback.handleFailure(new Failure(code, message));
    }
}
