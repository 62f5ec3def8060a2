package io.causalkv.simulator.availability;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.client.engine.Callback;
import io.causalkv.client.engine.EngineConfig;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.simulator.host.LinkRate;
import io.causalkv.simulator.host.SimulatedClient;
import io.causalkv.simulator.scenario.Fault.BandwidthLimit;
import io.causalkv.simulator.scenario.Fault.Direction;
import io.causalkv.simulator.scenario.Fault.LinkAction;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.scenario.Fault.SlowDisk;
import io.causalkv.simulator.scenario.Scope;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes that are much slower than their peers leave the frontier. */
final class LaggardTest {
    private static final Key KEY = ScriptedCluster.getKeys(0).getFirst();
    private static final Key UNCHANGED_KEY = ScriptedCluster.getKeys(0).getLast();
    private static final long FAULT_MICROS = 100 * SECOND;
    private static final long SAMPLE_INTERVAL_MICROS = 50 * MILLISECOND;

    private static final long MAX_HEALTHY_LAG_MICROS = new LaggardTest().measureHealthyLagMicros() + 60 * MILLISECOND;

    private ScriptedCluster cluster = ScriptedCluster.startCluster();

    /** Node 5 has no replica. */
    @ParameterizedTest
    @CsvSource({"0,250,5", "0,900,5", "1,900,5", "0,1500,5", "0,4000,5", "5,900,5", "0,900,4"})
    void keepsTheFrontierCurrentBesideASlowDisk(int nodeId, int latencyMillis, int featureLevel) {
        startAtFeatureLevel(featureLevel);
        slowDownDisks(latencyMillis, 20 * SECOND, nodeId);
        cluster.runFor(6 * SECOND);

        assertThat(measureMeanLagMicros(3, 14 * SECOND)).isLessThan(MAX_HEALTHY_LAG_MICROS);
        cluster.awaitConvergence();
    }

    /** A node that was isolated holds the timestamp below the start of its reports, so it cannot rejoin before its hold ends. */
    @Test
    void advancesTheFrontierWhileLaggardsReturnInQuickSuccession() {
        int laggardCount = 11;
        List<List<Integer>> replicaSets = IntStream.range(0, laggardCount + 3)
                .mapToObj(index -> List.of(3 * index, 3 * index + 1, 3 * index + 2))
                .toList();
        cluster = ScriptedCluster.startCluster(ScriptedCluster.createMap(replicaSets, 7), ProtocolConfig.DEFAULT);
        cluster.runFor(3 * SECOND);
        int[] laggardIds = IntStream.range(0, laggardCount)
                .map(index -> 3 * index + index % 3)
                .toArray();
        // Two earlier slowdowns raise the backoff to 8 s, so that the nodes return after the isolation.
        for (long periodMicros : List.of(7 * SECOND, 9 * SECOND)) {
            slowDownDisks(900, 2 * SECOND, laggardIds);
            cluster.runFor(periodMicros);
        }
        for (int index = 0; index < laggardCount; index++) {
            slowDownDisks(900, 2 * SECOND + 700 * MILLISECOND * index, laggardIds[index]);
        }
        cluster.runFor(10 * SECOND);
        cluster.injectFault(
                LinkAction.dropMessages(Scope.EVERYTHING, Direction.INBOUND)
                        .restrictToType(PeerMessage.SiteReport.class),
                2 * SECOND,
                IntStream.range(0, 3 * replicaSets.size()).toArray());
        cluster.runFor(5 * SECOND);

        runSamples(
                10 * SECOND,
                () -> assertThat(cluster.getFrontierLagMicros(3 * laggardCount + 1))
                        .isLessThan(2 * SECOND));

        assertThat(cluster.getCount("event.left_frontier")).isGreaterThanOrEqualTo(laggardCount);
        cluster.awaitConvergence();
    }

    @Test
    void leavesOutANodeThatStartsWithASlowDisk() {
        cluster.injectFault(NodeAction.POWER_LOSS, 2 * SECOND, 0);
        slowDownDisks(600, FAULT_MICROS, 0);
        cluster.runFor(15 * SECOND);

        assertThat(measureMeanLagMicros(3, 10 * SECOND)).isLessThan(MAX_HEALTHY_LAG_MICROS);
    }

