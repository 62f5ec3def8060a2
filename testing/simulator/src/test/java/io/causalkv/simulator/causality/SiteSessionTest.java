package io.causalkv.simulator.causality;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.client.engine.Callback;
import io.causalkv.client.engine.EngineConfig;
import io.causalkv.client.engine.SessionState;
import io.causalkv.client.model.ReadResult;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.LeaseGrantorTerm;
import io.causalkv.core.map.Node;
import io.causalkv.core.map.Site;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.message.SiteSessionMessage;
import io.causalkv.protocol.site.LeaseGrantors;
import io.causalkv.protocol.site.SiteSession.Access;
import io.causalkv.simulator.SeedRunner;
import io.causalkv.simulator.Simulation;
import io.causalkv.simulator.SimulationReport;
import io.causalkv.simulator.host.MessageFilter;
import io.causalkv.simulator.host.SimulatedClient;
import io.causalkv.simulator.host.SimulatedNode;
import io.causalkv.simulator.oracle.CheckedSession;
import io.causalkv.simulator.oracle.CheckedSiteSession;
import io.causalkv.simulator.oracle.OperationListener;
import io.causalkv.simulator.runtime.Trace;
import io.causalkv.simulator.scenario.Fault.ClockSkew;
import io.causalkv.simulator.scenario.Fault.Direction;
import io.causalkv.simulator.scenario.Fault.LinkAction;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.scenario.Fault.SlowDisk;
import io.causalkv.simulator.scenario.MapGenerator;
import io.causalkv.simulator.scenario.ScenarioGenerator;
import io.causalkv.simulator.scenario.ScenarioKind;
import io.causalkv.simulator.scenario.Scope;
import io.causalkv.simulator.support.ScriptedCluster;
import io.causalkv.simulator.support.SiteCommandRunner;
import io.causalkv.topology.Topology;
import io.causalkv.topology.change.ChangeStepper;
import io.causalkv.topology.change.LeaseGrantorChanges;
import io.causalkv.topology.change.Step;
import io.causalkv.topology.change.Target;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Commands without a token at site 5, whose nodes have the ids from 5 and no replica. The oracle checks each one. */
class SiteSessionTest {
    private static final Site SITE = ScriptedCluster.MAP.getSites().get(5);
    private static final int FIRST_NODE = 5;
    private static final int SECOND_NODE = 6;
    private static final Key MESSAGE = ScriptedCluster.getKeys(0).getFirst();
    private static final Key LISTING = ScriptedCluster.getKeys(1).getFirst();

    private ScriptedCluster cluster;
    private SiteCommandRunner commands;
    private int[] siteNodeIds;
    /** For each message of the session that has been sent, an action that delivers it. */
    private final List<Runnable> deliveries = new ArrayList<>();

    private final List<Class<?>> messageTypes = new ArrayList<>();

