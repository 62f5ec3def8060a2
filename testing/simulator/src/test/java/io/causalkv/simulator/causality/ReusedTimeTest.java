package io.causalkv.simulator.causality;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.Provenance;
import io.causalkv.core.context.Stamp;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.model.Row;
import io.causalkv.simulator.scenario.Fault;
import io.causalkv.simulator.scenario.Fault.Direction;
import io.causalkv.simulator.scenario.Fault.LinkAction;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.scenario.Scope;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Node 0 reboots from an image, and nodes 2, 3 and 4 restart with clocks that are 20 s behind. Only node 1 has the writes of
 * that period. Shard 0 is on nodes 0, 1 and 2.
 */
class ReusedTimeTest {
    private static final ClusterMap MAP = ScriptedCluster.createMap(List.of(List.of(0, 1, 2), List.of(0, 3, 4)));
    private static final List<Key> LOST_KEYS = ScriptedCluster.getKeys(0).subList(0, 8);
    private static final Key OTHER_SHARD_KEY = ScriptedCluster.getKeys(1).getFirst();
    private static final long HOLDER_DOWN_MICROS = 12 * SECOND;

    private ScriptedCluster cluster = ScriptedCluster.startCluster(MAP, ProtocolConfig.DEFAULT);
    private ScriptedCluster.Session writer = cluster.openSession(0);
    private List<Integer> restartedNodeIds = List.of(2, 3, 4);
    private boolean compactsToken;
    private boolean restartsAfterImage;
    private long outsiderDownMicros = 30 * SECOND;

    /** The holder learns of the gap from the frontier, and restarts before a status arrives. */
    @ParameterizedTest
    @ValueSource(ints = {2, 10})
    void regainsWritesIfTheirHolderRestartsBeforeItsFirstStatus(int runSeconds) {
        List<Version> lost = loseWrites(HOLDER_DOWN_MICROS, () -> {});
        isolateHolderFromPeers((4 + runSeconds) * SECOND);
        cluster.runFor((2 + runSeconds) * SECOND);
        assertThat(cluster.getCount("event.rollback_detected")).isZero();

        cluster.injectFault(NodeAction.KILL, 2 * SECOND, 1);

        assertRegained(lost);
    }

    /** The holder learns of the gaps from the frontier, before it has the map with the new shard. */
    @Test
    void regainsWritesOfAShardThatWasSplitWhileTheirHolderWasDown() {
        ClusterMap split = ScriptedCluster.splitFirstShard(MAP);
        List<Version> lost = loseWrites(HOLDER_DOWN_MICROS, () -> {
            cluster.getCluster().commitMap(split);
            cluster.getNode(2).runAction(protocol -> protocol.installMap(split));
        });
        assertThat(LOST_KEYS)
                .extracting(key -> split.findShard(key.getLocator()))
                .contains(split.getShards().getFirst(), split.getShards().getLast());
        isolateHolderFromPeers(6 * SECOND);
        cluster.injectFault(
                LinkAction.dropMessages(Scope.EVERYTHING, Direction.INBOUND)
                        .restrictToType(PeerMessage.MapUpdate.class),
                4 * SECOND,
                1);

        assertRegained(lost);
    }

    /** With {@code compactsToken}, only the limits of the token cover the lost writes. */
    @ParameterizedTest
    @CsvSource({"false,false", "false,true", "true,false", "true,true"})
    void refusesTokenOfTheReusedTimeUntilThePeersHaveTheLostWrites(boolean compactsToken, boolean mergesToken) {
        this.compactsToken = compactsToken;
        List<Version> lost = loseWrites(40 * SECOND, () -> {});
        assertThat(writer.checked.getState().getContext().getDots().isEmpty()).isEqualTo(compactsToken);
        cluster.runFor(20 * SECOND);
        ScriptedCluster.Session reader = cluster.openSession(2);
        reader.putValue(OTHER_SHARD_KEY);
        cluster.runFor(SECOND);
        reader.getValue(LOST_KEYS.getLast());
        reader.checked.importToken(writer.checked);
        Context token = (mergesToken ? reader : writer).checked.getState().getContext();

        assertThat(collectAnsweredVersions(token, 20 * SECOND)).containsExactly(lost.getLast());
    }

