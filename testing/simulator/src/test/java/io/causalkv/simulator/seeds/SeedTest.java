package io.causalkv.simulator.seeds;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.simulator.SeedResult;
import io.causalkv.simulator.SeedRunner;
import io.causalkv.simulator.Simulation;
import io.causalkv.simulator.SimulationReport;
import io.causalkv.simulator.host.MessageFilter;
import io.causalkv.simulator.oracle.Violation;
import io.causalkv.simulator.runtime.Trace;
import io.causalkv.simulator.scenario.ScenarioGenerator;
import io.causalkv.simulator.scenario.ScenarioKind;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SeedTest {
    private static final int SEED_COUNT = 300;

    @Test
    void findsNoViolationInTheFirstSeedsAndCoversTheRarePaths() {
        SimulationReport report = SeedRunner.runSeeds(
                0,
                SEED_COUNT,
                Math.min(4, Runtime.getRuntime().availableProcessors()),
                seed -> runSeed(seed, Trace.NONE),
                _ -> {});

        assertThat(report.violations()).isEmpty();
        assertThat(report.coverage())
                .containsKeys(
                        "disk.crashes_with_batch_in_flight",
                        "disk.unflushed_changes_lost",
                        "event.clock_corrected",
                        "event.isolated",
                        "event.rollback_detected",
                        "event.ranges_damaged",
                        "event.rows_deferred",
                        "outage.necessary_refusals",
                        "protocol.aborted_entries",
                        "protocol.requirements_logged",
                        "protocol.rows_transferred",
                        "protocol.tombstones_purged",
                        "read.cached",
                        "topology.maps",
                        "write.indeterminate",
                        "write.rejected");
    }

    /** The first seeds have too few of these scenarios to be sure that one of them destroys a write. */
    @Test
    void findsNoViolationWhenDisksAreLostOrReturn() {
        SimulationReport report = runSeeds(ScenarioKind.DISK_LOSSES, 30);
        assertThat(report.violations()).isEmpty();
        assertThat(report.coverage()).containsKeys("event.copies_returned", "oracle.lost_writes_probed");
    }

    @Test
    void findsNoViolationWhenDeadNodesAreReplacedAutomatically() {
        SimulationReport report = runSeeds(ScenarioKind.DEAD_NODES, 30);

        assertThat(report.violations()).isEmpty();
        assertThat(report.coverage())
                .containsKeys("replacement.started", "replacement.outage", "replacement.possible_loss");
    }

    @Test
    void findsNoViolationAfterRestartsBesideAnExcludedMember() {
        SimulationReport report = runSeeds(ScenarioKind.LONG_OUTAGE, 6);

        assertThat(report.violations()).isEmpty();
        assertThat(report.coverage()).containsKeys("event.exclusion_confirmed", "disk.rolled_back");
    }

    @Test
    void findsNoViolationUnderRepeatedDamage() {
        SimulationReport report = runSeeds(ScenarioKind.REPEATED_DAMAGE, 20);
        assertThat(report.violations()).isEmpty();
        assertThat(report.coverage())
                .containsKeys("fault.damaged_checkpoint", "event.ranges_restored", "topology.maps");
    }

    @Test
    void findsNoViolationWhenVolumesAreMissingAndClocksAreWrong() {
        SimulationReport report = runSeeds(ScenarioKind.VOLUME_FAULTS, 20);

        assertThat(report.violations()).isEmpty();
        assertThat(report.coverage()).containsKeys("clock.full_restarts", "oracle.lost_writes_probed");
    }

    /** About 2% of these seeds show journal/bugs/write_above_cap_stays_hidden.md, which is the only tolerated violation. */
    @Test
    void findsNoWrongAnswerOrLossAfterAHiddenRollback() {
        SimulationReport report = runSeeds(ScenarioKind.HIDDEN_ROLLBACK, 20);

        assertThat(report.violations()).hasSize((int) report.violationCount()).allMatch(SeedTest::isWriteAboveCap);
        assertThat(report.coverage()).containsKeys("disk.rolled_back", "event.gap_opened");
    }

    @ParameterizedTest
    @EnumSource(
            mode = EnumSource.Mode.EXCLUDE,
            names = {"LARGE_CLUSTER", "AGED_CLUSTER", "ROUTINE_FAILURES"})
    void findsNoViolationInEachScenario(ScenarioKind kind) {
        assertThat(runSeeds(kind, 2).violations()).isEmpty();
    }

    @ParameterizedTest
    @EnumSource(names = {"LARGE_CLUSTER", "AGED_CLUSTER", "ROUTINE_FAILURES"})
    void runsSeveralNodesPerSiteOfTheReferenceDeployment(ScenarioKind kind) {
        SeedResult result = Simulation.runScenario(
                0, ScenarioGenerator.drawLargeScenario(0, kind, 36), Trace.NONE, MessageFilter.NONE);

        assertThat(result.error()).isNull();
    }

    @Test
    void reproducesEachSeedWithAndWithoutATrace() {
        for (long seed = 0; seed < 12; seed++) {
            var firstLines = new ArrayList<String>();
            var secondLines = new ArrayList<String>();

            SeedResult untraced = runSeed(seed, Trace.NONE);
            SeedResult traced = runSeed(seed, new Trace(Trace.Level.OPERATIONS, firstLines::add));
            runSeed(seed, new Trace(Trace.Level.OPERATIONS, secondLines::add));

            assertThat(traced.digest()).isEqualTo(untraced.digest());
            assertThat(secondLines).isNotEmpty().isEqualTo(firstLines);
        }
    }

    @Test
    void reportsTheSameOnAnyNumberOfThreads() {
        assertThat(SeedRunner.runSeeds(1000, 10, 3, seed -> runSeed(seed, Trace.NONE), _ -> {}))
                .isEqualTo(SeedRunner.runSeeds(1000, 10, 1, seed -> runSeed(seed, Trace.NONE), _ -> {}));
    }

    /** See journal/bugs/gap_awaits_deferred_rows.md. */
    @Test
    void closesAGapWhoseOriginHasDeferredRows() {
        assertThat(runSeed(910341, Trace.NONE).error()).isNull();
    }

    private static boolean isWriteAboveCap(SimulationReport.FailedSeed failed) {
        return (failed.kind() == Violation.Kind.NOT_VISIBLE && failed.message().contains("exceedsCap=true"))
                || (failed.kind() == Violation.Kind.UNAVAILABLE
                        && failed.message().contains("code=CONTEXT_EXCEEDS_CAP"));
    }

    private static SimulationReport runSeeds(ScenarioKind kind, int seedCount) {
        return SeedRunner.runSeeds(
                0,
                seedCount,
                2,
                seed -> Simulation.runScenario(
                        seed, ScenarioGenerator.drawScenario(seed, kind), Trace.NONE, MessageFilter.NONE),
                _ -> {});
    }

    private static SeedResult runSeed(long seed, Trace trace) {
        return Simulation.runScenario(seed, ScenarioGenerator.drawScenario(seed, null), trace, MessageFilter.NONE);
    }
}
