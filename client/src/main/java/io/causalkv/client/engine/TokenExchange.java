package io.causalkv.client.engine;

import io.causalkv.client.model.Failure;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.core.wire.TokenKeysCodec;

/** Asks a node to verify a token that the client has no key for, and to sign it for the client's user. */
final class TokenExchange extends Operation {
    private final byte[] token;
    private final Callback<byte[]> callback;

    TokenExchange(Dispatcher dispatcher, byte[] token, Callback<byte[]> callback) {
        super(
                dispatcher,
                dispatcher.createRoutingKey(dispatcher.host.getRandom().nextLong()));
        this.token = token;
        this.callback = callback;
    }

    @Override
    Request createRequest(long id, boolean lastResort, long nowMicros) {
        return new Request.Admin(id, TokenKeysCodec.EXCHANGE_COMMAND, token);
    }

    @Override
    void completeOperation(Reply reply) {
        callback.handleSuccess(((Reply.AdminResult) reply).payload());
    }

    @Override
    void reportFailure(ErrorCode code, String message) {
        callback.handleFailure(new Failure(code, message));
    }
}
