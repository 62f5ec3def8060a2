package io.causalkv.simulator.atomicity;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.simulator.Simulation;
import io.causalkv.simulator.host.MessageFilter;
import io.causalkv.simulator.runtime.Trace;
import io.causalkv.simulator.scenario.Scenario;
import io.causalkv.simulator.scenario.ScenarioGenerator;
import io.causalkv.simulator.scenario.ScenarioKind;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TransactionSeedTest {
    @ParameterizedTest
    @ValueSource(longs = {47, 69, 105, 114, 116, 133, 169, 181, 243})
    void keepsOpenDecisionsAcrossCheckpoints(long seed) {
        Scenario scenario = ScenarioGenerator.drawScenario(seed, ScenarioKind.TRANSACTIONS);

        assertThat(Simulation.runScenario(seed, scenario, Trace.NONE, MessageFilter.NONE)
                        .error())
                .isNull();
    }
}
