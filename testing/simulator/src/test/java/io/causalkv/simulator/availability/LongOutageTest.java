package io.causalkv.simulator.availability;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static io.causalkv.simulator.support.TransactionCluster.KEY;
import static io.causalkv.simulator.support.TransactionCluster.SHORT_AGE_CONFIG;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.client.engine.EngineConfig;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Node;
import io.causalkv.core.transaction.Step;
import io.causalkv.core.transaction.Transaction;
import io.causalkv.core.wire.Reply;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.site.SiteSession.Access;
import io.causalkv.simulator.host.SimulatedClient;
import io.causalkv.simulator.oracle.CheckedSiteSession;
import io.causalkv.simulator.oracle.LivenessChecker;
import io.causalkv.simulator.oracle.OperationListener;
import io.causalkv.simulator.scenario.Fault.Direction;
import io.causalkv.simulator.scenario.Fault.LinkAction;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.scenario.MapGenerator;
import io.causalkv.simulator.scenario.Scope;
import io.causalkv.simulator.scenario.Workload;
import io.causalkv.simulator.support.ScriptedCluster;
import io.causalkv.simulator.support.SiteCommandRunner;
import io.causalkv.simulator.support.TransactionCluster;
import io.causalkv.topology.Topology;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 1 is down until the other members of shard 0 have excluded it, and then they restart. */
class LongOutageTest {
    private static final long OUTAGE_MICROS = 600 * SECOND;

    /** Under {@link TransactionCluster#SHORT_AGE_CONFIG}, a restart needs no answer from a node that has been down for this long. */
    private static final long EXCLUSION_MICROS = 7 * SECOND;

    @ParameterizedTest
    @CsvSource({"3, 1", "4, 1", "3, 3"})
    void runsTransactionsAfterEachSurvivorHasRebooted(int memberCount, int nodesPerSite) {
        var cluster = new TransactionCluster(createMap(memberCount, nodesPerSite), ProtocolConfig.DEFAULT);
        cluster.sendWrite(1, cluster.createWrite(KEY, "0"));
        cluster.injectFault(NodeAction.POWER_LOSS, OUTAGE_MICROS, 1);
        cluster.runFor(33 * SECOND);

        int count = 0;
        for (int nodeId : IntStream.range(0, memberCount).filter(id -> id != 1).toArray()) {
            cluster.injectFault(NodeAction.POWER_LOSS, 5 * SECOND, nodeId);
            cluster.runFor(8 * SECOND);
            assertThat(cluster.runTransaction(nodeId, createIncrement())
                            .getLastResult()
                            .number())
                    .isEqualTo(++count);
        }
    }

    /** See journal/bugs/excluded_node_needs_arbiters.md. With a fix, node 0 takes the write, as it does without the exclusion. */
    @Test
    void isExpectedToFailToReadmitAMemberWhileTheArbitersAreDown() {
        ClusterMap map = ScriptedCluster.createMap(List.of(List.of(0, 1, 2), List.of(1, 2, 3)), 3);
        var nodes = map.getNodes().stream().filter(node -> node.siteId() < 4).toList();
        var cluster = new TransactionCluster(
                MapGenerator.assembleMap(Topology.fromMap(map), nodes, map.getShards()), SHORT_AGE_CONFIG);
        cluster.injectFault(NodeAction.PAUSE, 10 * SECOND, 1);
        cluster.runFor(9 * SECOND);
        cluster.injectFault(
                NodeAction.PAUSE,
                OUTAGE_MICROS,
                nodes.stream().mapToInt(node -> node.id()).filter(id -> id > 1).toArray());
        cluster.runFor(10 * SECOND);

        TransactionCluster.assertRefusal(
                cluster.sendRequest(0, cluster.createWrite(KEY, "0")), ErrorCode.NOT_ENOUGH_REPLICAS);
    }

