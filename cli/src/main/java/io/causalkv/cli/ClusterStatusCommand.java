package io.causalkv.cli;

import io.causalkv.cluster.Fault;
import io.causalkv.cluster.LocalCluster;
import io.causalkv.cluster.NodeInfo;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "status", description = "Show the processes, ports and active faults of a local cluster.")
final class ClusterStatusCommand implements Callable<Integer> {
    @Mixin
    private LocalClusterOptions localCluster;

    @Mixin
    private OutputOptions output;

    private record Report(List<NodeInfo> nodes, List<String> faults) {}

    @Override
    public Integer call() throws IOException {
        return printStatus(localCluster.openCluster(), output);
    }

    static int printStatus(LocalCluster cluster, OutputOptions output) throws IOException {
        Report report = createReport(cluster);
        String scheme = cluster.readCredentials().sslContext() == null ? "http" : "https";
        output.printResult(report, () -> formatReport(report, scheme));
        return ExitStatus.SUCCESS;
    }

    /** As {@link #printStatus}, but the text form is only {@code summary}. */
    static int printSummary(LocalCluster cluster, OutputOptions output, String summary) throws IOException {
        output.printResult(createReport(cluster), () -> summary);
        return ExitStatus.SUCCESS;
    }

    private static Report createReport(LocalCluster cluster) throws IOException {
        return new Report(
                cluster.listNodes(),
                cluster.listFaults().stream().map(Fault::toString).toList());
    }

    private static String formatReport(Report report, String scheme) {
        var table = new TextTable("NODE", "STATE", "PID", "PORT", "RESP PORT", "HTTP PORT");
        for (NodeInfo node : report.nodes()) {
            table.addRow(
                    node.site() + "/" + node.index(),
                    node.state(),
                    Objects.toString(node.pid(), "-"),
                    node.port(),
                    node.respPort(),
                    node.httpPort());
        }
        var text = new StringBuilder(table.toString());
        report.faults()
                .forEach(fault -> text.append("Active fault: ").append(fault).append('\n'));
        report.nodes().stream()
                .filter(node -> node.state() == NodeInfo.State.RUNNING)
                .findFirst()
                .ifPresent(node -> text.append(
                        String.format(Locale.ROOT, "Status page: %s://%s:%d/", scheme, node.host(), node.httpPort())));
        return text.toString();
    }
}
