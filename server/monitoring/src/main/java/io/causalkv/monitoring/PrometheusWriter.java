package io.causalkv.monitoring;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Writes integer samples in the Prometheus text format, and converts their times to seconds, its base unit. */
final class PrometheusWriter {
    private static final String PREFIX = "causalkv_";
    private static final Pattern SAMPLE_NAME = Pattern.compile(
            "(?<base>\\w+?)(?<unit>_nanos|_micros|_millis)?(?<suffix>_total|_bucket|_count|_sum)?(?<labels>\\{.*})?");
    private static final Pattern BUCKET_LABEL = Pattern.compile("\\{le=\"(\\d+)\"}");
    private static final Map<String, Integer> UNIT_EXPONENTS = Map.of("_nanos", 9, "_micros", 6, "_millis", 3);

    private final Map<String, Family> families = new TreeMap<>();

    private record Family(String type, List<Line> lines) {}

    /** Lines are ordered by {@code bucketBound}, which is the maximum for all but finite histogram buckets. */
    private record Line(long bucketBound, String text) {}

    /** Returns the exported name, without the prefix, of the metric that {@code sampleName} belongs to. */
    static String getFamilyName(String sampleName) {
        return getFamilyName(parseName(sampleName));
    }

    /** Adds a sample. A name such as {@code write_micros_total{site="a"}} gives the unit, the type and the labels. */
    void addSample(String name, long value) {
        Matcher parts = parseName(name);
        String suffix = getGroup(parts, "suffix");
        String labels = getGroup(parts, "labels");
        int exponent = UNIT_EXPONENTS.getOrDefault(getGroup(parts, "unit"), 0);
        long bucketBound = Long.MAX_VALUE;
        Matcher bucket = BUCKET_LABEL.matcher(labels);
        if (bucket.matches()) {
            bucketBound = Long.parseLong(bucket.group(1));
            labels = "{le=\"" + formatValue(bucketBound, exponent) + "\"}";
        }
        boolean isCount = suffix.equals("_bucket") || suffix.equals("_count");
        String text = PREFIX + getStem(parts) + suffix + labels + " " + formatValue(value, isCount ? 0 : exponent);
        String type = suffix.equals("_total") ? "counter" : isHistogram(parts) ? "histogram" : "gauge";
        families.computeIfAbsent(getFamilyName(parts), _ -> new Family(type, new ArrayList<>()))
                .lines()
                .add(new Line(bucketBound, text));
    }

    /** Returns the samples, with the HELP text of each family that {@code helpTexts} has. */
    String formatText(Map<String, String> helpTexts) {
        var text = new StringBuilder();
        families.forEach((name, family) -> {
            if (helpTexts.containsKey(name)) {
                text.append("# HELP %s%s %s\n".formatted(PREFIX, name, helpTexts.get(name)));
            }
            text.append("# TYPE %s%s %s\n".formatted(PREFIX, name, family.type()));
            family.lines().stream()
                    .sorted(Comparator.comparingLong(Line::bucketBound))
                    .forEach(line -> text.append(line.text()).append('\n'));
        });
        return text.toString();
    }

    private static Matcher parseName(String name) {
        Matcher parts = SAMPLE_NAME.matcher(name);
        if (!parts.matches()) {
            throw new IllegalArgumentException("name=%s is not a metric name".formatted(name));
        }
        return parts;
    }

    private static String getFamilyName(Matcher parts) {
        return getStem(parts) + (isHistogram(parts) ? "" : getGroup(parts, "suffix"));
    }

    private static String getStem(Matcher parts) {
        return parts.group("base") + (parts.group("unit") == null ? "" : "_seconds");
    }

    /** All histograms are of durations. */
    private static boolean isHistogram(Matcher parts) {
        return parts.group("unit") != null && getGroup(parts, "suffix").matches("_bucket|_count|_sum");
    }

    private static String getGroup(Matcher parts, String name) {
        return parts.group(name) == null ? "" : parts.group(name);
    }

    private static String formatValue(long value, int exponent) {
        return BigDecimal.valueOf(value, exponent).stripTrailingZeros().toPlainString();
    }
}
