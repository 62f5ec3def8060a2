package io.causalkv.client.engine;

import io.causalkv.client.model.Failure;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.context.Context;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;

/** One {@link Request.ShardRead} of a session, as a part of a listing or of a read of a change feed. */
abstract class ShardOperation extends Operation {
    private final SessionState session;
    private final Context context;
    private final Callback<Reply> callback;

    /** Only a node that has the engine's current map, or a newer one, answers. */
    ShardOperation(Dispatcher dispatcher, SessionState session, Key routingKey, Callback<Reply> callback) {
        super(dispatcher, routingKey);
        quota = dispatcher.partQuota;
        this.session = session;
        this.callback = callback;
        Context current = session.getContext();
        context = current.withEpoch(
                Math.max(current.getEpoch(), dispatcher.getMap().getEpoch()));
    }

    @Override
    final Context getReadContext() {
        return context;
    }

    @Override
    final SessionState getSession() {
        return session;
    }

    @Override
    final void completeOperation(Reply reply) {
        session.applyReply(context, ((Reply.ShardResult) reply).context());
        callback.handleSuccess(reply);
    }

    @Override
    final void reportFailure(ErrorCode code, String message) {
        callback.handleFailure(new Failure(code, shard == null ? message : "shard " + shard.id() + ": " + message));
    }
}