    /** Node 0 is sent 100 kB of writes a second, and its links recover whenever it refuses them. No single message is slow. */
    @ParameterizedTest
    @ValueSource(ints = {4, 5})
    void servesReadsAtThePeersOfACongestedOriginAndBacksOff(int featureLevel) {
        startAtFeatureLevel(featureLevel);
        cluster.openSession(1).putValue(UNCHANGED_KEY);
        cluster.runFor(3 * SECOND);
        cluster.injectFault(new BandwidthLimit(Direction.OUTBOUND, 30_000), 60 * SECOND, 0);

        runSamples(60 * SECOND, () -> {
            Request.Write write = cluster.createPut(KEY, 5_000);
            cluster.getNode(0).runAction(protocol -> protocol.handleRequest(write, _ -> {}));
            assertServesFrontier(1);
        });

        assertThat(cluster.getCount("event.left_frontier")).isBetween(2L, 5L);
        cluster.awaitConvergence();
    }

    /** Only half of the peers of node 1 are affected, but they are all other replicas of shard 0. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void keepsTheFrontierWithTheMajorityOfAShard(boolean canDetectDelay) {
        cluster.openSession(1).putValue(UNCHANGED_KEY);
        cluster.runFor(3 * SECOND);
        if (!canDetectDelay) {
            for (Class<?> type : List.of(PeerMessage.Status.class, PeerMessage.RouteEnvelope.class)) {
                cluster.injectFault(
                        LinkAction.dropMessages(Scope.EVERYTHING, Direction.BOTH)
                                .restrictToType(type),
                        10 * SECOND,
                        1);
            }
        }
        for (Class<?> type : List.of(PeerMessage.Append.class, PeerMessage.TransferChunk.class)) {
            cluster.injectFault(
                    LinkAction.holdMessages(Scope.ofNodes(0, 2), Direction.OUTBOUND)
                            .restrictToType(type),
                    10 * SECOND,
                    1);
        }

        runSamples(10 * SECOND, () -> assertServesFrontier(0));

        cluster.awaitConvergence();
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 6})
    void leavesNobodyOutIfMostDisksAreSlow(int slowCount) {
        cluster.runFor(3 * SECOND);
        slowDownDisks(200, FAULT_MICROS, IntStream.range(0, slowCount).toArray());
        ScriptedCluster.Session session = cluster.openSession(0);

        for (Key key : ScriptedCluster.KEYS.subList(0, 30)) {
            assertThat(session.putValue(key)).isEqualTo(session.getValue(key).version());
        }

        assertThat(cluster.getCount("event.left_frontier")).isZero();
    }

    @Test
    void keepsANodeWhoseRoundTripExceedsThatOfTheTopology() {
        cluster.injectFault(
                LinkAction.delayMessages(Scope.ofNodes(0).invertScope(), Direction.BOTH, 170 * MILLISECOND),
                FAULT_MICROS,
                0);

        cluster.runFor(30 * SECOND);

        assertThat(cluster.getCount("event.left_frontier")).isZero();
    }

    @Test
    void keepsANodeThatPausesOccasionally() {
        for (int index = 0; index < 10; index++) {
            cluster.injectFault(NodeAction.PAUSE, 700 * MILLISECOND, 0);
            cluster.runFor(3 * SECOND);
        }

        assertThat(cluster.getCount("event.left_frontier")).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {300, 500, 900, 1400})
    void commitsWritesWhoseSecondCopyIsAtALaggard(int latencyMillis) {
        makeLaggards(latencyMillis, 0);
        cluster.injectFault(NodeAction.POWER_LOSS, FAULT_MICROS, 2, 4);
        cluster.runFor(3 * SECOND);

        assertServesWritesAndReads();
        assertThat(measureMeanLagMicros(3, 5 * SECOND)).isLessThan(MAX_HEALTHY_LAG_MICROS);
    }

    @ParameterizedTest
    @ValueSource(ints = {300, 900})
    void servesReadsAtALaggardThatBecomesTheSoleSurvivor(int latencyMillis) {
        makeLaggards(latencyMillis, 0);
        ScriptedCluster.Session session = cluster.openSession(3);
        Version version = session.putValue(KEY);
        cluster.injectFault(NodeAction.POWER_LOSS, FAULT_MICROS, 1, 2);
        cluster.runFor(3 * SECOND);

        for (int index = 0; index < 20; index++) {
            session.putValue(ScriptedCluster.getKeys(1).getFirst());
            assertThat(session.getValue(KEY).version()).isEqualTo(version);
            assertThat(session.getValue(UNCHANGED_KEY).version()).isNull();
            cluster.runFor(300 * MILLISECOND);
        }
    }

    @Test
    void coordinatesWritesAtLaggardsThatBecomeTheOnlySurvivors() {
        cluster = ScriptedCluster.startCluster(
                ScriptedCluster.createMap(List.of(List.of(0, 1, 2), List.of(0, 1, 2, 3, 4))), ProtocolConfig.DEFAULT);
        makeLaggards(280, 0, 1);
        cluster.injectFault(NodeAction.POWER_LOSS, FAULT_MICROS, 2);
        cluster.runFor(3 * SECOND);

        assertServesWritesAndReads();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 300, 600, 900, 1200, 1500})
    void commitsAWriteSoonAfterTheOnlyPeerOfALaggardHasRebooted(int offsetMillis) {
        makeLaggards(900, 0);
        cluster.injectFault(NodeAction.POWER_LOSS, FAULT_MICROS, 2);
        cluster.injectFault(NodeAction.POWER_LOSS, 10 * SECOND + offsetMillis * MILLISECOND, 1);
        ScriptedCluster.Session session = cluster.openSession(3);
        cluster.runFor(10_700 * MILLISECOND + offsetMillis * MILLISECOND);

        Version version = session.putValue(KEY);

        assertThat(session.getValue(KEY).version()).isEqualTo(version);
    }

    /** The two replicas lack parts of each other's streams, and each step of the laggard's catch-up takes two log batches. */
    @ParameterizedTest
    @CsvSource({"true,900,450,0", "true,900,1350,0", "true,1300,450,0", "false,1300,0,1400", "false,1300,1350,1400"})
    void commitsWritesWhileALaggardAndItsOnlyPeerCatchUp(
            boolean isReboot, int latencyMillis, int offsetMillis, int firstWriteMillis) {
        cluster.injectFault(NodeAction.POWER_LOSS, FAULT_MICROS, 2);
        cluster.startWorkload(ScriptedCluster.getKeys(0), 20);
        makeLaggards(latencyMillis, 0);
        long outageMicros = 20 * SECOND + offsetMillis * MILLISECOND;
        cluster.injectFault(
                isReboot ? NodeAction.POWER_LOSS : LinkAction.dropMessages(Scope.EVERYTHING, Direction.BOTH),
                outageMicros,
                1);
        var client = new SimulatedClient(
                cluster.getCluster(), ScriptedCluster.MAP.getSites().get(3), EngineConfig.DEFAULT);
        cluster.runFor(outageMicros + firstWriteMillis * MILLISECOND);
        var versions = new ArrayList<Version>();
        Callback<Version> callback =
                Callback.of(versions::add, failure -> assertThat(failure).isNull());

        runSamples(5 * SECOND, () -> cluster.openSession(client).checked.putValue(KEY, 0, callback));

        cluster.runUntil(() -> versions.size() == 5 * SECOND / SAMPLE_INTERVAL_MICROS, 5 * SECOND);
    }

