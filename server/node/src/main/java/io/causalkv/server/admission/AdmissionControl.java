package io.causalkv.server.admission;

import io.causalkv.server.config.ServerLimits;
import io.causalkv.server.metrics.ServerMetrics;
import io.causalkv.server.net.NodeLoop;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * The resources that the clients of all ports share. Only the node's loop may use its mutable parts.
 *
 * @param clientConnections native and Redis clients
 * @param administrativeConnections reserved, so that a node with its maximum of clients does not look dead
 */
public record AdmissionControl(
        AdmissionLimits limits,
        ConnectionQuota clientConnections,
        ConnectionQuota administrativeConnections,
        MemoryAccount memory,
        RequestScheduler scheduler) {

    public static AdmissionControl createControl(
            ServerLimits configured, boolean usesTls, NodeLoop loop, ServerMetrics metrics) {
        AdmissionLimits limits = AdmissionLimits.deriveLimits(configured, usesTls);
        var clientConnections = new ConnectionQuota(limits.clientConnectionCount());
        return new AdmissionControl(
                limits,
                clientConnections,
                new ConnectionQuota(limits.reservedConnectionCount()),
                new MemoryAccount(
                        limits.memoryBytes(),
                        limits.loneRequestBytes(),
                        TimeUnit.MILLISECONDS.toNanos(configured.stallTimeoutMillis()),
                        clientConnections,
                        usesTls),
                new RequestScheduler(
                        loop,
                        metrics,
                        limits.requestCount(),
                        TimeUnit.MILLISECONDS.toNanos(configured.maxQueueDelayMillis())));
    }

    public void exportGauges(Map<String, Long> target) {
        target.put("client_connections", (long) clientConnections.getCount() + administrativeConnections.getCount());
        target.put("client_connection_limit", (long) limits.clientConnectionCount());
        target.put("client_requests_in_flight", (long) scheduler.getRequestsInFlight());
        target.put("client_buffered_bytes", memory.getUsedBytes());
        target.put("client_buffer_limit_bytes", limits.memoryBytes());
    }
}
