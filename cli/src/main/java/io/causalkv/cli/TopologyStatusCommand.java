package io.causalkv.cli;

import io.causalkv.control.ControlStatus;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.FeatureLevels;
import io.causalkv.core.map.LeaseGrantorTerm;
import io.causalkv.core.map.ReplacementPolicy;
import io.causalkv.topology.change.ChangeSummary;
import io.causalkv.topology.change.SilentNode;
import io.causalkv.topology.placement.PlacementReport;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "status", description = "Show the nodes, the voters, and what remains of the latest change.")
final class TopologyStatusCommand implements Callable<Integer> {
    @Mixin
    private ConnectionOptions connection;

    @Mixin
    private OutputOptions output;

    @Option(names = "--placement", description = "Show the current map as the command 'placement' does.")
    private boolean showPlacement;

    private record NodeRow(int id, String name, String host, int port, boolean spare) {}

    private record Report(
            int epoch,
            int featureLevel,
            int change,
            boolean complete,
            List<String> voters,
            List<NodeRow> nodes,
            ChangeSummary remaining,
            List<String> waitingFor,
            List<Integer> unconfirmedNodeIds,
            int replacementTimeoutSeconds,
            int copyMegabytesPerSecond,
            List<SilentNode> silentNodes) {}

    @Override
    public Integer call() throws IOException {
        try (var session = new TopologySession(connection, output)) {
            ControlStatus status = session.getClient().fetchStatus();
            if (showPlacement) {
                PlacementReport report = PlacementReport.createReport(status.map());
                output.printResult(report, () -> PlacementCommand.formatReport(report));
            } else {
                printStatus(status, session.getClient().fetchSilentNodes(), output);
            }
            return ExitStatus.SUCCESS;
        }
    }

    static void printStatus(ControlStatus status, List<SilentNode> silentNodes, OutputOptions output) {
        ClusterMap map = status.map();
        ReplacementPolicy policy = map.getProperties().replacementPolicy();
        var report = new Report(
                map.getEpoch(),
                map.getProperties().featureLevel(),
                status.target().version(),
                status.complete(),
                TopologySession.listNodeNames(map, status.voterIds()),
                map.getNodes().stream()
                        .map(node -> new NodeRow(
                                node.id(),
                                PlacementReport.formatNode(map, node.id()),
                                node.host(),
                                node.port(),
                                policy.spareNodeIds().contains(node.id())))
                        .toList(),
                ChangeSummary.summarizeChange(map, status.target()),
                status.waitReasons().stream()
                        .map(reason -> reason.describeReason(map))
                        .toList(),
                LeaseGrantorTerm.listUnconfirmedNodeIds(map),
                FeatureLevels.hasLevel5(map) ? policy.timeoutSeconds() : ReplacementPolicy.DISABLED,
                policy.copyMegabytesPerSecond(),
                silentNodes.stream()
                        .filter(silent -> map.findNode(silent.nodeId()) != null)
                        .toList());
        output.printResult(report, () -> formatReport(report));
    }

    private static String formatReport(Report report) {
        var table = new TextTable("NODE", "ID", "HOST", "PORT");
        report.nodes()
                .forEach(node -> table.addRow(
                        node.name() + (node.spare() ? " (spare)" : ""), node.id(), node.host(), node.port()));
        String voters = report.voters().isEmpty()
                ? "none until the first change"
                : String.join(" ", report.voters()) + " (the first leads)";
        String change = report.complete()
                ? "No change is in progress."
                : String.format(
                        Locale.ROOT,
                        "Change %d is in progress.\n%s%s",
                        report.change(),
                        PlanText.formatSummary(report.remaining()),
                        String.join("\n", report.waitingFor()));
        return String.format(
                Locale.ROOT,
                "%s\nEpoch: %d\nFeature level: %d\nVoters: %s\nCopy rate: %d MB/s\nAutomatic replacement: %s\n%s%s",
                table,
                report.epoch(),
                report.featureLevel(),
                voters,
                report.copyMegabytesPerSecond(),
                PlanText.formatReplacementTimeout(report.replacementTimeoutSeconds()),
                PlanText.joinLines(SilentNode.describeNodes(report.silentNodes()).stream()),
                change + TopologyConfirmStoppedCommand.describeUnconfirmedNodes(report.unconfirmedNodeIds()));
    }
}