    /** The laggard's stream bounds the fence of node 1, and advances by a whole batch while a gap of node 1 would spread. */
    @ParameterizedTest
    @ValueSource(ints = {600, 900, 1300})
    void servesReadsAfterAFencedNodeRebootsBesideALaggard(int latencyMillis) {
        cluster.openSession(1).putValue(UNCHANGED_KEY);
        makeLaggards(latencyMillis, 0);

        for (int index = 0; index < 8; index++) {
            long outageMicros = 6 * SECOND + 170 * MILLISECOND * index;
            cluster.injectFault(NodeAction.POWER_LOSS, outageMicros, 1);
            cluster.runFor(outageMicros);
            runSamples(8 * SECOND, () -> assertServesFrontier(2));
        }
    }

    @Test
    void failsWritesAtOnceBesideAFollowerThatStaysBehind() {
        cluster.injectFault(NodeAction.POWER_LOSS, FAULT_MICROS, 2);
        cluster.injectFault(NodeAction.POWER_LOSS, 5 * SECOND, 0);
        cluster.injectFault(LinkAction.dropMessages(Scope.EVERYTHING, Direction.INBOUND), FAULT_MICROS, 0);
        cluster.runFor(16 * SECOND);

        assertThat(cluster.sendRequest(1, cluster.createPut(KEY)))
                .isInstanceOfSatisfying(
                        Reply.Failure.class,
                        refusal -> assertThat(refusal.canWait()).isFalse());
    }

