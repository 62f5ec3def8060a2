package io.causalkv.simulator.seeds;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.simulator.Simulation;
import io.causalkv.simulator.host.MessageFilter;
import io.causalkv.simulator.runtime.Trace;
import io.causalkv.simulator.scenario.ScenarioGenerator;
import io.causalkv.simulator.scenario.ScenarioKind;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

/**
 * Seeds of the known issues that have no script. A change of timing can make a seed pass without a fix; {@code causalkv simulate} then
 * finds another with the same message.
 */
class OpenBugSeedTest {
    /** This and the next two are in journal/bugs/slow_links_delay_frontier.md. */
    @Test
    void isExpectedToFailToSettleBesideADeadMemberAndASaturatedLink() {
        assertAnySeedFails(ScenarioKind.SLOW_NODES, "does not settle", 40016, 40263, 42947);
    }

    @Test
    void isExpectedToFailToReadBesideAFailedMemberAndASaturatedLink() {
        assertAnySeedFails(ScenarioKind.SLOW_NODES, "behind the session", 40192, 40394);
    }

    @Test
    void isExpectedToFailToRunTransactionsAtALeaderWithASaturatedLink() {
        assertAnySeedFails(ScenarioKind.SLOW_NODES, "awaits the decision of a plain write", 40054, 40229, 40436);
    }

    /** See journal/bugs/l2_image_and_wipe.md. */
    @Test
    void isExpectedToFailToServeASessionAfterRestartsBesideAWipedDisk() {
        assertAnySeedFails(ScenarioKind.VOLUME_FAULTS, "code=DATA_LOST", 800008);
    }

    /** See journal/bugs/repeated_damage_returns_restored_row.md. */
    @Test
    void isExpectedToFailToKeepReplicasEqualAfterACancelledRestoreAndRepeatedDamage() {
        assertAnySeedFails(ScenarioKind.RESTORES, "only through the digest comparison", 800155, 800211);
    }

    private static void assertAnySeedFails(ScenarioKind kind, String expectedText, long... seeds) {
        boolean hasFailed = Arrays.stream(seeds)
                .mapToObj(seed -> Simulation.runScenario(
                        seed, ScenarioGenerator.drawScenario(seed, kind), Trace.NONE, MessageFilter.NONE))
                .anyMatch(result -> String.valueOf(result.error()).contains(expectedText));
        assertThat(hasFailed)
                .as("one of seeds=%s fails with '%s'", Arrays.toString(seeds), expectedText)
                .isTrue();
    }
}
