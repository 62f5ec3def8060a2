package io.causalkv.comparison;

import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** The order of the measurements. */
final class Comparison {
    private final Settings settings;
    private final Map<SystemName, MeasuredSystem> systems;
    private final ComparisonReport report = new ComparisonReport();

    Comparison(Settings settings, Map<SystemName, MeasuredSystem> systems) {
        this.settings = settings;
        this.systems = systems;
    }

    /** Measures every system once per round, so that a change in the machine's speed affects all of them. */
    ComparisonReport runAlternately(int roundCount) throws IOException, InterruptedException {
        for (int round = 0; round < roundCount; round++) {
            for (Map.Entry<SystemName, MeasuredSystem> entry : systems.entrySet()) {
                addMeasurement(
                        entry.getKey().toString(), round, entry.getValue().measureRound());
            }
            List<Measurement> cassandra = report.getRounds(SystemName.CASSANDRA);
            if (!cassandra.isEmpty() && systems.get(SystemName.CAUSALKV) instanceof CausalKvSystem causalKv) {
                long rate = Math.max(1, Math.round(cassandra.getLast().opsPerSecond()));
                addMeasurement(ComparisonReport.CAUSALKV_AT_CASSANDRA_RATE, round, causalKv.measureAtRate(rate));
            }
        }
        return report;
    }

    /** Finishes each system before the next, so that the disk holds the data of only one. */
    ComparisonReport runSequentially(int roundCount) throws IOException, InterruptedException {
        for (Map.Entry<SystemName, MeasuredSystem> entry : systems.entrySet()) {
            try (MeasuredSystem system = entry.getValue()) {
                for (int round = 0; round < roundCount; round++) {
                    addMeasurement(entry.getKey().toString(), round, system.measureRound());
                }
            }
        }
        return report;
    }

    /** Measures the conditional writes of Cassandra and then those of causalkv. */
    ComparisonReport runConditionalWrites(int roundCount) throws IOException, InterruptedException {
        var comparison = new ConditionalComparison(settings, report);
        if (systems.containsKey(SystemName.CASSANDRA)) {
            try (var store = new CassandraConditionalStore(settings)) {
                comparison.measureSystem(SystemName.CASSANDRA, store, roundCount);
            }
        }
        if (systems.get(SystemName.CAUSALKV) instanceof CausalKvSystem causalKv) {
            try (var store = new CausalKvConditionalStore(causalKv)) {
                comparison.measureSystem(SystemName.CAUSALKV, store, roundCount);
            }
        }
        return report;
    }

    private void addMeasurement(String name, int round, Measurement measurement) {
        report.addMeasurement(name, measurement);
        settings.progress()
                .accept(String.format(Locale.ROOT, "%s: round %d: %s", name, round + 1, measurement.formatSummary()));
    }
}