    @ParameterizedTest
    @ValueSource(ints = {1500, 2000, 3000})
    void relaysAStreamThatOneLinkDeliversLate(int bytesPerSecond) {
        cluster.getCluster()
                .getNetwork()
                .limitRate(new LinkRate(
                        (sender, receiver) -> sender.siteId() == 0 && receiver.siteId() == 2,
                        bytesPerSecond,
                        Long.MAX_VALUE / 2));
        cluster.startWorkload(ScriptedCluster.getKeys(0), 4);
        cluster.runFor(10 * SECOND);

        assertThat(cluster.getDiagnostics(2)
                        .replicas()
                        .getFirst()
                        .status()
                        .findStream(0)
                        .received())
                .isGreaterThan(cluster.getCluster().getTrueTimeMicros() - SECOND);
    }

    @Test
    void passesOnTheRoleOfAnAggregatorWithSlowLinks() {
        cluster = ScriptedCluster.startCluster(
                ScriptedCluster.createMap(List.of(List.of(0, 1, 2), List.of(6, 3, 4)), 2), ProtocolConfig.DEFAULT);
        int aggregatorId = cluster.getDiagnostics(0).aggregator() ? 0 : 6;
        cluster.injectFault(
                LinkAction.delayMessages(Scope.ofNodes(0, 6).invertScope(), Direction.BOTH, 450 * MILLISECOND),
                FAULT_MICROS,
                aggregatorId);
        cluster.runFor(8 * SECOND);

        assertThat(measureMeanLagMicros(3, 10 * SECOND)).isLessThan(MAX_HEALTHY_LAG_MICROS);
    }

    private void startAtFeatureLevel(int featureLevel) {
        ClusterMap map = ScriptedCluster.MAP;
        cluster = ScriptedCluster.startCluster(
                map.withProperties(map.getProperties().withFeatureLevel(featureLevel)), ProtocolConfig.DEFAULT);
    }

    private void slowDownDisks(int latencyMillis, long durationMicros, int... nodeIds) {
        cluster.injectFault(
                new SlowDisk(latencyMillis * MILLISECOND, latencyMillis * MILLISECOND), durationMicros, nodeIds);
    }

    private void makeLaggards(int latencyMillis, int... nodeIds) {
        slowDownDisks(latencyMillis, FAULT_MICROS, nodeIds);
        cluster.runFor(10 * SECOND);
        assertThat(IntStream.of(nodeIds))
                .noneMatch(nodeId -> cluster.getDiagnostics(nodeId).available());
    }

    private void assertServesWritesAndReads() {
        ScriptedCluster.Session session = cluster.openSession(3);
        for (Key key : ScriptedCluster.getKeys(0).subList(0, 20)) {
            assertThat(session.putValue(key)).isEqualTo(session.getValue(key).version());
        }
    }

    /** Reads under the frontier of another site, which any session there may have. */
    private void assertServesFrontier(int nodeId) {
        Context frontier = cluster.getDiagnostics(3).frontier();
        assertThat(cluster.sendGet(nodeId, UNCHANGED_KEY, frontier, Request.ReadMode.LATEST))
                .isInstanceOf(Reply.Value.class);
    }

    private long measureHealthyLagMicros() {
        cluster.runFor(6 * SECOND);
        return measureMeanLagMicros(3, 5 * SECOND);
    }

    private long measureMeanLagMicros(int nodeId, long durationMicros) {
        var lags = new LongSummaryStatistics();
        runSamples(durationMicros, () -> lags.accept(cluster.getFrontierLagMicros(nodeId)));
        return Math.round(lags.getAverage());
    }

    private void runSamples(long durationMicros, Runnable sampler) {
        for (long elapsedMicros = 0; elapsedMicros < durationMicros; elapsedMicros += SAMPLE_INTERVAL_MICROS) {
            cluster.runFor(SAMPLE_INTERVAL_MICROS);
            sampler.run();
        }
    }
}
