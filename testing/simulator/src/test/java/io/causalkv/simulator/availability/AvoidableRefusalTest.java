package io.causalkv.simulator.availability;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.Dot;
import io.causalkv.core.context.ShardDots;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.site.SiteSession;
import io.causalkv.simulator.scenario.Fault.Direction;
import io.causalkv.simulator.scenario.Fault.LinkAction;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.scenario.Scope;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Known issues, whose causes are in journal/simulator-findings.md unless a test names another page. Each test ends with a refusal of a request that the running
 * replicas could serve. With a fix, that request succeeds.
 */
class AvoidableRefusalTest {
    private static final long OUTAGE_MICROS = 60 * SECOND;
    private static final Key KEY = ScriptedCluster.getKeys(0).getFirst();
    private static final Key OTHER_KEY = ScriptedCluster.getKeys(0).getLast();

    @Test
    void isExpectedToFailToServeAShardDotAboveAnOpenGap() {
        ScriptedCluster cluster = startWithSettledKey();
        cluster.injectFault(NodeAction.KILL, OUTAGE_MICROS, 2);
        cluster.injectFault(NodeAction.POWER_LOSS, SECOND, 0);
        cluster.runFor(8 * SECOND);
        Context written = ((Reply.Done) cluster.sendRequest(0, cluster.createPut(OTHER_KEY))).context();
        cluster.runFor(3 * SECOND);
        Context frontier = cluster.stampContext(1, cluster.getDiagnostics(1).frontier());
        Dot[] shardDots =
                ShardDots.mergeDots(written.getDots(), ScriptedCluster.MAP, 0).toArray(Dot[]::new);

        assertThat(sendGet(cluster, 1, frontier.uniteWith(written))).isInstanceOf(Reply.Value.class);
        assertRefused(sendGet(cluster, 1, frontier.addDots(shardDots)), ErrorCode.REPLICA_BEHIND);
    }

    @Test
    void isExpectedToFailToServeAKeyWithAnUndecidedWriteInsideAGap() {
        ScriptedCluster cluster = startWithSettledKey();
        cluster.injectFault(NodeAction.KILL, OUTAGE_MICROS, 1, 2);
        startPut(cluster, KEY);
        cluster.runFor(10 * MILLISECOND);
        cluster.injectFault(NodeAction.POWER_LOSS, SECOND, 0);
        cluster.runFor(10 * SECOND);

        assertThat(sendGet(cluster, 0, Context.EMPTY)).isInstanceOf(Reply.Value.class);
        assertRefused(sendGet(cluster, 0, cluster.getDiagnostics(0).frontier()), ErrorCode.REPLICA_BEHIND);
    }

    @Test
    void isExpectedToFailToServeOtherKeysIfOnlyALostDiskHadADecision() {
        ScriptedCluster cluster = startWithSettledKey();
        cluster.injectFault(
                LinkAction.dropMessages(Scope.EVERYTHING, Direction.OUTBOUND)
                        .restrictToType(PeerMessage.ChangeList.class),
                OUTAGE_MICROS,
                2);
        startPut(cluster, OTHER_KEY);
        cluster.runFor(35 * MILLISECOND);
        cluster.injectFault(NodeAction.KILL, 5 * SECOND, 1);
        cluster.runFor(100 * MILLISECOND);
        cluster.injectFault(NodeAction.KILL, OUTAGE_MICROS, 0);
        cluster.runFor(4 * SECOND);
        cluster.injectFault(NodeAction.WIPE, SECOND, 2);
        cluster.runFor(10 * SECOND);

        assertThat(sendGet(cluster, 1, Context.EMPTY)).isInstanceOf(Reply.Value.class);
        assertRefused(sendGet(cluster, 1, cluster.getDiagnostics(1).frontier()), ErrorCode.REPLICA_BEHIND);
    }

