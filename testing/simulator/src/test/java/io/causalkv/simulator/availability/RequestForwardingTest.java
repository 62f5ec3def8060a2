package io.causalkv.simulator.availability;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.client.model.Failure;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Keyspace;
import io.causalkv.core.map.Site;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.simulator.scenario.Fault;
import io.causalkv.simulator.scenario.Fault.Direction;
import io.causalkv.simulator.scenario.Fault.LinkAction;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.scenario.MapGenerator;
import io.causalkv.simulator.scenario.Scope;
import io.causalkv.simulator.support.ScriptedCluster;
import io.causalkv.topology.Topology;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Site 5 loses its links to the replicas of shard 0. Its node has no replica, and reaches them through relays. */
final class RequestForwardingTest {
    private static final Key KEY = ScriptedCluster.getKeys(0).getFirst();
    private static final int GATEWAY_ID = 5;
    private static final long OUTAGE_MICROS = 60 * SECOND;

    private ScriptedCluster cluster = ScriptedCluster.startCluster();

    @ParameterizedTest
    @EnumSource(Direction.class)
    void servesAClientThatReachesNoReplica(Direction direction) {
        ScriptedCluster.Session session = cluster.openSession(GATEWAY_ID);
        Version version = session.putValue(KEY);
        cutLinks(direction, 0, 1, 2);
        cluster.runFor(3 * SECOND);

        assertThat(session.getValue(KEY).version()).isEqualTo(version);
        // The pauses exceed the time for which a node keeps an unused route. A new connection would take over 2 s.
        for (int index = 0; index < 5; index++) {
            cluster.runFor(5 * SECOND);
            long startMicros = cluster.getCluster().getTrueTimeMicros();
            assertThat(session.putValue(KEY)).isEqualTo(session.getValue(KEY).version());
            assertThat(cluster.getCluster().getTrueTimeMicros() - startMicros).isLessThan(2 * SECOND);
        }
        assertThat(cluster.openSession(GATEWAY_ID).getValues(ScriptedCluster.getKeys(0)))
                .hasSameSizeAs(ScriptedCluster.getKeys(0));
    }

    @Test
    void readsFromASoleSurvivorBehindAFailedLink() {
        Version version = cluster.openSession(3).putValue(KEY);
        cluster.runFor(SECOND);
        cluster.injectFault(NodeAction.POWER_LOSS, OUTAGE_MICROS, 1, 2);
        cutLinks(Direction.BOTH, 0);
        cluster.runFor(3 * SECOND);

        assertThat(cluster.openSession(GATEWAY_ID).getValue(KEY).version()).isEqualTo(version);
    }

    @Test
    void writesIfTheOnlyReachableReplicaHasAStalledDisk() {
        cluster.injectFault(NodeAction.DISK_STALL, OUTAGE_MICROS, 2);
        cutLinks(Direction.BOTH, 0, 1);
        cluster.runFor(3 * SECOND);
        ScriptedCluster.Session session = cluster.openSession(GATEWAY_ID);

        assertThat(session.putValue(KEY)).isEqualTo(session.getValue(KEY).version());
    }

    @Test
    void returnsToTheDirectLinksAfterTheHeal() {
        ScriptedCluster.Session session = cluster.openSession(GATEWAY_ID);
        cutLinks(Direction.BOTH, 0, 1, 2);
        session.putValue(KEY);
        cluster.runFor(OUTAGE_MICROS + 3 * SECOND);
        dropMessages(PeerMessage.ForwardedRequest.class);
        long startMicros = cluster.getCluster().getTrueTimeMicros();

        session.getValue(KEY);

        assertThat(cluster.getCluster().getTrueTimeMicros() - startMicros).isLessThan(60 * MILLISECOND);
    }

    @Test
    void failsAtOnceIfTheGatewayReachesNoReplicaEither() {
        ScriptedCluster.Session session = cluster.openSession(GATEWAY_ID);
        cutLinks(Direction.BOTH, 0, 1, 2);
        dropMessages(PeerMessage.ForwardedRequest.class);
        session.getRefusal(KEY);

        for (int index = 0; index < 40; index++) {
            long startMicros = cluster.getCluster().getTrueTimeMicros();
            assertThat(session.getRefusal(KEY).code()).isEqualTo(ErrorCode.UNREACHABLE);
            assertThat(cluster.getCluster().getTrueTimeMicros() - startMicros).isLessThan(250 * MILLISECOND);
            cluster.runFor(300 * MILLISECOND);
        }
    }

    @Test
    void reportsAWriteAsIndeterminateIfItsReplyIsLost() {
        ScriptedCluster.Session session = cluster.openSession(GATEWAY_ID);
        cutLinks(Direction.BOTH, 0, 1, 2);
        session.getValue(KEY);
        dropMessages(PeerMessage.ForwardedReply.class);

        Failure failure = session.getPutRefusal(KEY);

        assertThat(cluster.openSession(0).getValue(KEY).version()).isEqualTo(failure.indeterminateVersion());
        assertThat(forwardRequest(0, cluster.createPut(KEY))).isEqualTo(ErrorCode.WRITE_ABORTED);
    }