    @Test
    void closesTheGapsOfUndecidedWritesAndTheirRanges() {
        var cluster = ScriptedCluster.startCluster(ScriptedCluster.MAP, SHORT_AGE_CONFIG);
        List<Key> keys = ScriptedCluster.getKeys(0);
        cluster.injectFault(NodeAction.POWER_LOSS, 30 * SECOND, 1);
        cluster.runFor(EXCLUSION_MICROS);
        Workload workload = cluster.startWorkload(keys, 4);

        for (NodeAction action : List.of(NodeAction.POWER_LOSS, NodeAction.KILL, NodeAction.POWER_LOSS)) {
            cluster.injectFault(LinkAction.dropMessages(Scope.ofNodes(2), Direction.OUTBOUND), 100 * MILLISECOND, 0);
            cluster.getNode(0)
                    .runAction(protocol -> protocol.handleRequest(cluster.createPut(keys.getFirst()), _ -> {}));
            cluster.runFor(100 * MILLISECOND);
            cluster.injectFault(action, SECOND, 0);
            cluster.runFor(5 * SECOND);
        }

        assertThat(cluster.getCount("event.gap_opened")).isEqualTo(3);
        assertThat(cluster.getCount("event.gap_closed")).isEqualTo(3);
        workload.stopUsers();
        cluster.runFor(3 * SECOND);
        // A write inside an open gap or range does not settle.
        assertThat(cluster.getDiagnostics(0).getUnsettledCount()).isZero();
        assertThat(cluster.getDiagnostics(2).getUnsettledCount()).isZero();
        cluster.runFor(5 * SECOND);
        cluster.awaitConvergence();
    }

    /** The site's session needs a frontier with no cap and no open range, so the fence of node 1 must continue without one. */
    @Test
    void writesWithoutATokenAfterTheOnlyNodeOfASiteHasRebooted() {
        var cluster = ScriptedCluster.startCluster(ScriptedCluster.MAP, SHORT_AGE_CONFIG);
        var commands = new SiteCommandRunner(
                cluster,
                new CheckedSiteSession(
                        cluster.getCluster(),
                        cluster.testbed.ledger(),
                        OperationListener.NONE,
                        cluster.testbed.faults(),
                        0),
                new SimulatedClient(
                        cluster.getCluster(),
                        ScriptedCluster.MAP.getSites().getFirst(),
                        EngineConfig.DEFAULT.withRebindEnabled(false)));
        // Node 1 leaves a write that no member can decide.
        cluster.getNode(1).runAction(protocol -> protocol.handleRequest(cluster.createPut(KEY), _ -> {}));
        cluster.runFor(25 * MILLISECOND);
        cluster.injectFault(NodeAction.POWER_LOSS, OUTAGE_MICROS, 1);
        cluster.runFor(EXCLUSION_MICROS);
        assertThat(cluster.getDiagnostics(0).getUnsettledCount()).isOne();

        cluster.injectFault(NodeAction.POWER_LOSS, SECOND, 0);
        cluster.runFor(5 * SECOND);

        assertThat(cluster.getCount("event.gap_opened")).isZero();
        assertThat(commands.<Version>runCommand(
                        0, Access.WRITE, (session, callback) -> session.putValue(KEY, 0, callback)))
                .isPresent();
    }

    /** Node 1 is an arbiter too, so each start needs all the others. */
    @Test
    void keepsTheExclusionIfEachNodeRebootsOnceThePreviousIsAvailable() {
        TransactionCluster cluster = startWithExclusion(createMap(4, 1));

        for (int nodeId : List.of(0, 2, 3, 0, 2, 3)) {
            cluster.injectFault(NodeAction.POWER_LOSS, 1300 * MILLISECOND, nodeId);
            cluster.runFor(1300 * MILLISECOND);
            cluster.runUntil(
                    () -> cluster.nodes
                            .getNode(nodeId)
                            .getProtocol()
                            .getDiagnostics()
                            .available(),
                    5 * SECOND);
        }

        assertThat(countEvents(cluster, "exclusion_confirmed")).isEqualTo(6);
        assertThat(cluster.getLatest(0, KEY)).isEqualTo("0");
    }

