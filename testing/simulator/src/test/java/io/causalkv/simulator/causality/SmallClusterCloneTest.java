package io.causalkv.simulator.causality;

import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causalkv.client.engine.EngineConfig;
import io.causalkv.client.model.ReadResult;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.protocol.site.SiteSession.Access;
import io.causalkv.simulator.host.SimulatedClient;
import io.causalkv.simulator.host.SimulatedNode;
import io.causalkv.simulator.oracle.CheckedSiteSession;
import io.causalkv.simulator.oracle.OperationListener;
import io.causalkv.simulator.oracle.Violation;
import io.causalkv.simulator.support.ScriptedCluster;
import io.causalkv.simulator.support.SiteCommandRunner;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A clone of node 0 runs with its peers, nodes 1 and 2, and the original then starts with only the other nodes. */
class SmallClusterCloneTest {
    private static final ClusterMap MAP = ScriptedCluster.groupSites(ScriptedCluster.MAP, "a", "b", "c", "d", "e", "e");
    private static final Key KEY = ScriptedCluster.getKeys(0).getFirst();
    private static final List<Integer> OTHER_IDS = List.of(3, 4, 5);

    private final ScriptedCluster cluster = ScriptedCluster.startCluster(MAP, ProtocolConfig.DEFAULT);
    private final SiteCommandRunner runner = new SiteCommandRunner(
            cluster,
            new CheckedSiteSession(
                    cluster.getCluster(),
                    cluster.testbed.ledger(),
                    OperationListener.NONE,
                    cluster.testbed.faults(),
                    0),
            new SimulatedClient(
                    cluster.getCluster(), MAP.getSites().getFirst(), EngineConfig.DEFAULT.withRebindEnabled(false)));

    /** A known issue: journal/bugs/cloned_container_serves_stale_value.md. The two starts share no registrar. */
    @Test
    void isExpectedToFailToKeepReadsMonotonicAfterACloneAmongFiveGroups() {
        Version olderVersion = cluster.openSession(0).putValue(KEY);
        cluster.runFor(5 * SECOND);
        assertThat(getVersion()).contains(olderVersion);
        cluster.runFor(3 * SECOND);
        SimulatedNode node = cluster.getNode(0);
        node.killNode();
        node.takeBackup();
        OTHER_IDS.forEach(nodeId -> cluster.getNode(nodeId).killNode());

        node.clearMemory();
        node.startNode();
        cluster.runFor(8 * SECOND);
        Version newerVersion = cluster.openSession(0).putValue(KEY);
        cluster.runFor(3 * SECOND);
        assertThat(getVersion()).contains(newerVersion);

        List.of(1, 2).forEach(nodeId -> cluster.getNode(nodeId).killNode());
        node.killNode();
        node.restoreOriginal();
        node.startNode();
        OTHER_IDS.forEach(nodeId -> cluster.getNode(nodeId).startNode());
        cluster.runFor(8 * SECOND);

        assertThatThrownBy(this::getVersion)
                .isInstanceOf(Violation.class)
                .hasMessageContaining("its causal past includes");
    }

    /** Reads {@link #KEY} without a token at node 0, and returns nothing if the command got an error. */
    private Optional<Version> getVersion() {
        return runner.<ReadResult>runCommand(0, Access.READ, (checked, callback) -> checked.getValue(KEY, callback))
                .map(ReadResult::version);
    }
}
