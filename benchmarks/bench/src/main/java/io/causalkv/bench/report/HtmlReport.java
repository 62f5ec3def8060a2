package io.causalkv.bench.report;

import static io.causalkv.bench.report.ReportSummary.formatValues;

import io.causalkv.bench.admin.NodeUsage;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Renders a report as one page, with no script and no outside asset. */
public final class HtmlReport {
    private final BenchReport report;
    private final StringBuilder html = new StringBuilder();

    private HtmlReport(BenchReport report) {
        this.report = report;
    }

    public static String renderPage(BenchReport report) throws IOException {
        var page = new HtmlReport(report);
        page.appendHeader();
        page.appendTiles();
        page.appendFindings();
        page.appendCharts();
        page.appendFigures();
        page.appendNodes();
        return page.html.append("</main></body></html>\n").toString();
    }

    static String escapeText(String text) {
        return text.replace("&", "&amp;")
                .replace("<", "&lt;")
                .replace(">", "&gt;")
                .replace("\"", "&quot;");
    }

    private void appendHeader() throws IOException {
        String styleSheet;
        try (InputStream input = Objects.requireNonNull(HtmlReport.class.getResourceAsStream("report.css"))) {
            styleSheet = new String(input.readAllBytes(), StandardCharsets.UTF_8);
        }
        String name = escapeText(report.run().workload());
        html.append("""
                <!DOCTYPE html>
                <html lang="en"><head><meta charset="utf-8">
                <meta name="viewport" content="width=device-width, initial-scale=1">
                <meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">
                <title>causalkv bench: %s</title><style>%s</style></head>
                <body><main><h1>causalkv bench: %s</h1><p class="muted">%s; started %s</p><p class="verdict %s">%s</p>
                """.formatted(
                        name,
                        styleSheet,
                        name,
                        escapeText(ReportSummary.formatTitle(report)),
                        escapeText(report.run().startTime()),
                        report.passed() ? "passed" : "failed",
                        escapeText(ReportSummary.formatVerdict(report))));
    }

    private void appendTiles() {
        Double convergence = report.convergenceS();
        html.append("<div class=\"tiles\">");
        appendTile(formatValues("%,.0f", report.opsPerSecond()), "operations a second");
        appendTile(formatValues("%,.0f", report.opsPerServerCpuSecond()), "per server CPU second");
        appendTile(formatValues("%.2f%%", 100 * report.withinBudgetFraction()), "within the latency budget");
        appendTile(formatValues("%,d", report.avoidableRefusals()), "avoidable refusals");
        appendTile(convergence == null ? "never" : formatValues("%.1f s", convergence), "until the replicas agreed");
        html.append("</div>\n");
    }

    private void appendTile(String value, String label) {
        html.append("<div><b>%s</b><span class=\"muted\">%s</span></div>".formatted(value, label));
    }

    private void appendFindings() {
        BenchReport.Checks checks = report.checks();
        Stream.of(checks.problems(), checks.violations())
                .flatMap(List::stream)
                .forEach(finding -> html.append("<pre>%s</pre>".formatted(escapeText(finding.toString()))));
        for (BenchReport.FaultWindow fault : report.faults()) {
            html.append(formatValues(
                    "<span class=\"key shaded\">%.1f to %.1f s: %s</span>",
                    fault.startS(), fault.endS(), escapeText(fault.description())));
        }
    }

    private void appendCharts() {
        List<SvgChart> charts = List.of(
                new SvgChart(report, "Operations a second", false)
                        .addLine("successful", TimelinePoint::throughput)
                        .addLine("failed", TimelinePoint::refusals)
                        .addLine("avoidably", TimelinePoint::avoidableRefusals),
                new SvgChart(report, "p99 latency, ms", true)
                        .addLine("local read", TimelinePoint::localReadP99)
                        .addLine("remote read", TimelinePoint::remoteReadP99)
                        .addLine("write", TimelinePoint::writeP99),
                new SvgChart(report, "Within the latency budget, %", false)
                        .addLine("share", point -> 100 * point.withinBudgetFraction()),
                new SvgChart(report, "Slowest visibility probe, ms", true)
                        .addLine("maximum", TimelinePoint::visibilityMaxMs),
                new SvgChart(report, "CPU of all nodes, cores", false).addLine("cores", TimelinePoint::serverCores),
                new SvgChart(report, "Memory of all nodes, GiB", false)
                        .addLine("resident", point -> point.serverResidentBytes() / 0x1p30)
                        .addLine("heap in use", point -> point.serverHeapBytes() / 0x1p30));
        html.append("<div class=\"charts\">");
        charts.forEach(chart -> html.append(chart.renderFigure()));
        html.append("</div>\n");
    }

    private void appendFigures() {
        html.append("<h2>Figures</h2><table class=\"figures\">");
        ReportSummary.listFigures(report)
                .forEach((label, value) ->
                        html.append("<tr><th>%s</th><td>%s</td></tr>".formatted(escapeText(label), escapeText(value))));
        html.append("</table>\n");
    }

    private void appendNodes() {
        html.append("""
                <h2>Nodes</h2><table class="nodes"><tr><th>node</th><th>CPU cores</th><th>resident MiB</th>
                <th>MiB to peers</th><th>MiB to disk</th><th>MiB from disk</th><th>GC ms</th><th>restarts</th></tr>
                """);
        for (NodeUsage node : report.nodes()) {
            html.append(formatValues(
                    "<tr><td>%s</td><td>%.2f</td>" + "<td>%,d</td>".repeat(6) + "</tr>\n",
                    escapeText(node.node()),
                    node.cpuCores(),
                    node.maxResidentBytes() >> 20,
                    node.peerSentBytes() >> 20,
                    node.diskWrittenBytes() >> 20,
                    node.diskReadBytes() >> 20,
                    node.gcMillis(),
                    node.restartCount()));
        }
        html.append("</table>\n");
    }
}
