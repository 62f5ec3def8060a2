package io.causalkv.monitoring;

import io.causalkv.monitoring.NodeSummary.Control;
import io.causalkv.monitoring.NodeSummary.Load;
import io.causalkv.protocol.NodeDiagnostics;
import io.causalkv.protocol.ShardCondition;
import io.causalkv.protocol.model.Watermarks;
import io.causalkv.server.NodeContext;
import io.causalkv.server.admin.Json;
import io.causalkv.server.admin.NodeStatus;
import io.causalkv.server.metrics.RequestKind;
import io.causalkv.server.metrics.RequestRecorder;
import io.causalkv.topology.change.SilentNode;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Summarizes the local node. Rates are differences between samples, which are taken only on demand. */
final class NodeSampler {
    private static final long MAX_INTERVAL_MILLIS = 5000;
    private static final long FIRST_INTERVAL_MILLIS = 250;

    private final NodeContext node;
    private final Executor executor;
    private volatile @Nullable Sample previous;

    private record Sample(
            long timeMillis,
            long requestCount,
            long refusalCount,
            NodeStatus status,
            RequestRecorder.Snapshot requests,
            double stalledShare,
            NodeDiagnostics diagnostics,
            List<ShardCondition> shards,
            @Nullable Control control) {}

    NodeSampler(NodeContext node, Executor executor) {
        this.node = node;
        this.executor = executor;
    }

    /** Calls must not overlap. */
    CompletableFuture<NodeSummary> fetchSummary() {
        return takeSample().thenCompose(sample -> {
            Sample earlier = previous;
            if (earlier != null && sample.timeMillis - earlier.timeMillis <= MAX_INTERVAL_MILLIS) {
                return CompletableFuture.completedFuture(createSummary(earlier, sample));
            }
            Executor delayed =
                    CompletableFuture.delayedExecutor(FIRST_INTERVAL_MILLIS, TimeUnit.MILLISECONDS, executor);
            return CompletableFuture.completedFuture(sample)
                    .thenComposeAsync(_ -> takeSample(), delayed)
                    .thenApply(later -> createSummary(sample, later));
        });
    }

    private CompletableFuture<Sample> takeSample() {
        return node.runAdminCommand(SilentNode.COMMAND, new byte[0])
                .thenApplyAsync(json -> List.of(Json.decode(json, SilentNode[].class)), executor)
                .exceptionally(_ -> List.of()) // The node runs no control plane.
                .thenCompose(silentNodes ->
                        node.fetchStatus().thenComposeAsync(status -> createSample(status, silentNodes), executor));
    }

    private CompletableFuture<Sample> createSample(NodeStatus status, List<SilentNode> silentNodes) {
        long requestCount = sumMetrics(status, "get_requests_total")
                + sumMetrics(status, "scan_requests_total")
                + sumMetrics(status, "transaction_requests_total")
                + sumMetrics(status, "write_requests_total");
        long refusalCount = sumMetrics(status, "refusals_total");
        Control control = status.metrics().containsKey("control_leader")
                ? new Control(
                        sumMetrics(status, "control_leader") > 0,
                        sumMetrics(status, "control_missing_voters"),
                        silentNodes)
                : null;
        return node.queryProtocol(protocol -> new Sample(
                status.uptimeMillis(),
                requestCount,
                refusalCount,
                status,
                node.getAdmission().scheduler().takeRequestSnapshot(),
                node.getAdmission().scheduler().computeStalledShare(),
                protocol.getDiagnostics(),
                protocol.listShardConditions(),
                control));
    }

    private static long sumMetrics(NodeStatus status, String namePrefix) {
        return status.metrics().entrySet().stream()
                .filter(metric -> metric.getKey().startsWith(namePrefix))
                .mapToLong(Map.Entry::getValue)
                .sum();
    }

    private NodeSummary createSummary(Sample earlier, Sample later) {
        previous = later;
        double seconds = Math.max(1, later.timeMillis - earlier.timeMillis) / 1000.0;
        var condition = new NodeCondition(later.diagnostics);
        var load = new Load(
                Math.round((later.requestCount - earlier.requestCount) / seconds),
                Math.round((later.refusalCount - earlier.refusalCount) / seconds),
                condition.getFrontierLagMicros() / 1000);
        return new NodeSummary(
                later.diagnostics.nodeId(),
                condition.getState(),
                load,
                condition.findCatchUp(),
                later.shards,
                later.control,
                createActivity(earlier.status, later, condition),
                null);
    }

    private static NodeActivity createActivity(NodeStatus earlier, Sample later, NodeCondition condition) {
        ToLongFunction<String> getIncrease = name -> sumMetrics(later.status, name) - sumMetrics(earlier, name);
        long logWriteMicros = Math.max(
                getIncrease.applyAsLong("storage_log_write_micros_total")
                        / Math.max(1, getIncrease.applyAsLong("storage_log_batches_total")),
                sumMetrics(later.status, "storage_log_pending_micros"));
        var summarizer = new ActivitySummarizer(later.requests);
        return new NodeActivity(
                new NodeActivity.Speed(
                        summarizer.computeP99Millis(Set.of(RequestKind.GET, RequestKind.SCAN)),
                        summarizer.computeP99Millis(Set.of(RequestKind.WRITE, RequestKind.TRANSACTION)),
                        logWriteMicros / 1000.0,
                        later.stalledShare,
                        condition.getReplicationLagMicros() / 1000,
                        sumMetrics(later.status, "storage_store_disk_bytes"),
                        sumMetrics(later.status, "storage_free_disk_bytes")),
                condition.findOldestStream().map(Watermarks::origin).orElse(-1),
                summarizer.listKeyRates(),
                summarizer.listKeyspaceRates(),
                summarizer.listUserRates(),
                summarizer.listSlowRequests());
    }
}