    private int maxRequestDotCount;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 7})
    void readsEachWriteAtTheNextNode(int nodeCount) {
        startSite(nodeCount);
        for (int index = 0; index < 40; index++) {
            Version written = putValue(FIRST_NODE + index % nodeCount, MESSAGE).orElseThrow();
            assertThat(getVersion(FIRST_NODE + (index + 1) % nodeCount, MESSAGE))
                    .contains(written);
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"PAUSE", "KILL", "POWER_LOSS"})
    void sharesAVersionFloorThatIsBelowThePast(NodeAction action) {
        startSite(3);
        long versionFloor = putValue(FIRST_NODE, MESSAGE).orElseThrow().timestamp();
        assertThat(putValue(FIRST_NODE, LISTING)).isPresent();
        var outcomes = new ArrayList<Boolean>();
        cluster.getNode(FIRST_NODE)
                .runAction(protocol -> protocol.getSiteSession()
                        .shareResult(Context.EMPTY, versionFloor, refusal -> outcomes.add(refusal == null)));
        cluster.runUntil(() -> !outcomes.isEmpty(), SECOND);
        assertThat(outcomes).containsExactly(true);

        cluster.injectFault(action, SECOND, siteNodeIds);
        cluster.runFor(10 * SECOND);

        assertThat(putValue(SECOND_NODE, LISTING)).isPresent();
        Optional<SessionState> state = commands.runCommand(
                SECOND_NODE, Access.WRITE, (checked, callback) -> callback.handleSuccess(checked.getState()));
        assertThat(state.orElseThrow().getVersionFloor()).isEqualTo(versionFloor);
        assertThat(state.orElseThrow().getContext().getDots()).allMatch(dot -> dot.origin() < FIRST_NODE);
    }

    @Test
    void findsNoViolationInSeedsWithUsersWithoutAToken() {
        SimulationReport report = SeedRunner.runSeeds(
                300,
                60,
                2,
                seed -> Simulation.runScenario(
                        seed, ScenarioGenerator.drawScenario(seed, null), Trace.NONE, MessageFilter.NONE),
                _ -> {});

        assertThat(report.violations()).isEmpty();
        assertThat(report.coverage()).containsKeys("site_session.answered", "site_session.failed");
    }

    @Test
    void findsNoViolationInSeedsThatFailTheLeaseGrantors() {
        SimulationReport report = SeedRunner.runSeeds(
                0,
                12,
                2,
                seed -> Simulation.runScenario(
                        seed,
                        ScenarioGenerator.drawScenario(seed, ScenarioKind.SITE_SESSION),
                        Trace.NONE,
                        MessageFilter.NONE),
                _ -> {});

        assertThat(report.violations()).isEmpty();
        assertThat(report.coverage()).containsKeys("site_session.answered", "fault.lost_site_pasts", "topology.maps");
    }

    @Test
    void servesALargeSiteWithDeadNodesAndFourDeadLeaseGrantors() {
        startSite(84);
        int[] leaseGrantorIds = LeaseGrantors.selectFor(cluster.getCluster().getMap(), SITE.id()).nodeIds().stream()
                .toArray();
        cluster.injectFault(
                NodeAction.POWER_LOSS,
                600 * SECOND,
                IntStream.of(leaseGrantorIds).limit(4).toArray());
        int[] otherIds = IntStream.of(siteNodeIds)
                .filter(id -> IntStream.of(leaseGrantorIds).noneMatch(other -> other == id))
                .toArray();
        cluster.injectFault(
                NodeAction.POWER_LOSS,
                600 * SECOND,
                IntStream.of(otherIds).limit(4).toArray());
        cluster.runFor(3 * SECOND);

        for (int index = 4; index + 1 < otherIds.length; index += 2) {
            Version written = putValue(otherIds[index], MESSAGE).orElseThrow();
            assertThat(getVersion(otherIds[index + 1], MESSAGE)).contains(written);
        }
    }

    @Test
    void sendsOnlyItsStartBeforeTheFirstCommandAndNothingLongAfterTheLast() {
        startSite(3);
        cluster.startWorkload(ScriptedCluster.KEYS, 5);
        cluster.injectFault(NodeAction.KILL, SECOND, FIRST_NODE);
        cluster.runFor(6 * SECOND);
        assertThat(messageTypes).containsOnly(SiteSessionMessage.CopyRequest.class, SiteSessionMessage.CopyReply.class);
        deliveries.clear();
        cluster.runFor(2 * SECOND);
        assertThat(deliveries).isEmpty();

        assertThat(putValue(FIRST_NODE, MESSAGE)).isPresent();
        cluster.runFor(7 * SECOND);
        deliveries.clear();
        cluster.runFor(5 * SECOND);
        assertThat(deliveries).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"2,PAUSE", "2,KILL", "2,WIPE", "3,PAUSE", "3,POWER_LOSS", "3,DISK_STALL"})
    void writesWithoutAFailedNodeWhichThenReadsTheWrite(int nodeCount, NodeAction action) {
        startSite(nodeCount);
        assertThat(putValue(SECOND_NODE, MESSAGE)).isPresent();
        cluster.injectFault(action, 4 * SECOND, SECOND_NODE);

        Version written = putValue(FIRST_NODE, MESSAGE).orElseThrow();

        cluster.runFor(4 * SECOND);
        assertThat(getVersion(SECOND_NODE, MESSAGE)).contains(written);
    }

    @Test
    void usesNoLeaseThatExpiredDuringAPause() {
        startSite(3);
        assertThat(putValue(SECOND_NODE, MESSAGE)).isPresent();
        cluster.getNode(SECOND_NODE).pauseNode();
        cluster.runFor(3 * SECOND);
        Version written = putValue(FIRST_NODE, MESSAGE).orElseThrow();

        cluster.getNode(SECOND_NODE).resumeNode();

        assertThat(getVersion(SECOND_NODE, MESSAGE)).contains(written);
    }

    @ParameterizedTest
    @CsvSource({"BOTH", "INBOUND", "OUTBOUND"})
    void refusesAtANodeThatIsCutOffAndStopsWaitingForIt(Direction direction) {
        startSite(2);
        assertThat(putValue(SECOND_NODE, MESSAGE)).isPresent();
        cutSessionMessages(direction, 30 * SECOND, SECOND_NODE);
        assertThat(putValue(FIRST_NODE, MESSAGE)).isPresent();

        assertThat(getValue(SECOND_NODE, MESSAGE)).isEmpty();

        assertThat(measureMicros(() -> assertThat(putValue(FIRST_NODE, MESSAGE)).isPresent()))
                .isLessThan(300 * MILLISECOND);
        assertThat(measureMicros(
                        () -> assertThat(getValue(SECOND_NODE, MESSAGE)).isEmpty()))
                .isLessThan(250 * MILLISECOND);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 9})
    void servesUnderNewLeaseGrantorsOnlyOnceTheFormerOnesHaveStopped(int nodeCount) {
        startSite(1);
        assertThat(putValue(FIRST_NODE, MESSAGE)).isPresent();
        cluster.injectFault(LinkAction.dropMessages(Scope.EVERYTHING, Direction.BOTH), 15 * SECOND, FIRST_NODE);
        growSite(nodeCount);
        cluster.runFor(5 * SECOND);

        assertThat(putValue(SECOND_NODE, MESSAGE)).isEmpty();
        assertThat(getVersion(FIRST_NODE, MESSAGE)).isPresent();

        cluster.runFor(10 * SECOND);
        Version written = putValue(SECOND_NODE, MESSAGE).orElseThrow();
        assertThat(getVersion(FIRST_NODE, MESSAGE)).contains(written);
    }

    @Test
    void readsEachWriteWhileOldMessagesArriveLate() {
        startSite(3);
        for (int index = 0; index < 30; index++) {
            Version written = putValue(FIRST_NODE + index % 3, MESSAGE).orElseThrow();
            // Of each three messages, this delivers one again.
            List<Runnable> earlier = List.copyOf(deliveries);
            deliveries.clear();
            IntStream.range(0, earlier.size() / 3)
                    .forEach(number -> earlier.reversed().get(3 * number).run());
            assertThat(getVersion(FIRST_NODE + (index + 1) % 3, MESSAGE)).contains(written);
        }
    }

    @Test
    void waitsForAMajorityThatHasJustRestartedAfterALongOutage() {
        startSite(2);
        Version written = putValue(FIRST_NODE, MESSAGE).orElseThrow();
        cluster.injectFault(NodeAction.KILL, 9 * SECOND, 0, SECOND_NODE);
        cluster.runFor(2 * SECOND);
        assertThat(getValue(FIRST_NODE, MESSAGE)).isEmpty();

        cluster.runUntil(cluster.getNode(SECOND_NODE)::isRunning, 9 * SECOND);
        cluster.runFor(300 * MILLISECOND);

        assertThat(getVersion(FIRST_NODE, MESSAGE)).contains(written);
    }

    @Test
    void readsAtASiteThatReachesNoOtherLeaseGrantor() {
        startSite(2);
        Version written = putValue(FIRST_NODE, MESSAGE).orElseThrow();
        cutSessionMessages(Direction.BOTH, 30 * SECOND, 0, 1, 2, 3, 4);
        cluster.runFor(10 * SECOND);

        assertThat(getVersion(SECOND_NODE, MESSAGE)).contains(written);
    }

    @Test
    void refusesAStrandedDependencyAtAnotherNode() {
        startSite(2);
        readListingWithStrandedDependency();

        assertThat(getValue(SECOND_NODE, MESSAGE)).isEmpty();
        assertThat(putValue(SECOND_NODE, LISTING)).isPresent();

        cluster.runFor(40 * SECOND);
        cluster.awaitConvergence();
        assertThat(getVersion(SECOND_NODE, MESSAGE)).isPresent();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void refusesAStrandedDependencyAfterTheWholeSiteHasCrashed(int nodeCount) {
        startSite(nodeCount);
        readListingWithStrandedDependency();

        cluster.injectFault(NodeAction.KILL, SECOND, siteNodeIds);
        cluster.runFor(5 * SECOND);

        assertThat(getValue(FIRST_NODE, MESSAGE)).isEmpty();
        assertThat(getVersion(FIRST_NODE, LISTING)).isPresent();
    }

    /** Of the replicas of LISTING, node 1 is down and fenced. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void refusesAStrandedDependencyAfterTheWholeSiteHasLostPower(int nodeCount) {
        startSite(nodeCount);
        readListingWithStrandedDependency();

        cluster.injectFault(NodeAction.POWER_LOSS, SECOND, siteNodeIds);
        cluster.runFor(5 * SECOND);

        assertThat(getValue(FIRST_NODE, MESSAGE)).isEmpty();
        assertThat(getVersion(FIRST_NODE, LISTING)).isPresent();
    }

    @Test
    void addsNoBoundToThePastUnderALeaseForReads() {
        startSite(1);
        readListingWithStrandedDependency();
        cluster.injectFault(NodeAction.POWER_LOSS, SECOND, FIRST_NODE);
        cluster.runFor(5 * SECOND);

        for (int index = 0; index < 30; index++) {
            Key key = ScriptedCluster.getKeys(1).get(1);
            Version written = cluster.openSession(3).putValue(key);
            cluster.runFor(500 * MILLISECOND);
            assertThat(getVersion(FIRST_NODE, key)).contains(written);
        }

        // The stranded dot, and a shard dot for each of the three streams of the nodes 0 and 1.
        assertThat(maxRequestDotCount).isEqualTo(4);
    }

    /** A known issue: journal/bugs/rebooted_site_refuses_session.md. With its fix, the first write succeeds. */
    @Test
    void isExpectedToFailToWriteUntilTheHealAfterTheWholeSiteHasLostPower() {
        startSite(1);
        readListingWithStrandedDependency();
        cluster.injectFault(NodeAction.POWER_LOSS, SECOND, FIRST_NODE);
        cluster.runFor(5 * SECOND);

        assertThat(putValue(FIRST_NODE, LISTING)).isEmpty();

        cluster.runFor(40 * SECOND);
        assertThat(putValue(FIRST_NODE, LISTING)).isPresent();
    }

    @ParameterizedTest
    @ValueSource(ints = {300, 900})
    void writesAfterTheWholeSiteHasLostPowerWhileAnotherSiteHasASlowDisk(int diskMillis) {
        startSite(1);
        Version written = putValue(FIRST_NODE, LISTING).orElseThrow();
        cluster.injectFault(new SlowDisk(diskMillis * MILLISECOND, diskMillis * MILLISECOND), 90 * SECOND, 2);
        cluster.runFor(10 * SECOND);
        cluster.injectFault(NodeAction.POWER_LOSS, SECOND, FIRST_NODE);
        cluster.runFor(5 * SECOND);

        assertThat(getVersion(FIRST_NODE, LISTING)).contains(written);
        assertThat(putValue(FIRST_NODE, LISTING)).isPresent();
    }

    /** Node 4 keeps the gap of node 1 open, and with it the bound. That of nodes 0 and 1 in shard 0 leaves skipped ranges. */
    @Test
    void readsUnderABoundFromAShardWhoseMembersRebootedWithTheSite() {
        startSite(1);
        Version written = putValue(FIRST_NODE, MESSAGE).orElseThrow();
        cluster.injectFault(NodeAction.POWER_LOSS, 90 * SECOND, 4);
        cluster.runFor(SECOND);
        cluster.injectFault(NodeAction.POWER_LOSS, SECOND, FIRST_NODE);
        cluster.injectFault(NodeAction.POWER_LOSS, 3 * SECOND, 0, 1);
        cluster.runFor(15 * SECOND);

        assertThat(getVersion(FIRST_NODE, MESSAGE)).contains(written);
    }

    @Test
    void readsWithOneNodeDownAfterTheRemoteLeaseGrantorHasLostPowerAndWritesOnceTheNodeReturns() {
        startSite(2);
        Version written = putValue(FIRST_NODE, LISTING).orElseThrow();
        // The nodes 1 and 2 leave a cap, and node 0 is the third lease grantor.
        cluster.injectFault(NodeAction.POWER_LOSS, 90 * SECOND, 1, 2);
        cluster.injectFault(NodeAction.KILL, 20 * SECOND, SECOND_NODE);
        cluster.runFor(6 * SECOND);
        cluster.injectFault(NodeAction.POWER_LOSS, SECOND, 0);
        cluster.runFor(6 * SECOND);

        assertThat(getVersion(FIRST_NODE, LISTING)).contains(written);

        cluster.runFor(12 * SECOND);
        assertThat(putValue(FIRST_NODE, LISTING)).isPresent();
    }

    /** Only the two read-only lease grantors confirm the read, and they restart before the third returns with its intact record. */
    @Test
    void keepsAStrandedDependencyThatWasReadUnderALeaseForReads() {
        startSite(2);
        assertThat(getValue(FIRST_NODE, LISTING)).isPresent();
        cluster.injectFault(NodeAction.KILL, 25 * SECOND, SECOND_NODE);
        ScriptedCluster.Session writer = cluster.openSession(3);
        writer.getValue(MESSAGE);
        cluster.cutLinks(60 * SECOND, 0, 1, 2);
        cluster.runFor(3 * SECOND);
        writer.putValue(MESSAGE);
        cluster.injectFault(NodeAction.POWER_LOSS, 60 * SECOND, 1, 2);
        cluster.injectFault(NodeAction.POWER_LOSS, SECOND, 0);
        cluster.injectFault(NodeAction.KILL, SECOND, FIRST_NODE);
        cluster.runFor(6 * SECOND);
        Version listing = writer.putValue(LISTING);
        cluster.runFor(6 * SECOND);
        assertThat(getVersion(FIRST_NODE, LISTING)).contains(listing);

        cluster.injectFault(NodeAction.KILL, SECOND, 0, FIRST_NODE);
        cluster.runFor(15 * SECOND);

        assertThat(getValue(SECOND_NODE, MESSAGE)).isEmpty();
        assertThat(putValue(SECOND_NODE, LISTING)).isPresent();
    }

    @Test
    void writesAfterTheNodesOfAnIdleSiteHaveLostPowerOneAtATimeInAnOutage() {
        startSite(2);
        assertThat(putValue(FIRST_NODE, LISTING)).isPresent();
        cluster.injectFault(NodeAction.POWER_LOSS, 90 * SECOND, 1, 2);
        cluster.runFor(8 * SECOND);

        for (int nodeId : siteNodeIds) {
            cluster.injectFault(NodeAction.POWER_LOSS, SECOND, nodeId);
            cluster.runFor(6 * SECOND);
        }

        assertThat(putValue(FIRST_NODE, LISTING)).isPresent();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void servesAfterARestartOnAStalledLog(boolean hasOutage) {
        startSite(1);
        Version written = putValue(FIRST_NODE, LISTING).orElseThrow();
        if (hasOutage) {
            cluster.injectFault(NodeAction.POWER_LOSS, 90 * SECOND, 1, 2);
        }
        cluster.injectFault(NodeAction.DISK_STALL, 90 * SECOND, FIRST_NODE);
        cluster.runFor(3 * SECOND);

        cluster.injectFault(NodeAction.KILL, SECOND, FIRST_NODE);
        cluster.runFor(5 * SECOND);

        assertThat(getVersion(FIRST_NODE, LISTING)).contains(written);
        assertThat(putValue(FIRST_NODE, LISTING)).isPresent();
    }

    @Test
    void refusesAStrandedDependencyAfterARollbackThatNoPeerExposes() {
        startSite(1);
        cluster.getNode(FIRST_NODE).takeVolumeBackup();
        readListingWithStrandedDependency();

        cluster.getNode(FIRST_NODE).killNode();
        cluster.getNode(FIRST_NODE).restoreBackup();
        cluster.getNode(FIRST_NODE).startNode();
        cluster.runFor(5 * SECOND);

        assertThat(getValue(FIRST_NODE, MESSAGE)).isEmpty();
        assertThat(getVersion(FIRST_NODE, LISTING)).isPresent();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesAfterAnImageOfTheWholeMachineEvenAfterAnotherCrash(boolean isRebooted) {
        startSite(1);
        cluster.runFor(2 * SECOND);
        SimulatedNode node = cluster.getNode(FIRST_NODE);
        node.takeBackup();
        readListingWithStrandedDependency();

        node.killNode();
        if (isRebooted) {
            node.restoreBackup();
        } else {
            node.restoreBackupWithoutReboot();
        }
        node.startNode();
        cluster.runFor(5 * SECOND);
        assertThat(getValue(FIRST_NODE, MESSAGE)).isEmpty();
        cluster.injectFault(NodeAction.KILL, SECOND, FIRST_NODE);

        assertMessageIsRefusedUntilTheHeal();
    }

    @Test
    void refusesAfterAnImageWhoseVolumeIsNewerThanItsCounter() {
        startSite(1);
        cluster.runFor(2 * SECOND);
        SimulatedNode node = cluster.getNode(FIRST_NODE);
        node.takeBackup();
        cluster.runFor(5 * SECOND);
        assertThat(putValue(FIRST_NODE, LISTING)).isPresent();
        cluster.runFor(SECOND);
        node.retakeVolumeBackup();
        readListingWithStrandedDependency();

        node.killNode();
        node.restoreBackup();
        node.startNode();

        assertMessageIsRefusedUntilTheHeal();
    }

    @Test
    void refusesAfterAnImageThatWasTakenDuringAStallOfTheLog() {
        startSite(1);
        cluster.runFor(2 * SECOND);
        SimulatedNode node = cluster.getNode(FIRST_NODE);
        cluster.injectFault(NodeAction.DISK_STALL, 12 * SECOND, FIRST_NODE);
        cluster.runFor(3 * SECOND);
        node.takeBackupWithoutReboot();
        readListingWithStrandedDependency();

        node.killNode();
        node.restoreBackup();
        node.startNode();

        assertMessageIsRefusedUntilTheHeal();
    }

    @Test
    void trustsARecordAgainThatWasRecoveredAfterAPowerLoss() {
        startSite(1);
        assertThat(putValue(FIRST_NODE, LISTING)).isPresent();
        cluster.injectFault(NodeAction.POWER_LOSS, SECOND, FIRST_NODE);
        cluster.runFor(6 * SECOND);
        cluster.injectFault(NodeAction.POWER_LOSS, 60 * SECOND, 0, 2);
        cluster.runFor(3 * SECOND);

        cluster.injectFault(NodeAction.KILL, SECOND, FIRST_NODE);
        cluster.runFor(5 * SECOND);

        assertThat(getValue(FIRST_NODE, LISTING)).isPresent();
    }

    @ParameterizedTest
    @CsvSource({"1,DISK_FULL", "1,DISK_STALL", "2,DISK_STALL"})
    void servesWithFewDotsWhileTheLogsOfTheSiteAreStalled(int nodeCount, NodeAction action) {
        startSite(nodeCount);
        assertThat(putValue(FIRST_NODE, MESSAGE)).isPresent();
        cluster.injectFault(action, 60 * SECOND, siteNodeIds);
        cluster.runFor(3 * SECOND);

        Version foreign = cluster.openSession(3).putValue(LISTING);
        cluster.runFor(SECOND);
        assertThat(getVersion(FIRST_NODE, LISTING)).contains(foreign);
        for (int index = 0; index < 100; index++) {
            Version written = putValue(FIRST_NODE, MESSAGE).orElseThrow();
            assertThat(getVersion(FIRST_NODE + nodeCount - 1, MESSAGE)).contains(written);
        }
        assertThat(maxRequestDotCount).isBetween(1, 32);
    }

    /** Node 2 stays down, so the gaps stay open. The site's node does not log the new clock epoch. */
    @Test
    void servesOnAStalledLogAfterTheOtherNodesRestartWithANewClockEpoch() {
        startSite(1);
        Version expected = putValue(FIRST_NODE, MESSAGE).orElseThrow();
        cluster.runFor(SECOND);
        cluster.injectFault(NodeAction.DISK_STALL, 90 * SECOND, FIRST_NODE);
        cluster.injectFault(NodeAction.KILL, 90 * SECOND, 2);
        cluster.runFor(4 * SECOND);
        cluster.cutLinks(5 * SECOND, FIRST_NODE, 0, 1, 3, 4);
        cluster.injectFault(NodeAction.POWER_LOSS, SECOND, 0, 1, 3, 4);
        cluster.runFor(12 * SECOND);
        for (int index = 0; index < 3; index++) {
            assertThat(putValue(FIRST_NODE, LISTING)).isPresent();
            cluster.runFor(SECOND);
        }

        assertThat(getVersion(FIRST_NODE, MESSAGE)).contains(expected);
        ScriptedCluster.Session reader = cluster.openSession(3);
        reader.getValue(LISTING);
        assertThat(reader.getValue(MESSAGE).version()).isEqualTo(expected);
    }

    /** The frontier passes through the positions of the gap, but no write was lost in it. */
    @Test
    void servesOnAStalledLogWhileAnOriginRestartsWithAGap() {
        startSite(1);
        assertThat(putValue(FIRST_NODE, MESSAGE)).isPresent();
        cluster.injectFault(NodeAction.DISK_STALL, 60 * SECOND, FIRST_NODE);
        cluster.injectFault(NodeAction.KILL, 60 * SECOND, 2);
        cluster.runFor(4 * SECOND);
        cluster.injectFault(NodeAction.KILL, 3 * SECOND, 0);
        cluster.runFor(3 * SECOND);
        for (int index = 0; index < 400; index++) {
            commands.startCommand(
                    FIRST_NODE,
                    Access.WRITE,
                    (CheckedSession checked, Callback<Version> callback) -> checked.putValue(LISTING, 0, callback));
            cluster.runFor(10 * MILLISECOND);
        }
        cluster.runFor(3 * SECOND);

        assertThat(cluster.getCount("event.gap_opened")).isGreaterThan(cluster.getCount("event.gap_closed"));
        assertThat(getValue(FIRST_NODE, MESSAGE)).isPresent();
    }

    @Test
    void refusesAStrandedDependencyThatWasSharedDuringAStallOfTheLog() {
        startSite(1);
        cluster.runFor(2 * SECOND);
        cluster.injectFault(NodeAction.DISK_STALL, 12 * SECOND, FIRST_NODE);
        cluster.runFor(3 * SECOND);
        readListingWithStrandedDependency();

        cluster.injectFault(NodeAction.KILL, 4 * SECOND, FIRST_NODE);

        cluster.runFor(8 * SECOND);
        assertThat(getValue(FIRST_NODE, MESSAGE)).isEmpty();
        assertThat(getValue(FIRST_NODE, LISTING)).isPresent();
    }

    @Test
    void refusesAfterARollbackThatNoPeerExposesIfTheMirrorIsLostToo() {
        startSite(1);
        cluster.runFor(2 * SECOND);
        SimulatedNode node = cluster.getNode(FIRST_NODE);
        node.takeBackup();
        readListingWithStrandedDependency();

        node.killNode();
        node.restoreBackup();
        node.deleteMirroredPasts();
        node.startNode();

        assertMessageIsRefusedUntilTheHeal();
    }

    @Test
    void refusesAtARebuiltHostThatLooksLikeANewNode() {
        startSite(1);
        readListingWithStrandedDependency();

        cluster.getNode(FIRST_NODE).killNode();
        cluster.getNode(FIRST_NODE).rebuildHost();
        cluster.getNode(FIRST_NODE).startNode();

        assertMessageIsRefusedUntilTheHeal();
    }

    @Test
    void waitsForALeaseGrantorThatGetsItsTimeOnlyAtTheHeal() {
        startSite(1);
        Version written = putValue(FIRST_NODE, MESSAGE).orElseThrow();
        cluster.injectFault(LinkAction.dropMessages(Scope.EVERYTHING, Direction.BOTH), 10 * SECOND, FIRST_NODE);
        cluster.injectFault(NodeAction.KILL, SECOND, FIRST_NODE);
        cluster.runFor(2 * SECOND);
        assertThat(getValue(FIRST_NODE, MESSAGE)).isEmpty();

        cluster.runUntil(
                () -> cluster.getNode(FIRST_NODE).getProtocol().getDiagnostics().timeMicros() > 0, 5 * SECOND);
        cluster.runFor(300 * MILLISECOND);

        assertThat(getVersion(FIRST_NODE, MESSAGE)).contains(written);
    }

    @ParameterizedTest
    @EnumSource(names = {"WIPE", "OLD_DISK"})
    void resumesNoEndedTermAtANodeThatHasForgottenTheMap(NodeAction action) {
        startSite(1);
        assertThat(putValue(FIRST_NODE, MESSAGE)).isPresent();
        cluster.getNode(FIRST_NODE).takeBackup();
        growSite(9);
        cluster.runFor(8 * SECOND);
        LinkAction cut = LinkAction.dropMessages(Scope.EVERYTHING, Direction.INBOUND);
        cluster.injectFault(cut.restrictToType(PeerMessage.MapUpdate.class), 30 * SECOND, FIRST_NODE);
        cluster.injectFault(action, SECOND, FIRST_NODE);
        cluster.runFor(5 * SECOND);

        assertThat(putValue(SECOND_NODE, MESSAGE)).isPresent();
        assertThat(getValue(FIRST_NODE, MESSAGE)).isEmpty();
    }

    /** With {@code partnerIds}, the side of the removed node has a quorum of failure groups and a frontier. */
    @ParameterizedTest
    @CsvSource({"false,''", "true,''", "false,0 3"})
    void refusesAtTheSuccessorOfARemovedNodeUntilItsStopIsConfirmed(boolean isPaused, String partnerIds) {
        startSite(1);
        Version original = putValue(FIRST_NODE, MESSAGE).orElseThrow();
        int[] sideIds = Stream.of((FIRST_NODE + " " + partnerIds).split(" ", -1))
                .filter(id -> !id.isEmpty())
                .mapToInt(Integer::parseInt)
                .toArray();
        int[] otherIds = IntStream.of(0, 1, 2, 3, 4, SECOND_NODE)
                .filter(id -> !NodeSet.of(sideIds).contains(id))
                .toArray();
        cluster.injectFault(LinkAction.dropMessages(Scope.ofNodes(otherIds), Direction.BOTH), 90 * SECOND, sideIds);
        if (isPaused) {
            cluster.injectFault(NodeAction.PAUSE, 12 * SECOND, FIRST_NODE);
        }
        installMap(createMapWithoutFirstNode());
        cluster.runFor(15 * SECOND);

        assertThat(putValue(SECOND_NODE, MESSAGE)).isEmpty();
        assertThat(getVersion(FIRST_NODE, MESSAGE)).contains(original);

        cluster.getNode(FIRST_NODE).killNode();
        installMap(LeaseGrantorChanges.confirmStopped(cluster.getCluster().getMap(), NodeSet.of(FIRST_NODE)));
        cluster.runFor(SECOND);
        assertThat(putValue(SECOND_NODE, MESSAGE)).isPresent();
    }

    @Test
    void readsAtASiteThatHasLongBeenCutOff() {
        startSite(1);
        Version written = putValue(FIRST_NODE, MESSAGE).orElseThrow();
        cluster.injectFault(
                LinkAction.dropMessages(Scope.ofNodes(0, 1, 2, 3, 4), Direction.BOTH), 60 * SECOND, FIRST_NODE);
        cluster.runFor(30 * SECOND);

        assertThat(getVersion(FIRST_NODE, MESSAGE)).contains(written);
    }

    @Test
    void refusesAtNewNodesThatDoNotKnowTheFormerLeaseGrantor() {
        startSite(1);
        readListingWithStrandedDependency();
        cluster.injectFault(NodeAction.KILL, 12 * SECOND, FIRST_NODE);
        growSite(9);
        cluster.runFor(5 * SECOND);

        assertThat(getValue(SECOND_NODE, MESSAGE)).isEmpty();

        cluster.runFor(40 * SECOND);
        assertThat(getVersion(SECOND_NODE, MESSAGE)).isPresent();
    }

    @Test
    void recoversAStrandedDependencyFromTheOnlyIntactMemberOfItsMajority() {
        startSite(9);
        int[] uninformedIds = {10, 11, 12, 13};
        cutSessionMessages(Direction.BOTH, 8 * SECOND, uninformedIds);
        readListingWithStrandedDependency();

        cluster.injectFault(NodeAction.WIPE, SECOND, 5, 6, 7, 8);
        cutSessionMessages(Direction.BOTH, 7 * SECOND, 9);
        cluster.runFor(5 * SECOND);

        assertThat(getValue(FIRST_NODE, MESSAGE)).isEmpty();
        assertThat(getVersion(FIRST_NODE, LISTING)).isPresent();
    }

    @Test
    void refusesUntilTheHealIfTheOnlyNodeLosesItsDiskInAnOutage() {
        startSite(1);
        readListingWithStrandedDependency();

        cluster.injectFault(NodeAction.WIPE, SECOND, FIRST_NODE);
        cluster.runFor(5 * SECOND);
        assertThat(getValue(FIRST_NODE, MESSAGE)).isEmpty();
        cluster.injectFault(NodeAction.KILL, SECOND, FIRST_NODE);
        cluster.runFor(5 * SECOND);
        assertThat(getValue(FIRST_NODE, MESSAGE)).isEmpty();

        cluster.runFor(40 * SECOND);
        assertThat(getVersion(FIRST_NODE, MESSAGE)).isPresent();
    }

    @Test
    void refusesAfterAllRunningNodesHaveStartedWithoutDisksAndWithSlowClocks() {
        startSite(1);
        assertThat(getValue(FIRST_NODE, MESSAGE)).isPresent();
        cluster.cutLinks(60 * SECOND, 2, 0, 1);
        assertThat(putValue(FIRST_NODE, MESSAGE)).isPresent();
        cluster.injectFault(NodeAction.POWER_LOSS, 60 * SECOND, 0, 1);
        cluster.injectFault(new ClockSkew(-4 * SECOND), 60 * SECOND, 2, 3, 4, FIRST_NODE);
        List<SimulatedNode> nodes =
                IntStream.of(2, 3, 4, FIRST_NODE).mapToObj(cluster::getNode).toList();
        nodes.forEach(SimulatedNode::killNode);
        nodes.forEach(SimulatedNode::unmountVolume);
        cluster.runFor(SECOND);
        nodes.forEach(SimulatedNode::startNode);
        cluster.runFor(4 * SECOND);
        for (SimulatedNode node : nodes.subList(0, 3)) {
            node.killNode();
            node.remountVolume();
            node.startNode();
        }
        cluster.runFor(8 * SECOND);

        assertThat(getValue(FIRST_NODE, MESSAGE)).isEmpty();
    }

    @Test
    void readsAWriteRightAfterTheOnlyNodeHasLostItsDisk() {
        startSite(1);
        Version written = putValue(FIRST_NODE, MESSAGE).orElseThrow();

        cluster.injectFault(NodeAction.WIPE, MILLISECOND, FIRST_NODE);
        // The frontier stays below the write for longer than a lease.
        cluster.injectFault(
                LinkAction.dropMessages(Scope.EVERYTHING, Direction.BOTH).restrictToType(PeerMessage.class),
                3 * SECOND,
                0,
                1,
                2,
                3,
                4);
        cluster.runFor(2 * MILLISECOND);

        assertThat(getVersion(FIRST_NODE, MESSAGE).or(() -> getVersion(FIRST_NODE, MESSAGE)))
                .contains(written);
    }

    @Test
    void keepsFewDotsAndDelaysNoReadOfAnOldKeyUnderAHeavyWriteLoad() {
        startSite(3);
        assertThat(putValue(FIRST_NODE, LISTING)).isPresent();
        // The frontier of this node stops, so it cannot compact the dots that it is sent.
        cluster.injectFault(NodeAction.DISK_STALL, 60 * SECOND, 7);
        cluster.runFor(3 * SECOND);
        List<Key> keys = ScriptedCluster.getKeys(0);

        for (int index = 0; index < 200; index++) {
            for (int count = index < 100 ? 1 : 20; count > 0; count--) {
                Key key = keys.get((index + count) % keys.size());
                commands.<Version>startCommand(
                        FIRST_NODE + index % 2,
                        Access.WRITE,
                        (checked, callback) -> checked.putValue(key, 0, callback));
            }
            long latencyMicros =
                    measureMicros(() -> assertThat(getValue(7, LISTING)).isPresent());
            assertThat(latencyMicros).isLessThan((index < 5 ? 1000 : 50) * MILLISECOND);
        }

        cluster.runFor(2 * SECOND);
        assertThat(cluster.getCount("write.acknowledged")).isEqualTo(2101);
        assertThat(cluster.getCount("site_session.failed")).isZero();
        assertThat(maxRequestDotCount).isBetween(1, 40);
    }

    private void assertMessageIsRefusedUntilTheHeal() {
        cluster.runFor(5 * SECOND);
        assertThat(getValue(FIRST_NODE, MESSAGE)).isEmpty();
        cluster.runFor(40 * SECOND);
        assertThat(getVersion(FIRST_NODE, MESSAGE)).isPresent();
    }

    /** Leaves MESSAGE only on the failed nodes 0 and 1, while its third replica is live and knows nothing of it. */
    private void readListingWithStrandedDependency() {
        assertThat(getValue(FIRST_NODE, LISTING)).isPresent();
        ScriptedCluster.Session writer = cluster.openSession(3);
        writer.getValue(MESSAGE);
        cluster.cutLinks(40 * SECOND, 2, 0, 1);
        writer.putValue(MESSAGE);
        cluster.injectFault(NodeAction.POWER_LOSS, 40 * SECOND, 0, 1);
        Version listing = writer.putValue(LISTING);
        cluster.runFor(6 * SECOND);
        assertThat(getValue(FIRST_NODE, MESSAGE).orElseThrow().isFound()).isFalse();
        assertThat(getVersion(FIRST_NODE, LISTING)).contains(listing);
    }

    private static ClusterMap createMap(int nodeCount) {
        List<Node> nodes = new ArrayList<>(ScriptedCluster.MAP.getNodes());
        for (int id = FIRST_NODE + 1; id < FIRST_NODE + nodeCount; id++) {
            nodes.add(SimulatedClient.ADDRESSES
                    .allocateAddress(id, SITE, id - FIRST_NODE)
                    .toNode(id, SITE.id(), id - FIRST_NODE));
        }
        return MapGenerator.assembleMap(Topology.fromMap(ScriptedCluster.MAP), nodes, ScriptedCluster.MAP.getShards());
    }

    private void growSite(int nodeCount) {
        ClusterMap grown = createMap(nodeCount);
        ClusterMap successor = LeaseGrantorTerm.recordTerms(
                cluster.getCluster().getMap(),
                grown.createSuccessor(grown.getShards()),
                grown.getNodes(),
                _ -> true,
                false,
                _ -> 0);
        installMap(successor);
    }

    /** Returns the map with which the production stepper replaces FIRST_NODE, as dead, by SECOND_NODE. */
    private ClusterMap createMapWithoutFirstNode() {
        ClusterMap grown = createMap(2);
        ClusterMap placement = grown.createSuccessor(
                grown.getSites(),
                grown.getNodes().stream()
                        .filter(node -> node.id() != FIRST_NODE)
                        .toList(),
                grown.getKeyspaces(),
                grown.getShards(),
                grown.getRings());
        var target = new Target(1, placement, SECOND_NODE + 1, Map.of(), List.of(), NodeSet.of(FIRST_NODE), false, 1);
        Step step = new ChangeStepper().computeStep(cluster.getCluster().getMap(), target, Map.of(), NodeSet.EMPTY, 0);
        return ((Step.Install) step).map();
    }

    private void installMap(ClusterMap map) {
        cluster.getCluster().commitMap(map);
        cluster.getNode(1).runAction(protocol -> protocol.installMap(map));
    }

    private void startSite(int nodeCount) {
        siteNodeIds = IntStream.range(FIRST_NODE, FIRST_NODE + nodeCount).toArray();
        cluster = ScriptedCluster.startCluster(createMap(nodeCount), ProtocolConfig.DEFAULT);
        cluster.getCluster().setFilter(new MessageFilter() {
            @Override
            public PeerMessage filterPeerMessage(int senderId, int receiverId, PeerMessage message) {
                if (message instanceof PeerMessage.SiteSession session) {
                    messageTypes.add(session.body().getClass());
                    deliveries.add(() -> cluster.getNode(receiverId)
                            .runAction(protocol -> protocol.handleMessage(senderId, message)));
                }
                return message;
            }

            @Override
            public Request filterRequest(int nodeId, Request request) {
                if (request instanceof Request.Get get) {
                    maxRequestDotCount =
                            Math.max(maxRequestDotCount, get.context().getDotCount());
                }
                return request;
            }
        });
        var session = new CheckedSiteSession(
                cluster.getCluster(),
                cluster.testbed.ledger(),
                OperationListener.NONE,
                cluster.testbed.faults(),
                SITE.id());
        commands = new SiteCommandRunner(
                cluster,
                session,
                new SimulatedClient(cluster.getCluster(), SITE, EngineConfig.DEFAULT.withRebindEnabled(false)));
    }

    private void cutSessionMessages(Direction direction, long durationMicros, int... nodeIds) {
        cluster.injectFault(
                LinkAction.dropMessages(Scope.EVERYTHING, direction).restrictToType(PeerMessage.SiteSession.class),
                durationMicros,
                nodeIds);
    }

    private long measureMicros(Runnable action) {
        long startMicros = cluster.getCluster().getTrueTimeMicros();
        action.run();
        return cluster.getCluster().getTrueTimeMicros() - startMicros;
    }

    private Optional<Version> putValue(int nodeId, Key key) {
        return commands.runCommand(nodeId, Access.WRITE, (checked, callback) -> checked.putValue(key, 0, callback));
    }

    private Optional<Version> getVersion(int nodeId, Key key) {
        return getValue(nodeId, key).map(ReadResult::version);
    }

    private Optional<ReadResult> getValue(int nodeId, Key key) {
        return commands.runCommand(nodeId, Access.READ, (checked, callback) -> checked.getValue(key, callback));
    }
}
