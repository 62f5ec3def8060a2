package io.causalkv.simulator.availability;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.client.engine.Callback;
import io.causalkv.client.engine.SessionState;
import io.causalkv.client.model.Failure;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Member;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.model.Watermarks;
import io.causalkv.simulator.scenario.Fault.Direction;
import io.causalkv.simulator.scenario.Fault.LinkAction;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.scenario.Scope;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The frontier never passes all reachable replicas of a shard, and one shard's fault affects no other shard. */
class AvailabilityTest {
    /** Nodes 0 and 1 share both shards, so node 3 follows their streams too. */
    private static final ClusterMap OVERLAPPING_MAP =
            ScriptedCluster.createMap(List.of(List.of(0, 1, 2), List.of(0, 1, 3, 4)));

    private static final ClusterMap DISJOINT_MAP =
            ScriptedCluster.createMap(List.of(List.of(0, 1, 2), List.of(3, 4, 5)));
    private static final Key KEY = ScriptedCluster.getKeys(0).getFirst();
    private static final Key OTHER_SHARD_KEY = ScriptedCluster.getKeys(1).getFirst();
    private static final Key UNRELATED_KEY = ScriptedCluster.getKeys(1).getLast();
    private static final long OUTAGE_MICROS = 100 * SECOND;

    @Test
    void routesAroundFailedLinksInEitherDirection() {
        for (Direction direction : Direction.values()) {
            var cluster = ScriptedCluster.startCluster();
            cluster.injectFault(LinkAction.dropMessages(Scope.ofNodes(1, 2), direction), 8 * SECOND, 0);
            cluster.runFor(2 * SECOND);
            assertThat(cluster.sendRequest(0, cluster.createPut(KEY))).isInstanceOf(Reply.Done.class);
            cluster.runFor(4 * SECOND);
            assertThat(cluster.getDiagnostics(5).frontier().getCaps()).isEmpty();
            assertServesFrontier(cluster, 0, 1, 2);

            cluster.runFor(4 * SECOND);
            cluster.injectFault(NodeAction.KILL, OUTAGE_MICROS, 3, 4, 5);
            assertThat(cluster.sendRequest(0, cluster.createPut(KEY)))
                    .as("a write on the direct links")
                    .isInstanceOf(Reply.Done.class);
        }
    }

    @Test
    void routesToPeerThatRestartsBehindFailedLinks() {
        var cluster = ScriptedCluster.startCluster();
        cluster.cutDirectLinks(OUTAGE_MICROS, 0, 1, 2);
        cluster.runFor(3 * SECOND);
        cluster.injectFault(NodeAction.KILL, SECOND, 0);
        cluster.runFor(5 * SECOND);
        assertThat(cluster.sendRequest(0, cluster.createPut(KEY))).isInstanceOf(Reply.Done.class);
    }

    @Test
    void repeatsTransferRequestThatWasLost() {
        var cluster = ScriptedCluster.startCluster();
        cluster.injectFault(NodeAction.KILL, OUTAGE_MICROS, 1);
        cluster.cutLinks(3 * SECOND, 2, 0);
        cluster.injectFault(
                LinkAction.dropMessages(Scope.EVERYTHING, Direction.OUTBOUND)
                        .restrictToType(PeerMessage.TransferRequest.class),
                3400 * MILLISECOND,
                2);
        cluster.runFor(4200 * MILLISECOND);
        Watermarks followed =
                cluster.getDiagnostics(2).replicas().getFirst().status().findStream(0);
        assertThat(followed.decidedThrough()).isGreaterThan(cluster.getCluster().getClusterTimeMicros() - SECOND);
    }

    @Test
    void capsOnlyMemberThatNoRouteReaches() {
        var cluster = ScriptedCluster.startCluster();
        cluster.cutLinks(OUTAGE_MICROS, 0, 1, 2);
        cluster.runFor(3 * SECOND);
        for (int second = 0; second < 10; second++) {
            assertThat(cluster.getDiagnostics(5).frontier().getCappedOrigins().stream()
                            .boxed())
                    .isSubsetOf(0);
            assertServesFrontier(cluster, 1, 2);
            cluster.runFor(SECOND);
        }
        cluster.openSession(5).putValue(KEY);
    }

    @Test
    void keepsOneHalfOfEvenlyDividedShard() {
        var cluster = ScriptedCluster.startCluster(
                ScriptedCluster.createMap(List.of(List.of(0, 1, 2, 3), List.of(3, 4, 5))), ProtocolConfig.DEFAULT);
        cluster.cutLinks(OUTAGE_MICROS, 0, 2, 3);
        cluster.cutLinks(OUTAGE_MICROS, 1, 2, 3);
        cluster.runFor(10 * SECOND);
        assertThat(cluster.getDiagnostics(5).frontier().getCappedOrigins()).isEqualTo(NodeSet.of(2, 3));
        assertServesFrontier(cluster, 0, 1);
        cluster.openSession(5).putValue(KEY);
    }

