package io.causalkv.client.engine;

import io.causalkv.client.model.Failure;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.core.wire.TokenKeysCodec;
import org.jspecify.annotations.Nullable;

/** Follows the user's token keys through rotations, by asking nodes that the engine is connected to anyway. */
final class TokenKeyFetcher {
    static final long REQUEST_ID = 3;

    private static final long REFRESH_INTERVAL_MICROS = 2_000_000;
    private static final long RETRY_INTERVAL_MICROS = 200_000;

    private @Nullable Callback<byte[]> listener;
    private long nextFetchMicros = Long.MAX_VALUE;
    private long replyCount;
    private @Nullable Failure lastRefusal;

    /** Returns how many outcomes the listener has received. */
    long getReplyCount() {
        return replyCount;
    }

    /** Returns the last outcome if it was a failure, and otherwise null. */
    @Nullable
    Failure getRefusal() {
        return lastRefusal;
    }

    void startFetching(Callback<byte[]> newListener) {
        listener = newListener;
        nextFetchMicros = Long.MIN_VALUE;
    }

    void fetchIfDue(Connection connection, long nowMicros) {
        if (nowMicros >= nextFetchMicros) {
            nextFetchMicros = nowMicros + RETRY_INTERVAL_MICROS;
            connection.sendRequest(new Request.Admin(REQUEST_ID, TokenKeysCodec.COMMAND, new byte[0]));
        }
    }

    void handleReply(Reply reply, long nowMicros) {
        if (listener == null
                || (reply instanceof Reply.Failure refusal && refusal.code().isRetryable())) {
            return;
        }
        nextFetchMicros = nowMicros + REFRESH_INTERVAL_MICROS;
        if (reply instanceof Reply.AdminResult result) {
            listener.handleSuccess(result.payload());
            lastRefusal = null;
        } else if (reply instanceof Reply.Failure refusal) {
            lastRefusal = new Failure(refusal.code(), "cannot fetch the user's token keys: " + refusal.message());
            listener.handleFailure(lastRefusal);
        }
        replyCount++;
    }
}
