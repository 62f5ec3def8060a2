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

    void startRead() {
        Reply.Value cached = dispatcher.cache.findReply(key, context, session.isStable(), false);
        if (cached != null) {
            reportHit(cached);
            return;
        }
        long nowMicros = dispatcher.host.getMonotonicMicros();
        long endMicros = nowMicros + dispatcher.config.timeoutMicros();
        if (!dispatcher.cache.tryAwaitRefresh(key, isConfirmed -> resumeRead(isConfirmed, endMicros))) {
            startOperation(nowMicros, endMicros);
        }
    }

    private void resumeRead(boolean isConfirmed, long endMicros) {
        Reply.Value cached = isConfirmed ? dispatcher.cache.findReply(key, context, session.isStable(), true) : null;
        if (cached == null) {
            startOperation(dispatcher.host.getMonotonicMicros(), endMicros);
        } else {
            reportHit(cached);
        }
    }

    private void reportHit(Reply.Value cached) {
        if (admitResult(cached, dispatcher.getTickMicros())) {
            dispatcher.recordCacheHit();
            reportResult(cached);
        }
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
    SessionState getSession() {
        return session;
    }

    @Override
    void completeOperation(Reply reply) {
        var value = (Reply.Value) reply;
        dispatcher.recordValueSize(key.getLocator(), value.getValueSize());
        dispatcher.cache.recordRead(this, value);
        reportResult(value);
    }

    private void reportResult(Reply.Value value) {
        session.applyRead(context, value.context(), value.inherited());
        callback.handleSuccess(new ReadResult(key, value.version(), value.value(), value.expiry()));
    }

    @Override
    void reportFailure(ErrorCode code, String message) {
        callback.handleFailure(new Failure(code, message));
    }
}