    @Test
    void keepsShardReadableAfterLastSurvivorPausesOrRestarts() {
        for (NodeAction action : List.of(NodeAction.PAUSE, NodeAction.KILL, NodeAction.SHUTDOWN)) {
            var cluster = ScriptedCluster.startCluster(OVERLAPPING_MAP, ProtocolConfig.DEFAULT);
            failWithUnequalWatermarks(cluster);
            cluster.runFor(3 * SECOND);
            cluster.injectFault(action, 2 * SECOND, 2);
            cluster.runFor(6 * SECOND);
            assertServesFrontier(cluster, 2);
        }
    }

    @Test
    void countsReplicaThatReturnsJustBeforeItsPeersFail() {
        var cluster = ScriptedCluster.startCluster(OVERLAPPING_MAP, ProtocolConfig.DEFAULT);
        cluster.cutLinks(5 * SECOND, 2, 0, 1, 3, 4, 5);
        cluster.runFor(5 * SECOND + 300 * MILLISECOND);
        failWithUnequalWatermarks(cluster);
        cluster.runFor(5 * SECOND);
        assertServesFrontier(cluster, 2);
    }

    @Test
    void keepsCapOfDeadNodeWhileItsPeersAreDown() {
        var cluster = ScriptedCluster.startCluster(DISJOINT_MAP, ProtocolConfig.DEFAULT);
        cluster.injectFault(NodeAction.POWER_LOSS, OUTAGE_MICROS, 0);
        cluster.runFor(2 * SECOND);
        cluster.injectFault(NodeAction.POWER_LOSS, SECOND, 3, 4, 5);
        cluster.injectFault(NodeAction.POWER_LOSS, 10 * SECOND, 1);
        cluster.injectFault(NodeAction.POWER_LOSS, 20 * SECOND, 2);
        cluster.runFor(15 * SECOND);
        assertServesFrontier(cluster, 1);
        cluster.runFor(8 * SECOND);
        assertServesFrontier(cluster, 1, 2);
        cluster.openSession(5).putValue(KEY);
    }

    @Test
    void servesAfterRestartWhilePeersSendButHearNothing() {
        var cluster = ScriptedCluster.startCluster();
        cluster.injectFault(LinkAction.dropMessages(Scope.EVERYTHING, Direction.INBOUND), OUTAGE_MICROS, 0, 1);
        cluster.runFor(2 * SECOND);
        cluster.injectFault(NodeAction.KILL, SECOND, 2);
        cluster.runFor(4 * SECOND);
        assertServesFrontier(cluster, 2);
    }

    @Test
    void servesOtherShardsOfWipedNodeWithDeadPeer() {
        var cluster = ScriptedCluster.startCluster();
        cluster.injectFault(NodeAction.POWER_LOSS, OUTAGE_MICROS, 4);
        cluster.injectFault(NodeAction.WIPE, SECOND, 1);
        cluster.runFor(8 * SECOND);
        assertServesFrontier(cluster, 1);
    }

    @Test
    void opensStreamOfActivatedMemberWhilePeerIsDown() {
        var cluster = ScriptedCluster.startCluster();
        cluster.changeMember(new Member(3, Member.Role.JOINING, 1, 0), 1);
        cluster.runFor(3 * SECOND);
        cluster.changeMember(
                new Member(3, Member.Role.ACTIVE, 1, cluster.getCluster().getTrueTimeMicros() + SECOND), 1);
        cluster.injectFault(NodeAction.POWER_LOSS, OUTAGE_MICROS, 0);
        cluster.runFor(3 * SECOND);
        assertThat(cluster.getDiagnostics(3).available()).isTrue();
        assertThat(cluster.sendRequest(3, cluster.createPut(OTHER_SHARD_KEY))).isInstanceOf(Reply.Done.class);
        assertServesFrontier(cluster, 1, 2, 3);
    }

    @Test
    void storesWriteOfSessionThatCrossesPartition() {
        var cluster = ScriptedCluster.startCluster(DISJOINT_MAP, ProtocolConfig.DEFAULT);
        ScriptedCluster.Session crossing = openCrossingSession(cluster);
        Version hidden = crossing.putValue(OTHER_SHARD_KEY);
        cluster.runFor(3 * SECOND);
        assertThat(crossing.getValue(OTHER_SHARD_KEY).version()).isEqualTo(hidden);
        cluster.runFor(OUTAGE_MICROS);
        cluster.awaitConvergence();
        assertThat(cluster.openSession(3).getValue(OTHER_SHARD_KEY).version()).isEqualTo(hidden);
    }

