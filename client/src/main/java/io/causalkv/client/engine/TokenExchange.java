package io.causalkv.client.engine;

import io.causalkv.client.model.Failure;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.core.wire.TokenKeysCodec;

/**
 * Asks a node to verify a token that the client has no key for, and to sign it for the client's user. The node may answer
 * REPLICA_BEHIND until the frontier covers the token. That is the usual course, so each poll is a new operation, which
 * neither draws on the retry budget nor counts as a sign of an outage.
 */
final class TokenExchange implements PolledTask {
    private final Dispatcher dispatcher;
    private final byte[] token;
    private final Callback<byte[]> callback;
    private final long deadlineMicros;
    private final long lastPollMicros;
    private long nextPollMicros = Long.MIN_VALUE;
    private boolean finished;

    TokenExchange(Dispatcher dispatcher, byte[] token, Callback<byte[]> callback) {
        this.dispatcher = dispatcher;
        this.token = token;
        this.callback = callback;
        long nowMicros = dispatcher.host.getMonotonicMicros();
        deadlineMicros = nowMicros + dispatcher.config.timeoutMicros();
        lastPollMicros =
                Math.min(nowMicros + TokenCompaction.MAX_WAIT_MICROS, deadlineMicros - ClientEngine.TICK_MICROS);
    }

    @Override
    public boolean isFinished() {
        return finished;
    }

    @Override
    public void advanceTask() {
        long nowMicros = dispatcher.host.getMonotonicMicros();
        if (nowMicros >= nextPollMicros
                || (nextPollMicros != Long.MAX_VALUE && dispatcher.getTerminalFailure() != null)) {
            nextPollMicros = Long.MAX_VALUE;
            new Poll().startOperation(nowMicros, deadlineMicros);
        }
    }

    private final class Poll extends Operation {
        Poll() {
            super(
                    TokenExchange.this.dispatcher,
                    TokenExchange.this.dispatcher.createRoutingKey(
                            TokenExchange.this.dispatcher.host.getRandom().nextLong()));
            quota = dispatcher.partQuota;
        }

        @Override
        Request createRequest(long id, boolean lastResort, long nowMicros) {
            return new Request.Admin(id, TokenKeysCodec.EXCHANGE_COMMAND, token);
        }

        @Override
        void recordAttemptFailure(ErrorCode code, boolean mayHaveRun) {
            if (code == ErrorCode.REPLICA_BEHIND) {
                failWithLastCause();
            }
        }

        @Override
        void completeOperation(Reply reply) {
            finished = true;
            callback.handleSuccess(((Reply.AdminResult) reply).payload());
        }

        @Override
        void reportFailure(ErrorCode code, String message) {
            long dueMicros = dispatcher.host.getMonotonicMicros() + RECHECK_MICROS;
            if (code == ErrorCode.REPLICA_BEHIND && dueMicros < lastPollMicros) {
                nextPollMicros = dueMicros;
            } else {
                finished = true;
                callback.handleFailure(new Failure(code, message));
            }
        }
    }
}