    /** A client closes a connection whose ping is refused, and then waits 2 s for the direct link to time out again. */
    @Test
    void keepsAClientConnectedWhileTheGatewayIsOverloaded() {
        ScriptedCluster.Session session = cluster.openSession(GATEWAY_ID);
        cutLinks(Direction.BOTH, 0, 1, 2);
        Version version = session.putValue(KEY);
        cluster.runFor(3 * SECOND);
        var get = new Request.Get(0, KEY, Context.EMPTY, Request.ReadMode.LATEST, false);
        var replies = new ArrayList<Reply>();

        for (int tickCount = 0; tickCount < 300; tickCount++) {
            cluster.getNode(GATEWAY_ID).runAction(protocol -> {
                for (int count = 0; count < 1025; count++) {
                    protocol.forwardRequest(0, get, replies::add);
                }
            });
            assertThat(replies.getLast())
                    .isInstanceOfSatisfying(
                            Reply.Failure.class,
                            failure -> assertThat(failure.code()).isEqualTo(ErrorCode.OVERLOADED));
            replies.clear();
            cluster.runFor(5 * MILLISECOND);
        }
        cluster.runFor(200 * MILLISECOND);
        long startMicros = cluster.getCluster().getTrueTimeMicros();

        assertThat(session.getValue(KEY).version()).isEqualTo(version);
        assertThat(cluster.getCluster().getTrueTimeMicros() - startMicros).isLessThan(500 * MILLISECOND);
    }

    @Test
    void forwardsNothingThatTheNodesOrRegionsDoNotAllow() {
        var get = new Request.Get(0, KEY, Context.EMPTY, Request.ReadMode.LATEST, false);
        assertThat(forwardRequest(99, get)).isEqualTo(ErrorCode.UNREACHABLE);

        ClusterMap map = ScriptedCluster.MAP;
        var sites = new ArrayList<>(map.getSites());
        Site site = sites.get(GATEWAY_ID);
        sites.set(GATEWAY_ID, new Site(site.id(), site.name(), "other", List.of(), site.roundTripMicros()));
        List<Keyspace> keyspaces = List.of(map.getKeyspaces().getFirst().withRegions(List.of("region")));
        for (ClusterMap restricted : List.of(
                MapGenerator.assembleMap(new Topology("regions", sites, keyspaces), map.getNodes(), map.getShards()),
                map.withProperties(map.getProperties().withFeatureLevel(4)))) {
            cluster = ScriptedCluster.startCluster(restricted, ProtocolConfig.DEFAULT);

            assertThat(forwardRequest(0, get)).isEqualTo(ErrorCode.UNREACHABLE);
            assertThat(forwardRequest(0, createListing("k"))).isEqualTo(ErrorCode.UNREACHABLE);
            assertThat(forwardRequest(0, createListing(""))).isEqualTo(ErrorCode.UNREACHABLE);
        }
    }

    @Test
    void forwardsAListingBesideARestrictedKeyspaceOfOtherShards() {
        ClusterMap map = ScriptedCluster.MAP;
        var restricted = new Keyspace("private", 3, List.of("elsewhere"), true);
        cluster = ScriptedCluster.startCluster(
                map.withKeyspaces(List.of(map.getKeyspaces().getFirst(), restricted)), ProtocolConfig.DEFAULT);

        for (String keyspace : List.of("k", "")) {
            var replies = new ArrayList<Reply>();
            cluster.getNode(GATEWAY_ID)
                    .runAction(protocol -> protocol.forwardRequest(0, createListing(keyspace), replies::add));
            cluster.runUntil(() -> !replies.isEmpty(), 10 * SECOND);

            assertThat(replies).singleElement().isInstanceOf(Reply.Partitions.class);
        }
    }

    private static Request createListing(String keyspace) {
        Key key = Key.ofLocator(keyspace, KEY.getLocator());
        return new Request.ListPartitions(0, key, key, KEY.getLocator(), 10, Context.EMPTY, false);
    }

    private void cutLinks(Direction direction, int... nodeIds) {
        Scope site = Scope.ofSites(List.of(ScriptedCluster.MAP.getSites().get(GATEWAY_ID)));
        cluster.testbed
                .faults()
                .scheduleFault(
                        new Fault(LinkAction.dropMessages(Scope.ofNodes(nodeIds), direction), site, 0, OUTAGE_MICROS));
    }

    private void dropMessages(Class<?> type) {
        cluster.injectFault(
                LinkAction.dropMessages(Scope.EVERYTHING, Direction.BOTH).restrictToType(type),
                OUTAGE_MICROS,
                GATEWAY_ID);
    }

    /** Returns the code with which the request fails. */
    private ErrorCode forwardRequest(int targetId, Request request) {
        var replies = new ArrayList<Reply>();
        cluster.getNode(GATEWAY_ID).runAction(protocol -> protocol.forwardRequest(targetId, request, replies::add));
        cluster.runUntil(() -> !replies.isEmpty(), 10 * SECOND);
        assertThat(replies).singleElement().isInstanceOf(Reply.Failure.class);
        return ((Reply.Failure) replies.getFirst()).code();
    }
}
