package io.causalkv.simulator;

import io.causalkv.simulator.oracle.Violation;
import io.causalkv.simulator.runtime.Counters;
import io.causalkv.simulator.scenario.ScenarioKind;
import java.util.List;
import java.util.Locale;
import java.util.SortedMap;

/**
 * The outcome of a range of seeds.
 *
 * @param violations those of the lowest failed seeds; {@code violationCount} counts all
 * @param coverage how often each operation, fault and protocol event occurred
 */
public record SimulationReport(
        long seedCount,
        long violationCount,
        List<FailedSeed> violations,
        SortedMap<String, Long> coverage,
        SortedMap<String, Counters.Distribution> distributions) {
    public record FailedSeed(long seed, ScenarioKind scenario, Violation.Kind kind, String message) {
        static FailedSeed fromError(SeedResult result, RuntimeException error) {
            if (error instanceof Violation violation) {
                return new FailedSeed(
                        result.seed(), result.scenario(), violation.getKind(), String.valueOf(error.getMessage()));
            }
            List<StackTraceElement> frames = List.of(error.getStackTrace());
            String message = error + " at " + frames.subList(0, Math.min(6, frames.size()));
            return new FailedSeed(result.seed(), result.scenario(), Violation.Kind.EXCEPTION, message);
        }

        @Override
        public String toString() {
            return String.format(Locale.ROOT, "seed %d (%s): %s: %s", seed, scenario, kind, message);
        }
    }
}
