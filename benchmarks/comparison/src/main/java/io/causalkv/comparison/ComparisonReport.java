package io.causalkv.comparison;

import io.causalkv.cli.TextTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/** The measurements of each system, by round. */
final class ComparisonReport {
    static final String CAUSALKV_AT_CASSANDRA_RATE = "causalkv_at_cassandra_rate";

    private final Map<String, List<Measurement>> rounds = new LinkedHashMap<>();

    /** The median of the rounds' figures, and their range. */
    record Range(double median, double min, double max) {
        static Range of(double[] values) {
            double[] sorted = Arrays.stream(values).sorted().toArray();
            double median = (sorted[(sorted.length - 1) / 2] + sorted[sorted.length / 2]) / 2;
            return new Range(median, sorted[0], sorted[sorted.length - 1]);
        }

        String formatRange(String format) {
            return (format + " (" + format + " to " + format + ")").formatted(median, min, max);
        }
    }

    /** The JSON form. A ratio divides causalkv's operations per CPU second by a peer's in the same round. */
    record Document(Map<String, List<Measurement>> rounds, Map<String, Range> efficiencyRatios) {}

    void addMeasurement(String name, Measurement measurement) {
        rounds.computeIfAbsent(name, _ -> new ArrayList<>()).add(measurement);
    }

    List<Measurement> getRounds(SystemName system) {
        return rounds.getOrDefault(system.toString(), List.of());
    }

    boolean hasViolation() {
        return rounds.values().stream().flatMap(List::stream).anyMatch(round -> round.violationCount() > 0);
    }

    Document createDocument() {
        var ratios = new LinkedHashMap<String, Range>();
        List<Measurement> own = getRounds(SystemName.CAUSALKV);
        for (SystemName peer : List.of(SystemName.CASSANDRA, SystemName.MONGODB)) {
            List<Measurement> others = getRounds(peer);
            double[] values = IntStream.range(0, Math.min(own.size(), others.size()))
                    .mapToDouble(round -> own.get(round).opsPerServerCpuSecond()
                            / others.get(round).opsPerServerCpuSecond())
                    .toArray();
            if (values.length > 0) {
                ratios.put(peer.toString(), Range.of(values));
            }
        }
        return new Document(rounds, ratios);
    }

    String formatText() {
        var table = new TextTable(
                "system", "ops per CPU second", "ops/s", "read p99 ms", "write p99 ms", "failed", "violations");
        rounds.forEach((name, measurements) -> table.addRow(
                name,
                summarizeRounds(measurements, Measurement::opsPerServerCpuSecond)
                        .formatRange("%,.0f"),
                summarizeRounds(measurements, Measurement::opsPerSecond).formatRange("%,.0f"),
                summarizeRounds(measurements, Measurement::readP99Ms).formatRange("%.1f"),
                summarizeRounds(measurements, Measurement::writeP99Ms).formatRange("%.1f"),
                measurements.stream().mapToLong(Measurement::failedCount).sum(),
                measurements.stream().mapToLong(Measurement::violationCount).sum()));
        var text = new StringBuilder("median (range) of the rounds\n")
                .append(table.toString().stripTrailing());
        createDocument()
                .efficiencyRatios()
                .forEach((peer, ratio) ->
                        text.append("%ncausalkv / %s per CPU second: %s".formatted(peer, ratio.formatRange("%.1f"))));
        return text.toString();
    }

    private static Range summarizeRounds(List<Measurement> measurements, ToDoubleFunction<Measurement> figure) {
        return Range.of(measurements.stream().mapToDouble(figure).toArray());
    }
}
