package io.causalkv.simulator.causality;

import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Key;
import io.causalkv.core.context.Context;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.site.SiteSession;
import io.causalkv.protocol.site.SiteSession.Access;
import io.causalkv.simulator.host.SimulatedNode;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A clone of the directories of node 0 runs elsewhere, and the untouched original then starts again, so its host confirms its
 * records. Node 0 is the only lease grantor of its site, and its only shard is on nodes 0, 1 and 2.
 */
class ClonedContainerTest {
    private static final Key KEY = ScriptedCluster.getKeys(0).getFirst();
    private static final long OUTAGE_MICROS = 90 * SECOND;

    private final ScriptedCluster cluster = ScriptedCluster.startCluster();
    private final SimulatedNode node = cluster.getNode(0);

    @BeforeEach
    void stopOriginal() {
        assertThat(hasSiteContext()).isTrue();
        cluster.runFor(3 * SECOND);
        node.killNode();
        node.takeBackup();
    }

    @Test
    void keepsTheSiteContextIfNoCloneHasRun() {
        cluster.injectFault(NodeAction.KILL, OUTAGE_MICROS, 1, 2);
        cluster.runFor(8 * SECOND);
        node.startNode();
        cluster.runFor(8 * SECOND);

        assertThat(hasSiteContext()).isTrue();
    }

    @Test
    void discardsTheSiteContextIfARunningPeerHasHeardTheClone() {
        cluster.injectFault(NodeAction.KILL, OUTAGE_MICROS, 1);
        startClone();
        startOriginal();

        assertThat(hasSiteContext()).isFalse();
    }

    @Test
    void discardsTheSiteContextIfOnlyTheFrontierExposesTheClone() {
        cluster.injectFault(NodeAction.KILL, OUTAGE_MICROS, 1, 2);
        startClone();
        startOriginal();

        assertThat(hasSiteContext()).isFalse();
    }

    /** Only node 5 has logged the start of the clone, and it has no replica. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void discardsTheSiteContextIfTheClonesPeersFailWithIt(boolean restartsAgain) {
        cluster.injectFault(NodeAction.KILL, 9 * SECOND, 3, 4);
        startClone();
        assertThat(canAccessPast(Access.READ)).isTrue();
        cluster.injectFault(NodeAction.KILL, OUTAGE_MICROS, 1, 2);
        cluster.injectFault(NodeAction.KILL, 2 * SECOND, 5);
        startOriginal();
        if (restartsAgain) {
            node.killNode();
            node.startNode();
            cluster.runFor(8 * SECOND);
        }

        assertThat(hasSiteContext()).isFalse();
    }

    /** The original could later start with only the three other sites. */
    @Test
    void refusesTheSiteContextAtACloneThatMostSitesHaveNotHeard() {
        cluster.injectFault(NodeAction.KILL, OUTAGE_MICROS, 3, 4, 5);
        startClone();

        assertThat(canAccessPast(Access.READ)).isFalse();
    }

    /** The clone has not voted, and only the token has evidence of it. */
    @Test
    void refusesTheTokenOfTheCloneIfNoRunningNodeHasHeardIt() {
        cluster.injectFault(NodeAction.KILL, 10 * SECOND, 2, 3, 4);
        startClone();
        ScriptedCluster.Session writer = cluster.openSession(0);
        writer.putValue(KEY);
        Context token = writer.checked.getState().getContext();
        cluster.injectFault(NodeAction.KILL, OUTAGE_MICROS, 1, 5);
        startOriginal();

        assertThat(hasSiteContext()).isTrue();
        assertThat(cluster.sendGet(0, KEY, token, Request.ReadMode.LATEST)).isInstanceOf(Reply.Failure.class);
        assertThat(cluster.sendGet(2, KEY, token, Request.ReadMode.LATEST)).isInstanceOf(Reply.Failure.class);
    }

    private void startClone() {
        node.clearMemory();
        node.startNode();
        cluster.runFor(8 * SECOND);
    }

    private void startOriginal() {
        node.killNode();
        node.restoreOriginal();
        node.startNode();
        cluster.runFor(8 * SECOND);
    }

    /** A write needs the recovered past. Without it, a read gets a bound that covers the clone's period. */
    private boolean hasSiteContext() {
        return canAccessPast(Access.WRITE);
    }

    private boolean canAccessPast(Access access) {
        SiteSession session = node.getProtocol().getSiteSession();
        var hasPast = new CompletableFuture<Boolean>();
        node.runAction(_ ->
                session.awaitPast(access, session.getNextReportNumber(), refusal -> hasPast.complete(refusal == null)));
        cluster.runUntil(hasPast::isDone, 30 * SECOND);
        return hasPast.join();
    }
}
