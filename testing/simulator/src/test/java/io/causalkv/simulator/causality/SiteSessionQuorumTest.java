package io.causalkv.simulator.causality;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.context.Context;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.site.LeaseGrantors;
import io.causalkv.protocol.site.SiteSession;
import io.causalkv.protocol.site.SiteSession.Access;
import io.causalkv.simulator.scenario.Fault.Direction;
import io.causalkv.simulator.scenario.Fault.LinkAction;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.scenario.Scope;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The reports of the holders of site 5, whose nodes are 5, 11, 17 and so on. Other sites are 40 ms away. */
class SiteSessionQuorumTest {
    private static final int SITE_ID = 5;
    private static final long MAX_LOCAL_MICROS = 10 * MILLISECOND;

    private ScriptedCluster cluster;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void startsCommandsWithoutAnotherSiteAlsoWhileCutOff(int nodesPerSite) {
        startCluster(nodesPerSite, 5);
        assertThat(measureMaxStartMicros(5)).isLessThan(MAX_LOCAL_MICROS);

        int[] siteNodeIds = IntStream.range(0, nodesPerSite)
                .map(index -> SITE_ID + 6 * index)
                .toArray();
        cluster.injectFault(
                LinkAction.dropMessages(Scope.ofNodes(siteNodeIds).invertScope(), Direction.BOTH),
                60 * SECOND,
                siteNodeIds);
        cluster.runFor(10 * SECOND);

        assertThat(measureMaxStartMicros(5)).isLessThan(MAX_LOCAL_MICROS);
    }

    @Test
    void usesAnotherSiteOnlyWhileANodeOfASmallSiteIsDown() {
        startCluster(2, 5);
        cluster.injectFault(NodeAction.KILL, 10 * SECOND, 11);
        assertThat(measureMaxStartMicros(5)).isLessThan(150 * MILLISECOND);
        assertThat(measureMaxStartMicros(5)).isBetween(40 * MILLISECOND, 70 * MILLISECOND);

        for (int index = 0; index < 8; index++) {
            measureMaxStartMicros(5);
        }

        assertThat(measureMaxStartMicros(5)).isLessThan(MAX_LOCAL_MICROS);
    }

    /** Nodes 5 and 11 confirm. While node 5 is suspended, node 11 recovers from the other three, before the report reaches node 17. */
    @Test
    void countsNoConfirmationThatALeaseGrantorLostDuringASuspension() {
        startCluster(3, 5);
        assertThat(LeaseGrantors.selectFor(cluster.getCluster().getMap(), SITE_ID)
                        .getMajorityCount())
                .isEqualTo(3);
        cluster.cutLinks(
                60 * SECOND,
                5,
                IntStream.range(0, 18).filter(id -> id % 6 != SITE_ID).toArray());
        cluster.injectFault(LinkAction.holdMessages(Scope.ofNodes(17), Direction.OUTBOUND), 8 * SECOND, 5);
        CompletableFuture<Boolean> isShared = sharePast(5, createPast());
        cluster.runFor(30 * MILLISECOND);

        cluster.injectFault(NodeAction.SUSPEND, 9 * SECOND, 5);
        cluster.cutDirectLinks(60 * SECOND, 5, 11);
        cluster.injectFault(NodeAction.WIPE, 100 * MILLISECOND, 11);

        assertThat(awaitResult(isShared)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 11})
    void sharesThePastWhileOnlyOneHolderHasFeatureLevel5(int upgradedId) {
        startCluster(2, 4);
        readPast(11);
        cluster.injectFault(
                LinkAction.dropMessages(Scope.EVERYTHING, Direction.BOTH).restrictToType(PeerMessage.MapUpdate.class),
                60 * SECOND,
                upgradedId);
        ClusterMap map = cluster.getCluster().getMap();
        ClusterMap next = map.createSuccessor(
                        map.getSites(), map.getNodes(), map.getKeyspaces(), map.getShards(), map.getRings())
                .withProperties(map.getProperties().withFeatureLevel(5));
        cluster.getCluster().commitMap(next);
        CompletableFuture<Boolean> isSharedAcrossUpgrade = sharePast(upgradedId, createPast());

        cluster.getNode(upgradedId).runAction(protocol -> protocol.installMap(next));

        assertThat(awaitResult(isSharedAcrossUpgrade)).isTrue();
        Context past = createPast();
        assertThat(awaitResult(sharePast(5, past))).isTrue();
        assertThat(readPast(11).containsLimits(past)).isTrue();
    }

    private void startCluster(int nodesPerSite, int featureLevel) {
        ClusterMap map = ScriptedCluster.createMap(List.of(List.of(1, 3, 4)), nodesPerSite);
        cluster = ScriptedCluster.startCluster(
                map.withProperties(map.getProperties().withFeatureLevel(featureLevel)), ProtocolConfig.DEFAULT);
        readPast(5);
        cluster.runFor(3 * SECOND);
    }

    /** Returns a past that no frontier covers yet. */
    private Context createPast() {
        return Context.of(0, cluster.getCluster().getTrueTimeMicros());
    }

    /** Returns the longest time to the start of a command, among those of two seconds. */
    private long measureMaxStartMicros(int nodeId) {
        long maxMicros = 0;
        for (int index = 0; index < 40; index++) {
            long arrivalMicros = cluster.getCluster().getTrueTimeMicros();
            readPast(nodeId);
            maxMicros = Math.max(maxMicros, cluster.getCluster().getTrueTimeMicros() - arrivalMicros);
            cluster.runFor(47 * MILLISECOND);
        }
        return maxMicros;
    }

    private Context readPast(int nodeId) {
        SiteSession session = cluster.getNode(nodeId).getProtocol().getSiteSession();
        long minReportNumber = session.getNextReportNumber();
        var hasPast = new CompletableFuture<Boolean>();
        cluster.getNode(nodeId)
                .runAction(_ ->
                        session.awaitPast(Access.WRITE, minReportNumber, refusal -> hasPast.complete(refusal == null)));
        assertThat(awaitResult(hasPast)).isTrue();
        return session.findPast(Access.WRITE, minReportNumber);
    }

    private CompletableFuture<Boolean> sharePast(int nodeId, Context past) {
        var isShared = new CompletableFuture<Boolean>();
        cluster.getNode(nodeId)
                .runAction(protocol ->
                        protocol.getSiteSession().shareResult(past, 0, refusal -> isShared.complete(refusal == null)));
        return isShared;
    }

    private boolean awaitResult(CompletableFuture<Boolean> result) {
        cluster.runUntil(result::isDone, 30 * SECOND);
        return result.join();
    }
}