    /** Such a node sends no status of its own, but still answers a request for its time. */
    @Test
    void runsTransactionsAfterARebootBesideAStalledDisk() {
        var cluster = new TransactionCluster(createMap(3, 1), SHORT_AGE_CONFIG);
        cluster.sendWrite(1, cluster.createWrite(KEY, "0"));
        cluster.injectFault(NodeAction.DISK_STALL, OUTAGE_MICROS, 1);
        cluster.runFor(EXCLUSION_MICROS);
        cluster.injectFault(NodeAction.POWER_LOSS, SECOND, 0);
        cluster.runFor(4 * SECOND);

        assertThat(cluster.getLatest(0, KEY)).isEqualTo("0");
        assertThat(countEvents(cluster, "exclusion_changed")).isEqualTo(2);
    }

    @Test
    void runsTransactionsOnceALateArbiterHasAnswered() {
        TransactionCluster cluster = startWithExclusion(createMap(3, 1));
        cluster.dropMessages(6 * SECOND, 5, PeerMessage.ExclusionRequest.class);
        cluster.injectFault(NodeAction.POWER_LOSS, SECOND, 0);
        cluster.runFor(5 * SECOND);
        assertThat(cluster.nodes
                        .getNode(0)
                        .getProtocol()
                        .getDiagnostics()
                        .replicas()
                        .getFirst()
                        .status()
                        .hasGap())
                .isTrue();

        cluster.runFor(3 * SECOND);

        assertThat(cluster.getLatest(0, KEY)).isEqualTo("0");
        assertThat(cluster.nodes
                        .getNode(0)
                        .getProtocol()
                        .getDiagnostics()
                        .replicas()
                        .getFirst()
                        .status()
                        .hasGap())
                .isFalse();
    }

    /** P4: the readmission needs no member but the returning one, and no majority of the cluster. */
    @Test
    void writesWithTheReturnedPeerInAHalfOfAPartition() {
        var cluster = new TransactionCluster(createMap(3, 1), SHORT_AGE_CONFIG);
        cluster.injectFault(NodeAction.POWER_LOSS, EXCLUSION_MICROS + 3 * SECOND, 1);
        cluster.runFor(EXCLUSION_MICROS);
        assertThat(countEvents(cluster, "exclusion_changed")).isEqualTo(2);
        cluster.injectFault(LinkAction.dropMessages(Scope.ofNodes(2, 3, 4), Direction.BOTH), OUTAGE_MICROS, 0, 1, 5);

        cluster.runFor(3 * SECOND + LivenessChecker.TRANSITION_MICROS);

        cluster.sendWrite(0, cluster.createWrite(KEY, "1"));
        cluster.sendWrite(1, cluster.createWrite(KEY, "2"));
    }

    @Test
    void excludesNoPeerInAnOutageOfAWholeSite() {
        var cluster = new TransactionCluster(createMap(3, 2), SHORT_AGE_CONFIG);
        cluster.injectFault(NodeAction.POWER_LOSS, OUTAGE_MICROS, 1, 7);
        cluster.runFor(EXCLUSION_MICROS);

        assertThat(countEvents(cluster, "stream_fenced")).isPositive();
        assertThat(countEvents(cluster, "exclusion_changed")).isZero();
    }

