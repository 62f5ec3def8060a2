package io.causalkv.simulator;

import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.context.Context;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.protocol.host.SitePastMirror;
import io.causalkv.protocol.site.SiteSession;
import io.causalkv.protocol.site.SiteSession.Access;
import io.causalkv.simulator.host.SimulatedNode;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Leases of a site whose only node, which has a replica, has restarted. */
class SiteRestartTest {
    private final ScriptedCluster cluster = ScriptedCluster.startCluster();
    private final SimulatedNode node = cluster.getNode(0);

    @BeforeEach
    void awaitFirstRecord() {
        cluster.runFor(3 * SECOND);
    }

    @Test
    void resumesWithThePastWhileAllOtherNodesAreDown() {
        Context shared = shareFrontier();
        cluster.injectFault(NodeAction.KILL, 60 * SECOND, 1, 2, 3, 4, 5);
        cluster.runFor(3 * SECOND);

        cluster.injectFault(NodeAction.KILL, SECOND, 0);
        cluster.runFor(4 * SECOND);

        assertThat(awaitPast()).isNotNull().matches(past -> past.containsLimits(shared));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesWhileAllOtherNodesAreDownIfItsLogMayBeOld(boolean isRebooted) {
        node.takeVolumeBackup();
        shareFrontier();
        cluster.injectFault(NodeAction.KILL, 60 * SECOND, 1, 2, 3, 4, 5);

        cluster.injectFault(isRebooted ? NodeAction.POWER_LOSS : NodeAction.OLD_DISK, SECOND, 0);
        cluster.runFor(4 * SECOND);
        assertThat(awaitPast()).isNull();
        cluster.injectFault(NodeAction.KILL, SECOND, 0);
        cluster.runFor(4 * SECOND);

        assertThat(awaitPast()).isNull();
    }

    @Test
    void resumesAlthoughItsStalledLogLacksTheNewestMap() {
        cluster.injectFault(NodeAction.KILL, SECOND, 0);
        cluster.runFor(6 * SECOND);
        cluster.injectFault(NodeAction.DISK_STALL, 60 * SECOND, 0);
        ClusterMap map = ScriptedCluster.MAP.createSuccessor(ScriptedCluster.MAP.getShards());
        cluster.getCluster().commitMap(map);
        cluster.getNode(1).runAction(protocol -> protocol.installMap(map));
        cluster.runFor(3 * SECOND);

        assertThat(awaitPast()).isNotNull();
    }

    @Test
    void sharesResultsWhileItsMirrorCanNeitherBeWrittenNorDeleted() {
        List<Context> submittedPasts = new ArrayList<>();
        getSession().setMirror(new SitePastMirror() {
            @Override
            public Context findPast(int siteId) {
                return Context.EMPTY;
            }

            @Override
            public void savePast(int siteId, Context past, Runnable onSaved) {
                submittedPasts.add(past);
            }
        });

        shareFrontier();
        shareFrontier();

        assertThat(submittedPasts).hasSize(1);
    }

    /** Adds the node's frontier to the site's past, which must succeed. */
    private Context shareFrontier() {
        assertThat(awaitPast()).isNotNull();
        cluster.runFor(SECOND);
        Context frontier = node.getProtocol().getDiagnostics().frontier();
        List<Boolean> outcomes = new ArrayList<>();
        node.runAction(_ -> getSession().shareResult(frontier, 0, refusal -> outcomes.add(refusal == null)));
        cluster.runUntil(() -> !outcomes.isEmpty(), 10 * SECOND);
        assertThat(outcomes).containsExactly(true);
        return frontier;
    }

    private @Nullable Context awaitPast() {
        List<Boolean> outcomes = new ArrayList<>();
        node.runAction(_ -> getSession().awaitLease(Access.READ, refusal -> outcomes.add(refusal == null)));
        cluster.runUntil(() -> !outcomes.isEmpty(), 10 * SECOND);
        return getSession().findPast(Access.READ);
    }

    private SiteSession getSession() {
        return node.getProtocol().getSiteSession();
    }
}
