package io.causalkv.comparison;

import java.io.IOException;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Measures a system's conditional writes. Contention can lower a rate, so each load runs with the session count that is best for the system. */
record ConditionalComparison(Settings settings, ComparisonReport report) {
    private static final List<Integer> SESSION_COUNTS = List.of(1, 4, 32, 256, 2048);
    private static final int MAX_WARM_UP_SECONDS = 120;
    private static final double MAX_FAILURE_RATIO = 0.1;
    private static final Duration TRIAL_TIME = Duration.ofSeconds(3);

    void measureSystem(SystemName name, ConditionalStore store, int roundCount) throws IOException {
        settings.progress().accept(name + ": warming");
        new ConditionalLoad(store, ConditionalLoad.Kind.SPREAD_KEYS_CAS)
                .measureLoad(256, Duration.ofSeconds(Math.min(MAX_WARM_UP_SECONDS, settings.maxWarmUpSeconds())));
        Map<ConditionalLoad.Kind, Integer> sessionCounts = new EnumMap<>(ConditionalLoad.Kind.class);
        for (ConditionalLoad.Kind kind : ConditionalLoad.Kind.values()) {
            sessionCounts.put(kind, findBestSessionCount(name, store, kind));
        }
        Duration duration = Duration.ofSeconds(settings.workload().durationSeconds());
        for (int round = 0; round < roundCount; round++) {
            for (Map.Entry<ConditionalLoad.Kind, Integer> entry : sessionCounts.entrySet()) {
                report.addMeasurement(
                        formatName(name, entry.getKey()),
                        runLoad(name, store, entry.getKey(), entry.getValue(), duration));
            }
        }
    }

    static String formatName(SystemName name, ConditionalLoad.Kind kind) {
        return name + "_" + kind.name().toLowerCase(Locale.ROOT);
    }

    /** Stops at a count at which requests fail or the rate halves, since its backlog would slow the later loads. */
    private int findBestSessionCount(SystemName name, ConditionalStore store, ConditionalLoad.Kind kind)
            throws IOException {
        int bestCount = 0;
        double bestRate = -1;
        for (int sessionCount : SESSION_COUNTS) {
            Measurement trial = runLoad(name, store, kind, sessionCount, TRIAL_TIME);
            double rate = trial.opsPerSecond();
            if (bestCount > 0 && (rate < bestRate / 2 || trial.failedCount() > rate * MAX_FAILURE_RATIO)) {
                break;
            }
            if (rate > bestRate) {
                bestCount = sessionCount;
                bestRate = rate;
            }
        }
        return bestCount;
    }

    private Measurement runLoad(
            SystemName name, ConditionalStore store, ConditionalLoad.Kind kind, int sessionCount, Duration duration)
            throws IOException {
        Measurement measurement = new ConditionalLoad(store, kind).measureLoad(sessionCount, duration);
        settings.progress()
                .accept(formatName(name, kind) + ", " + sessionCount + " sessions: " + measurement.formatSummary());
        return measurement;
    }
}