    @Test
    void sendsNoMessageOfExclusionsBelowFeatureLevel6() {
        ClusterMap map = createMap(3, 1);
        var cluster =
                new TransactionCluster(map.withProperties(map.getProperties().withFeatureLevel(5)), SHORT_AGE_CONFIG);
        cluster.setDropFilter((_, _, message) -> {
            assertThat(message).isNotInstanceOf(PeerMessage.ExclusionRequest.class);
            return false;
        });
        cluster.injectFault(NodeAction.POWER_LOSS, OUTAGE_MICROS, 1);
        cluster.runFor(EXCLUSION_MICROS);
        cluster.injectFault(NodeAction.POWER_LOSS, SECOND, 0);
        cluster.runFor(4 * SECOND);

        assertThat(countEvents(cluster, "exclusion_changed")).isZero();
        assertThat(countEvents(cluster, "gap_opened")).isOne();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void namesTheAwaitedNodeAtOnceIfItFailedJustBeforeTheReboot(int nodeId) {
        var cluster = new TransactionCluster(createMap(4, 1), SHORT_AGE_CONFIG);
        cluster.injectFault(NodeAction.POWER_LOSS, OUTAGE_MICROS, 1);
        cluster.runFor(SECOND);
        cluster.injectFault(NodeAction.POWER_LOSS, SECOND, 0);
        cluster.runFor(4 * SECOND);

        assertQuickRefusal(cluster, nodeId);
    }

    /** A known bug. It is the price of the next test: see journal/bugs/reboot_beside_dead_node_stops_transactions.md. */
    @Test
    void isExpectedToFailToRunTransactionsAfterARebootInAClusterOfFourNodes() {
        TransactionCluster cluster = startWithExclusion(createFourNodeMap());
        cluster.injectFault(NodeAction.POWER_LOSS, SECOND, 0);
        cluster.runFor(6 * SECOND);

        assertQuickRefusal(cluster, 0);
    }

    /** P4. */
    @Test
    void writesAfterARebootWithOneOtherOfFourNodes() {
        var cluster = new TransactionCluster(createFourNodeMap(), SHORT_AGE_CONFIG);
        cluster.injectFault(NodeAction.POWER_LOSS, OUTAGE_MICROS, 2, 3);
        cluster.injectFault(NodeAction.POWER_LOSS, SECOND, 0);
        cluster.runFor(5 * SECOND);

        cluster.sendWrite(0, cluster.createWrite(KEY, "1"));
    }

    /** P4, with three sites of three nodes. */
    @Test
    void writesAfterARestartWithOneOtherNodeOutsideItsSite() {
        ClusterMap sixSites = createMap(3, 3);
        List<Node> nodes =
                sixSites.getNodes().stream().filter(node -> node.siteId() < 3).toList();
        var cluster = new TransactionCluster(
                MapGenerator.assembleMap(Topology.fromMap(sixSites), nodes, sixSites.getShards()), SHORT_AGE_CONFIG);
        cluster.injectFault(
                NodeAction.POWER_LOSS,
                OUTAGE_MICROS,
                nodes.stream()
                        .filter(node -> node.siteId() > 0 && node.id() != 1)
                        .mapToInt(Node::id)
                        .toArray());
        cluster.injectFault(NodeAction.KILL, SECOND, 0);
        cluster.runFor(5 * SECOND);

        cluster.sendWrite(0, cluster.createWrite(KEY, "1"));
    }

    private static void assertQuickRefusal(TransactionCluster cluster, int nodeId) {
        long startMicros = cluster.nodes.getTrueTimeMicros();
        Reply reply = cluster.sendTransaction(nodeId, createIncrement());

        TransactionCluster.assertRefusal(reply, ErrorCode.NOT_ENOUGH_REPLICAS);
        assertThat(((Reply.Failure) reply).message()).contains("node 0 has rebooted", "until node 1 returns");
        assertThat(cluster.nodes.getTrueTimeMicros() - startMicros).isLessThan(100 * MILLISECOND);
    }

    private static TransactionCluster startWithExclusion(ClusterMap map) {
        var cluster = new TransactionCluster(map, SHORT_AGE_CONFIG);
        cluster.sendWrite(1, cluster.createWrite(KEY, "0"));
        cluster.injectFault(NodeAction.POWER_LOSS, OUTAGE_MICROS, 1);
        cluster.runFor(EXCLUSION_MICROS);
        return cluster;
    }

    private static ClusterMap createMap(int memberCount, int nodesPerSite) {
        return ScriptedCluster.createMap(
                List.of(IntStream.range(0, memberCount).boxed().toList()), nodesPerSite);
    }

    private static ClusterMap createFourNodeMap() {
        ClusterMap map = createMap(4, 1);
        return MapGenerator.assembleMap(Topology.fromMap(map), map.getNodes().subList(0, 4), map.getShards());
    }

    private static Transaction createIncrement() {
        return Transaction.of(new Step.Add(KEY, 1, Long.MIN_VALUE));
    }

    private static long countEvents(TransactionCluster cluster, String name) {
        return cluster.nodes.getEnvironment().counters().getSum("event." + name);
    }
}
