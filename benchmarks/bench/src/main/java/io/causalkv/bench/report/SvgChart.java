package io.causalkv.bench.report;

import static io.causalkv.bench.report.HtmlReport.escapeText;
import static io.causalkv.bench.report.ReportSummary.formatValues;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToDoubleFunction;

/** A line chart of a run's timeline, with the faults shaded. The style sheet of {@link HtmlReport} colors it. */
final class SvgChart {
    private static final int WIDTH = 560;
    private static final int HEIGHT = 220;
    private static final int LEFT = 52;
    private static final int RIGHT = WIDTH - 14;
    private static final int TOP = 10;
    private static final int BOTTOM = HEIGHT - 24;

    private final BenchReport report;
    private final String title;
    private final boolean logarithmic;
    private final List<Line> lines = new ArrayList<>();

    private record Line(String label, double[] values) {}

    SvgChart(BenchReport report, String title, boolean logarithmic) {
        this.report = report;
        this.title = title;
        this.logarithmic = logarithmic;
    }

    SvgChart addLine(String label, ToDoubleFunction<TimelinePoint> toValue) {
        lines.add(
                new Line(label, report.timeline().stream().mapToDouble(toValue).toArray()));
        return this;
    }

    String renderFigure() {
        var html = new StringBuilder("<figure><figcaption><b>")
                .append(escapeText(title))
                .append("</b>");
        for (int index = 0; lines.size() > 1 && index < lines.size(); index++) {
            html.append(formatValues("<span class=\"key c%d\">%s</span>", index, escapeText(lines.get(index).label)));
        }
        html.append(formatValues(
                "</figcaption><svg viewBox=\"0 0 %d %d\" role=\"img\" aria-label=\"%s\">",
                WIDTH, HEIGHT, escapeText(title)));
        List<Double> ticks = computeValueTicks();
        appendFaults(html);
        appendAxes(html, ticks);
        for (int index = 0; index < lines.size(); index++) {
            appendLine(html, index, ticks);
        }
        appendTooltips(html);
        return html.append("</svg></figure>\n").toString();
    }

    private void appendFaults(StringBuilder html) {
        report.faults().stream()
                .map(fault -> formatValues(
                        "<rect class=\"fault\" x=\"%.1f\" y=\"%d\" width=\"%.1f\" height=\"%d\"/>",
                        toX(fault.startS()), TOP, toX(fault.endS()) - toX(fault.startS()), BOTTOM - TOP))
                .distinct()
                .forEach(html::append);
    }

    private void appendAxes(StringBuilder html, List<Double> ticks) {
        for (double tick : ticks) {
            double y = toY(tick, ticks);
            html.append(formatValues(
                    "<path class=\"grid\" d=\"M%d %.1fH%d\"/><text x=\"%d\" y=\"%.1f\" text-anchor=\"end\">%s</text>",
                    LEFT, y, RIGHT, LEFT - 6, y + 4, formatNumber(tick)));
        }
        int durationSeconds = report.run().durationS();
        int step = (int) Math.max(1, computeStep(durationSeconds / 8.0));
        for (int second = 0; second <= durationSeconds; second += step) {
            html.append(formatValues(
                    "<text x=\"%.1f\" y=\"%d\" text-anchor=\"middle\">%d s</text>", toX(second), HEIGHT - 6, second));
        }
    }

    /** On a logarithmic scale, a second with no measurement interrupts the line. */
    private void appendLine(StringBuilder html, int lineIndex, List<Double> ticks) {
        html.append(formatValues("<path class=\"line c%d\" d=\"", lineIndex));
        double[] values = lines.get(lineIndex).values;
        boolean connected = false;
        for (int second = 0; second < values.length; second++) {
            boolean drawn = !logarithmic || values[second] > 0;
            if (drawn) {
                html.append(formatValues(
                        connected ? "L%.1f %.1f" : "M%.1f %.1fh0", toX(second + 0.5), toY(values[second], ticks)));
            }
            connected = drawn;
        }
        html.append("\"/>");
    }

    private void appendTooltips(StringBuilder html) {
        int secondCount = report.timeline().size();
        for (int second = 0; second < secondCount; second += Math.ceilDiv(secondCount, RIGHT - LEFT)) {
            html.append(formatValues(
                    "<rect class=\"hover\" x=\"%.1f\" y=\"%d\" width=\"%.1f\" height=\"%d\"><title>second %d",
                    toX(second), TOP, Math.max(1, toX(1) - LEFT), BOTTOM - TOP, second));
            for (Line line : lines) {
                html.append(formatValues("\n%s: %,.1f", escapeText(line.label), line.values[second]));
            }
            html.append("</title></rect>");
        }
    }

    /** Returns at least two ascending ticks that enclose all values. */
    private List<Double> computeValueTicks() {
        double minimum = 1;
        double maximum = 0;
        for (Line line : lines) {
            for (double value : line.values) {
                maximum = Math.max(maximum, value);
                minimum = value > 0 ? Math.min(minimum, value) : minimum;
            }
        }
        double step = computeStep(maximum > 0 ? maximum / 5 : 1);
        List<Double> ticks = new ArrayList<>(List.of(logarithmic ? Math.pow(10, Math.floor(Math.log10(minimum))) : 0));
        do {
            ticks.add(logarithmic ? ticks.getLast() * 10 : ticks.size() * step);
        } while (ticks.getLast() < maximum);
        return ticks;
    }

    private double toX(double seconds) {
        return LEFT + (RIGHT - LEFT) * seconds / report.run().durationS();
    }

    private double toY(double value, List<Double> ticks) {
        double fraction = logarithmic
                ? Math.log(value / ticks.getFirst()) / Math.log(ticks.getLast() / ticks.getFirst())
                : value / ticks.getLast();
        return BOTTOM - (BOTTOM - TOP) * fraction;
    }

    /** Returns the smallest number from {@code minimum} up that is 1, 2 or 5 times a power of ten. */
    private static double computeStep(double minimum) {
        double power = Math.pow(10, Math.floor(Math.log10(minimum)));
        double ratio = minimum / power;
        return power * (ratio <= 1 ? 1 : ratio <= 2 ? 2 : ratio <= 5 ? 5 : 10);
    }

    private static String formatNumber(double value) {
        if (value >= 1e3) {
            return value >= 1e6 ? formatNumber(value / 1e6) + "M" : formatNumber(value / 1e3) + "k";
        }
        return new BigDecimal(value, new MathContext(3)).stripTrailingZeros().toPlainString();
    }
}
