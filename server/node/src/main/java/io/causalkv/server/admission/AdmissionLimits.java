package io.causalkv.server.admission;

import io.causalkv.server.config.ServerLimits;
import io.causalkv.storage.io.DescriptorLimit;

/**
 * The configured limits, lowered to what the process can afford.
 *
 * <p>Clients get half of the file descriptors, and handshakes, administration and HTTP together an eighth. The store
 * takes a quarter, which leaves an eighth for peers, the log and the JVM.
 *
 * <p>The JVM allows as much direct memory as heap, so the heap's size bounds both.
 *
 * @param clientConnectionCount native and Redis clients together
 * @param reservedConnectionCount administrative connections, and as many HTTP connections
 * @param handshakeCount native connections that have not sent their hello
 * @param requestCount requests in flight
 * @param memoryBytes the limit of the {@link MemoryAccount}
 * @param loneRequestBytes what one request may hold beyond that limit while the others hold little
 */
public record AdmissionLimits(
        int clientConnectionCount,
        int reservedConnectionCount,
        int handshakeCount,
        int requestCount,
        long memoryBytes,
        long loneRequestBytes) {
    private static final int HEAP_BYTES_PER_CONNECTION = 32 << 10;

    /** In direct memory, a connection can hold an incomplete record with its read buffers, and a decrypted one of 16 KiB. */
    private static final int HEAP_BYTES_PER_TLS_CONNECTION = 64 << 10;

    private static final int HEAP_BYTES_PER_REQUEST = 8 << 10;
    private static final int HEAP_BYTES_PER_BUFFERED_BYTE = 8;

    /** The largest result of 64 MiB, with its arguments and its overhead. */
    private static final int MAX_LONE_REQUEST_BYTES = 96 << 20;

    private static final int MAX_RESERVED_CONNECTIONS = 256;
    private static final int MAX_HANDSHAKES = 1024;

    /** Returns the limits for this process. */
    public static AdmissionLimits deriveLimits(ServerLimits configured, boolean usesTls) {
        return deriveLimits(configured, usesTls, Runtime.getRuntime().maxMemory(), DescriptorLimit.readProcessLimit());
    }

    static AdmissionLimits deriveLimits(
            ServerLimits configured, boolean usesTls, long heapBytes, long descriptorCount) {
        long affordableConnections = Math.min(
                descriptorCount / 2, heapBytes / (usesTls ? HEAP_BYTES_PER_TLS_CONNECTION : HEAP_BYTES_PER_CONNECTION));
        return new AdmissionLimits(
                (int) Math.min(configured.maxConnections(), affordableConnections),
                (int) Math.min(MAX_RESERVED_CONNECTIONS, descriptorCount / 32),
                (int) Math.min(MAX_HANDSHAKES, descriptorCount / 16),
                (int) Math.min(configured.maxRequestsInFlight(), heapBytes / HEAP_BYTES_PER_REQUEST),
                Math.min(configured.clientBufferBytes(), heapBytes / HEAP_BYTES_PER_BUFFERED_BYTE),
                Math.min(MAX_LONE_REQUEST_BYTES, heapBytes * 3 / 8));
    }
}
