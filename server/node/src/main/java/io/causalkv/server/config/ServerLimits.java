package io.causalkv.server.config;

/**
 * Bounds on what clients and peers can consume. A node lowers the first three to what its heap and its limit of file
 * descriptors allow.
 *
 * @param maxConnections connections of native and Redis clients
 * @param maxRequestsInFlight client requests that await a reply, over all connections
 * @param clientBufferBytes partly received requests and unsent replies, over all connections
 * @param peerBufferBytes unsent messages on one connection to a peer; further messages are dropped
 * @param stallTimeoutMillis how long a client may take to authenticate, to finish a frame, or to resume reading
 * @param maxQueueDelayMillis under sustained overload, requests that have waited this long are refused
 * @param groupCommitMicros the minimum interval between two log batches under load
 * @param pollIntervalMicros the minimum interval between two iterations of the event loop under load
 */
public record ServerLimits(
        int maxConnections,
        int maxRequestsInFlight,
        long clientBufferBytes,
        long peerBufferBytes,
        long stallTimeoutMillis,
        long maxQueueDelayMillis,
        long groupCommitMicros,
        long pollIntervalMicros) {
    public static final ServerLimits DEFAULT =
            new ServerLimits(65_536, 65_536, 128L << 20, 32L << 20, 10_000, 100, 3_400, 1_700);
}
