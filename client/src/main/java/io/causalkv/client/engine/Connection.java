package io.causalkv.client.engine;

import io.causalkv.core.wire.Request;

/** An ordered stream of requests to one node. The first request is a {@link Request.Hello}. */
public interface Connection {
    /** Sends a request, or buffers it until the connection is established. The reply may arrive within the call. */
    void sendRequest(Request request);

    /** Sends a request that is large or has a large reply, if possible without delaying the others. */
    default void sendBulkRequest(Request request) {
        sendRequest(request);
    }

    /** Drops the request with {@code id} if none of it has been sent, and returns whether it did. It then gets no reply. */
    default boolean tryWithdrawRequest(long id) {
        return false;
    }

    /** Closes the connection. The engine ignores later calls to its listener. */
    void close();
}
