package io.causalkv.simulator;

import io.causalkv.simulator.runtime.Counters;
import io.causalkv.simulator.scenario.ScenarioKind;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of one simulation.
 *
 * @param digest a hash of the time and order of all events
 * @param error the violation, or the exception of the code under test, that ended the run
 */
public record SeedResult(
        long seed,
        ScenarioKind scenario,
        long digest,
        Counters counters,
        @Nullable RuntimeException error) {}