    /** The token's clock epoch is above the cluster's until node 5 returns and starts a third one. */
    @Test
    void refusesTokenWithAClockEpochOfTheLostPeriod() {
        restartsAfterImage = true;
        List<Version> lost = loseWrites(50 * SECOND, () -> {});
        cluster.runFor(12 * SECOND);
        Context token = writer.checked.getState().getContext();

        assertThat(collectAnsweredVersions(token, 43 * SECOND)).containsExactly(lost.getLast());
    }

    /** Each restart starts from a checkpoint, and adds clock epochs. Node 5, whose frontier exposes the image, stays down. */
    @Test
    void refusesTokenWithAClockEpochOfTheLostPeriodAfterFurtherRestarts() {
        restartsAfterImage = true;
        outsiderDownMicros = 130 * SECOND;
        List<Version> lost = loseWrites(130 * SECOND, () -> {});
        cluster.runFor(25 * SECOND);
        for (int index = 0; index < 10; index++) {
            cluster.injectFault(NodeAction.POWER_LOSS, SECOND, 0, 2, 3, 4);
            cluster.runFor(8 * SECOND);
        }

        // A session that has only written has no limit for node 1, which would get it refused anyway.
        Context written = writer.checked.getState().getContext();
        Context token = Context.of(0, 1).addDot(written.getDots().getLast()).withProvenance(written.getProvenance());
        assertThat(collectAnsweredVersions(token, 25 * SECOND)).containsExactly(lost.getLast());
    }

    /** Node 2 is down during the reboot from the image, so it logs no clock epoch inside the gap. */
    @ParameterizedTest
    @ValueSource(ints = {4, 5})
    void refusesTokenOfTheLostPeriodAtAReplicaThatMissedTheRestart(int featureLevel) {
        cluster = ScriptedCluster.startCluster(
                MAP.withProperties(MAP.getProperties().withFeatureLevel(featureLevel)), ProtocolConfig.DEFAULT);
        writer = cluster.openSession(0);
        restartsAfterImage = true;
        outsiderDownMicros = 60 * SECOND;
        restartedNodeIds = List.of(3, 4);
        List<Version> lost = loseWrites(60 * SECOND, () -> {});
        cluster.runFor(25 * SECOND);
        cluster.injectFault(NodeAction.POWER_LOSS, SECOND, 0, 3, 4);
        cluster.runFor(SECOND);
        cluster.getNode(2).startNode();

        Context written = writer.checked.getState().getContext();
        Context token = Context.of(0, 1).addDot(written.getDots().getLast()).withProvenance(written.getProvenance());
        assertThat(collectAnsweredVersions(token, 20 * SECOND)).isEmpty();
        assertThat(collectAnsweredVersions(token, 15 * SECOND)).containsExactly(lost.getLast());
    }

    @Test
    void refusesTokenWithAFutureClockEpoch() {
        long nowMicros = cluster.getCluster().getTrueTimeMicros();
        Context token = Context.of(0, nowMicros - SECOND)
                .withProvenance(Provenance.of(new Stamp(nowMicros + 3600 * SECOND, 0)));

        for (Context context : List.of(token, token.uniteWith(Context.of(0, 1)))) {
            assertThat(cluster.sendGet(0, OTHER_SHARD_KEY, context, Request.ReadMode.LATEST))
                    .isInstanceOfSatisfying(
                            Reply.Failure.class,
                            failure -> assertThat(failure.code()).isEqualTo(ErrorCode.TOKEN_FROM_FUTURE));
        }
    }

