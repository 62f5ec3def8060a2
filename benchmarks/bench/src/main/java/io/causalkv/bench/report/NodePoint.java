package io.causalkv.bench.report;

import io.causalkv.bench.admin.NodeMonitor;
import io.causalkv.bench.measure.NodeOutcomes;
import io.causalkv.bench.measure.NodeOutcomes.Kind;
import io.causalkv.bench.measure.Sample;
import io.causalkv.bench.report.BenchReport.BudgetMisses;
import io.causalkv.client.engine.ClientEngine;
import io.causalkv.core.ErrorCode;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/**
 * The operations that ended at one node in one second.
 *
 * @param node the node that answered, refused or timed out, or {@code client} if there was none
 */
public record NodePoint(
        String node,
        long withinBudget,
        BudgetMisses budgetMisses,
        long failedReads,
        long failedWrites,
        Map<ErrorCode, Long> errors,
        Map<ErrorCode, String> errorExamples,
        double cpuCores) {
    /** Bounds the size of a large cluster's report. */
    private static final int MAX_NODE_COUNT = 16;

    /** Lists the nodes with the most failures and budget misses, in descending order. */
    static List<NodePoint> listWorstNodes(int second, Sample sample, NodeMonitor monitor) {
        return sample.getNodeIds()
                .boxed()
                .sorted(Comparator.comparingLong(
                        nodeId -> -sample.getNodeOutcomes(nodeId).countMisses()))
                .limit(MAX_NODE_COUNT)
                .map(nodeId -> {
                    NodeOutcomes outcomes = sample.getNodeOutcomes(nodeId);
                    return new NodePoint(
                            nodeId == ClientEngine.NO_NODE ? "client" : monitor.formatNode(nodeId),
                            outcomes.getCount(Kind.WITHIN_BUDGET),
                            BudgetMisses.of(outcomes),
                            outcomes.getCount(Kind.FAILED_READ),
                            outcomes.getCount(Kind.FAILED_WRITE),
                            outcomes.getErrorCounts(),
                            outcomes.getErrorExamples(),
                            second < 0 ? 0 : monitor.getCpuCores(nodeId, second));
                })
                .toList();
    }
}