    @Test
    void isExpectedToFailToLiftTheCapsOfTwoReplicasThatNoRelayConnectsToTheThird() {
        ScriptedCluster cluster = startWithSettledKey();
        cluster.injectFault(NodeAction.KILL, 4 * SECOND, 0, 2);
        cluster.cutLinks(OUTAGE_MICROS, 1, 0, 2);
        cluster.runFor(15 * SECOND);

        assertRefused(cluster.sendRequest(0, cluster.createPut(KEY)), ErrorCode.ORIGIN_CAPPED);
        assertRefused(cluster.sendRequest(2, cluster.createPut(KEY)), ErrorCode.ORIGIN_CAPPED);
        assertRefused(cluster.sendRequest(1, cluster.createPut(KEY)), ErrorCode.NOT_ENOUGH_REPLICAS);
    }

    @Test
    void isExpectedToFailToConnectASiteThatReachesNoOtherAggregator() {
        var cluster = ScriptedCluster.startCluster(
                ScriptedCluster.createMap(List.of(List.of(0, 1, 2)), 2), ProtocolConfig.DEFAULT);
        int[] aggregatorIds = IntStream.range(0, 12)
                .filter(nodeId ->
                        nodeId % 6 != 0 && cluster.getDiagnostics(nodeId).aggregator())
                .toArray();
        cluster.cutDirectLinks(OUTAGE_MICROS, 0, aggregatorIds);
        cluster.cutDirectLinks(OUTAGE_MICROS, 6, aggregatorIds);
        cluster.runFor(10 * SECOND);

        assertRefused(cluster.sendRequest(0, cluster.createPut(KEY)), ErrorCode.ISOLATED);
    }

    /** See journal/bugs/restarted_survivor_refuses_site_reads.md. */
    @Test
    void isExpectedToFailToServeTheSiteSessionAfterARestartWithoutAQuorum() {
        ScriptedCluster cluster = startWithSettledKey();
        cluster.runFor(3 * SECOND);
        cluster.injectFault(NodeAction.KILL, OUTAGE_MICROS, 1, 2, 3, 4, 5);
        cluster.runFor(3 * SECOND);
        assertThat(awaitSiteReadLease(cluster)).isEmpty();

        cluster.injectFault(NodeAction.KILL, SECOND, 0);
        cluster.runFor(15 * SECOND);

        assertThat(sendGet(cluster, 0, Context.EMPTY)).isInstanceOf(Reply.Value.class);
        assertThat(awaitSiteReadLease(cluster)).contains(ErrorCode.ISOLATED);
    }

    /** Returns the code with which node 0 refuses the lease, if it does. */
    private static Optional<ErrorCode> awaitSiteReadLease(ScriptedCluster cluster) {
        var outcomes = new ArrayList<Optional<ErrorCode>>();
        cluster.getNode(0)
                .runAction(protocol -> protocol.getSiteSession()
                        .awaitPast(
                                SiteSession.Access.READ,
                                protocol.getSiteSession().getNextReportNumber(),
                                refusal -> outcomes.add(
                                        Optional.ofNullable(refusal).map(each -> each.code()))));
        cluster.runUntil(() -> !outcomes.isEmpty(), 10 * SECOND);
        return outcomes.getFirst();
    }

    private static ScriptedCluster startWithSettledKey() {
        var cluster = ScriptedCluster.startCluster();
        cluster.openSession(0).putValue(KEY);
        cluster.awaitConvergence();
        return cluster;
    }

    private static void startPut(ScriptedCluster cluster, Key key) {
        Request.Write put = cluster.createPut(key);
        cluster.getNode(0).runAction(protocol -> protocol.handleRequest(put, _ -> {}));
    }

    private static Reply sendGet(ScriptedCluster cluster, int nodeId, Context context) {
        return cluster.sendGet(nodeId, KEY, context, Request.ReadMode.LATEST);
    }

    private static void assertRefused(Reply reply, ErrorCode expectedCode) {
        assertThat(reply)
                .isInstanceOfSatisfying(
                        Reply.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(expectedCode));
    }
}
