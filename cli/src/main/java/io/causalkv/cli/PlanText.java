package io.causalkv.cli;

import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.ReplacementPolicy;
import io.causalkv.topology.change.ChangeSummary;
import io.causalkv.topology.change.KeyspaceCost;
import io.causalkv.topology.change.PolicyChange;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Formats the parts of the plan of a topology change. Each result is empty or ends with a line break. */
final class PlanText {
    private static final List<String> BYTE_UNITS = List.of("B", "kB", "MB", "GB", "TB", "PB");

    private PlanText() {}

    static String formatPolicyChanges(List<PolicyChange> changes) {
        return joinLines(changes.stream()
                .map(change ->
                        (change.lowersProtection() ? "Lowers protection: " : "Policy: ") + change.description()));
    }

    /** Returns a phrase without a line break. */
    static String formatReplacementTimeout(int timeoutSeconds) {
        return timeoutSeconds == ReplacementPolicy.DISABLED ? "off" : "after " + timeoutSeconds + " s of silence";
    }

    static String formatReplacementChange(ClusterMap map, ClusterMap placement) {
        ReplacementPolicy current = map.getProperties().replacementPolicy();
        ReplacementPolicy next = placement.getProperties().replacementPolicy();
        return (next.timeoutSeconds() == current.timeoutSeconds()
                        ? ""
                        : "Automatic replacement: " + formatReplacementTimeout(next.timeoutSeconds()) + "\n")
                + (next.copyMegabytesPerSecond() == current.copyMegabytesPerSecond()
                        ? ""
                        : "Copy rate: " + next.copyMegabytesPerSecond() + " MB/s\n");
    }

    static String formatSummary(ChangeSummary plan) {
        return formatNames("Add", plan.addedNodes())
                + formatNames("Remove", plan.removedNodes())
                + formatNames("Unreachable, so treated as dead", plan.deadNodes())
                + String.format(
                        Locale.ROOT,
                        "Split off %d shards, and copy %d replicas: about %s of all data (the minimum is %s)\n",
                        plan.splitCount(),
                        plan.copyCount(),
                        PlacementCommand.formatPercent(plan.movedShare()),
                        PlacementCommand.formatPercent(plan.minMovedShare()))
                + PlacementCommand.formatBalance(plan.balance()) + "\n";
    }

    static String formatCosts(List<KeyspaceCost> costs) {
        return joinLines(costs.stream().map(PlanText::formatCost));
    }

    static String formatLosses(List<String> possibleLosses) {
        return joinLines(possibleLosses.stream().map(loss -> "Possible data loss: " + loss));
    }

    private static String formatCost(KeyspaceCost cost) {
        String latencies = cost.writeLatencies().stream()
                .map(latency -> String.format(
                        Locale.ROOT, "%s %.0f to %.0f ms", latency.home(), latency.beforeMs(), latency.afterMs()))
                .collect(Collectors.joining(", "));
        return "Keyspace %s: copy about %s, delete about %s; write round trips: %s"
                .formatted(
                        cost.keyspace(),
                        formatBytes(cost.copiedBytes()),
                        formatBytes(cost.deletedBytes()),
                        latencies.isEmpty() ? "unchanged" : latencies);
    }

    private static String formatBytes(long byteCount) {
        int unitIndex = Math.min((Long.toString(byteCount).length() - 1) / 3, BYTE_UNITS.size() - 1);
        return unitIndex == 0
                ? byteCount + " B"
                : String.format(
                        Locale.ROOT, "%.1f %s", byteCount / Math.pow(1000, unitIndex), BYTE_UNITS.get(unitIndex));
    }

    private static String formatNames(String label, List<String> names) {
        return names.isEmpty() ? "" : label + ": " + String.join(" ", names) + "\n";
    }

    static String joinLines(Stream<String> lines) {
        return lines.map(line -> line + "\n").collect(Collectors.joining());
    }
}