    /** Node 2 is the last replica of shard 0, and lacks the end of two streams that a session has seen. */
    @Test
    void hidesWritesAboveCapOfLastReplicaWithinQuota() {
        var cluster = ScriptedCluster.startCluster(OVERLAPPING_MAP, ProtocolConfig.DEFAULT);
        failWithUnequalWatermarks(cluster);
        ScriptedCluster.Session session = openSessionPastCap(cluster);
        cluster.runFor(3 * SECOND);
        Version hidden = session.putValue(OTHER_SHARD_KEY);
        cluster.runFor(2 * SECOND);
        assertThat(session.getValue(OTHER_SHARD_KEY).version()).isEqualTo(hidden);
        assertThat(cluster.openSession(3).getValue(OTHER_SHARD_KEY).isFound()).isFalse();
        assertServesFrontier(cluster, 2);

        var failures = new ArrayList<Failure>();
        for (int count = 0; count < 8; count++) {
            session.checked.putValue(OTHER_SHARD_KEY, 3 << 20, Callback.of(_ -> {}, failures::add));
            cluster.runFor(SECOND);
        }
        cluster.runUntil(() -> !failures.isEmpty(), 10 * SECOND);
        assertThat(failures).allMatch(failure -> failure.code() == ErrorCode.CONTEXT_EXCEEDS_CAP);
        cluster.openSession(3).putValue(UNRELATED_KEY);
    }

    /** Seeds 4085541 and 923027064: a replica that had just returned put the cap below the frontier of a failed site. */
    @Test
    void showsWriteOfSessionThatIsAheadOfReturnedReplica() {
        var cluster = ScriptedCluster.startCluster(OVERLAPPING_MAP, ProtocolConfig.DEFAULT);
        cluster.cutLinks(5 * SECOND, 2, 0, 1, 3, 4, 5);
        cluster.runFor(5 * SECOND + 300 * MILLISECOND);
        failWithUnequalWatermarks(cluster);
        ScriptedCluster.Session session = openSessionPastCap(cluster);
        Version version = session.putValue(OTHER_SHARD_KEY);
        cluster.runFor(2 * SECOND);
        assertThat(cluster.openSession(3).getValue(OTHER_SHARD_KEY).version()).isEqualTo(version);
        session.putValue(OTHER_SHARD_KEY);
        assertServesFrontier(cluster, 2);
    }

    /** No reachable replica follows nodes 0 to 2, so a higher cap costs nothing. */
    @Test
    void raisesFrozenCapForHiddenWrite() {
        var cluster = ScriptedCluster.startCluster(DISJOINT_MAP, ProtocolConfig.DEFAULT);
        Version version = openCrossingSession(cluster).putValue(OTHER_SHARD_KEY);
        cluster.runFor(2 * SECOND);
        assertThat(cluster.openSession(3).getValue(OTHER_SHARD_KEY).version()).isEqualTo(version);
    }

    private static ScriptedCluster.Session openSessionPastCap(ScriptedCluster cluster) {
        Context pastCap = Context.of(0, cluster.getCluster().getTrueTimeMicros() - 100 * MILLISECOND);
        ScriptedCluster.Session session = cluster.openSession(3);
        session.checked.getState().mergeState(new SessionState(pastCap, 0));
        return session;
    }

    /** Returns a session at site 3 that has seen 4 s of the other side of a partition. */
    private static ScriptedCluster.Session openCrossingSession(ScriptedCluster cluster) {
        cluster.injectFault(LinkAction.dropMessages(Scope.ofNodes(3, 4, 5), Direction.BOTH), OUTAGE_MICROS, 0, 1, 2);
        cluster.runFor(3 * SECOND);
        ScriptedCluster.Session session = cluster.openSession(0);
        session.putValue(KEY);
        cluster.runFor(SECOND);
        session.getValue(KEY);
        session.moveToSite(3);
        return session;
    }

    /** Fails nodes 0 and 1, whose last 200 ms of heartbeats reach every peer but node 2. */
    private static void failWithUnequalWatermarks(ScriptedCluster cluster) {
        cluster.cutLinks(OUTAGE_MICROS, 0, 2);
        cluster.cutLinks(OUTAGE_MICROS, 1, 2);
        cluster.runFor(200 * MILLISECOND);
        cluster.injectFault(NodeAction.POWER_LOSS, OUTAGE_MICROS, 0, 1);
    }

    /** Asserts that the frontier is recent, and that each node serves {@link #KEY} to a session that has all of it. */
    private static void assertServesFrontier(ScriptedCluster cluster, int... nodeIds) {
        assertThat(cluster.getFrontierLagMicros(5)).isLessThan(SECOND);
        Context frontier = cluster.stampContext(5, cluster.getDiagnostics(5).frontier());
        for (int nodeId : nodeIds) {
            assertThat(cluster.sendRequest(nodeId, new Request.Get(0, KEY, frontier, Request.ReadMode.LATEST, false)))
                    .as("the reply of node %d", nodeId)
                    .isInstanceOf(Reply.Value.class);
        }
    }
}
