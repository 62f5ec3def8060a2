package io.causalkv.bench.demo;

import static io.causalkv.bench.report.ReportSummary.formatValues;

import io.causalkv.bench.demo.Screen.Style;
import io.causalkv.bench.plan.FaultPeriod;
import io.causalkv.bench.plan.RunPlan;
import io.causalkv.bench.report.TimelinePoint;
import io.causalkv.core.map.Site;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/** The demo's panel: the state of each site, and the traffic so far. Thread-safe. */
final class Dashboard {
    private static final String BARS = "▁▂▃▄▅▆▇█";
    private static final int PROGRESS_WIDTH = 32;

    private final RunPlan plan;
    private final Screen screen;
    private final List<TimelinePoint> points = new ArrayList<>();
    private final Map<Integer, SiteState> siteStates = new HashMap<>();
    private String status = "";

    private enum SiteState {
        UP("●", Style.GREEN),
        DOWN("✖", Style.RED),
        CATCHING_UP("◐", Style.YELLOW);

        private final String symbol;
        private final Style style;

        SiteState(String symbol, Style style) {
            this.symbol = symbol;
            this.style = style;
        }
    }

    Dashboard(RunPlan plan, Screen screen) {
        this.plan = plan;
        this.screen = screen;
    }

    synchronized void showProgress(String label, long completed, long total) {
        int filled = (int) (PROGRESS_WIDTH * completed / Math.max(1, total));
        showStatus(formatValues(
                "%-15s%s%s",
                label,
                screen.applyStyle(Style.CYAN, "━".repeat(filled)),
                screen.applyStyle(Style.DIM, "─".repeat(PROGRESS_WIDTH - filled))));
    }

    synchronized void showStatus(String text) {
        status = text;
        redrawPanel();
    }

    synchronized void addPoint(TimelinePoint point) {
        points.add(point);
        showProgress("second " + points.size(), points.size(), plan.workload().durationSeconds());
    }

    /** Shows the sites that {@code period} takes down. One that returns is catching up until the replicas agree. */
    synchronized void showPeriod(FaultPeriod period) {
        siteStates.replaceAll((siteId, state) -> SiteState.CATCHING_UP);
        plan.homes().stream()
                .filter(site -> period.isSiteDown(site.id()))
                .forEach(site -> siteStates.put(site.id(), SiteState.DOWN));
        redrawPanel();
    }

    synchronized void showConvergence() {
        siteStates.clear();
        redrawPanel();
    }

    /** Replaces the panel by its charts, as lines that stay. */
    synchronized void closePanel() {
        screen.setPanel(List.of());
        if (screen.isInteractive() && !points.isEmpty()) {
            screen.printLine("");
            renderCharts().forEach(screen::printLine);
        }
    }

    private void redrawPanel() {
        List<String> lines = new ArrayList<>(List.of(""));
        plan.homes().stream()
                .collect(Collectors.groupingBy(Site::region, TreeMap::new, Collectors.toList()))
                .forEach((region, sites) -> lines.add(formatValues(
                        "  %-15s%s",
                        region, sites.stream().map(this::renderSite).collect(Collectors.joining("   ")))));
        lines.add("");
        if (!points.isEmpty()) {
            lines.addAll(renderCharts());
        }
        lines.add("  " + status);
        screen.setPanel(lines);
    }

    private String renderSite(Site site) {
        SiteState state = siteStates.getOrDefault(site.id(), SiteState.UP);
        return screen.applyStyle(state.style, state.symbol + " " + site.name());
    }

    private List<String> renderCharts() {
        return List.of(
                renderChart("throughput", TimelinePoint::throughput, "%,.0f ops/s"),
                renderChart("p99 latency", TimelinePoint::p99, "%,.0f ms, WAN included"),
                renderChart("refused", TimelinePoint::refusals, "%,.0f ops/s"));
    }

    private String renderChart(String label, ToDoubleFunction<TimelinePoint> toValue, String valueFormat) {
        double maximum = Math.max(1, points.stream().mapToDouble(toValue).max().orElse(0));
        var bars = new StringBuilder();
        for (TimelinePoint point : points) {
            int level = (int) Math.round((BARS.length() - 1) * toValue.applyAsDouble(point) / maximum);
            boolean hasFault = !plan.schedule()
                    .getPeriodAt(point.second() * 1_000_000L)
                    .getFaults()
                    .isEmpty();
            bars.append(screen.applyStyle(hasFault ? Style.RED : Style.CYAN, BARS.substring(level, level + 1)));
        }
        return formatValues(
                "  %-15s%s%s  %s",
                label,
                bars,
                " ".repeat(plan.workload().durationSeconds() - points.size()),
                formatValues(valueFormat, toValue.applyAsDouble(points.getLast())));
    }
}