    @Test
    void servesEarlierTokenAfterAPowerLossFromWhichOneNodeDoesNotReturn() {
        Version expected = writer.putValue(LOST_KEYS.getFirst());
        cluster.injectFault(NodeAction.POWER_LOSS, 60 * SECOND, 1);
        cluster.injectFault(NodeAction.POWER_LOSS, SECOND, 0, 2, 3, 4, 5);
        cluster.runFor(8 * SECOND);
        ScriptedCluster.Session later = cluster.openSession(0);
        later.putValue(OTHER_SHARD_KEY);
        cluster.runFor(SECOND);
        later.getValue(OTHER_SHARD_KEY);
        cluster.injectFault(NodeAction.POWER_LOSS, SECOND, 0, 2, 3, 4, 5);
        cluster.runFor(8 * SECOND);

        assertThat(writer.getValue(LOST_KEYS.getFirst()).version()).isEqualTo(expected);
        assertThat(later.getValue(LOST_KEYS.getFirst()).version()).isEqualTo(expected);
    }

    /** Returns 11 s after the failure of node 1. {@code onRestart} runs when node 2 has just restarted. */
    private List<Version> loseWrites(long holderDownMicros, Runnable onRestart) {
        LOST_KEYS.forEach(writer::putValue);
        cluster.runFor(SECOND);
        List.of(2, 3, 4).forEach(nodeId -> cluster.getNode(nodeId).cutPower());
        cluster.runFor(SECOND);
        cluster.getNode(0).takeBackup();
        cluster.runFor(10 * SECOND);
        if (restartsAfterImage) {
            cluster.injectFault(NodeAction.POWER_LOSS, SECOND, 0, 1, 5);
        }
        cluster.runFor(9 * SECOND);
        List<Version> lost = LOST_KEYS.stream().map(writer::putValue).toList();
        cluster.runFor(SECOND);
        if (compactsToken) {
            writer.getValue(LOST_KEYS.getFirst());
        }
        cluster.injectFault(new Fault.ClockSkew(-20 * SECOND), 300 * SECOND, 0, 2, 3, 4);
        cluster.injectFault(NodeAction.KILL, outsiderDownMicros, 5);
        cluster.injectFault(NodeAction.PAUSE, holderDownMicros, 1);
        cluster.injectFault(NodeAction.OLD_DISK, SECOND, 0);
        cluster.runFor(SECOND);
        restartedNodeIds.forEach(nodeId -> cluster.getNode(nodeId).startNode());
        onRestart.run();
        cluster.runFor(100 * MILLISECOND);
        // The paused node must not find the statuses of this period in its queue.
        isolateHolderFromPeers(10 * SECOND);
        cluster.runFor(9900 * MILLISECOND);
        return lost;
    }

    /** Returns the versions of the last lost key with which nodes 0 and 2 answer {@code token} for {@code durationMicros}. */
    private Set<Version> collectAnsweredVersions(Context token, long durationMicros) {
        var answeredVersions = new HashSet<Version>();
        long endMicros = cluster.getCluster().getTrueTimeMicros() + durationMicros;
        while (cluster.getCluster().getTrueTimeMicros() < endMicros) {
            for (int nodeId : List.of(0, 2)) {
                if (cluster.sendGet(nodeId, LOST_KEYS.getLast(), token, Request.ReadMode.LATEST)
                        instanceof Reply.Value value) {
                    answeredVersions.add(value.version());
                }
            }
            cluster.runFor(10 * MILLISECOND);
        }
        return answeredVersions;
    }

    private void isolateHolderFromPeers(long durationMicros) {
        cluster.cutLinks(durationMicros, 1, 0, 2);
    }

    private void assertRegained(List<Version> lost) {
        cluster.runFor(30 * SECOND);
        for (int nodeId = 0; nodeId < 3; nodeId++) {
            assertThat(LOST_KEYS.stream().map(cluster.getNode(nodeId)::findRow))
                    .as("the rows of nodeId=%d", nodeId)
                    .extracting(Row::version)
                    .isEqualTo(lost);
        }
        assertThat(cluster.getCount("event.divergence_repaired")).isZero();
        cluster.awaitConvergence();
    }
}
