package io.causalkv.simulator.durability;

import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.simulator.host.SimulatedClient;
import io.causalkv.simulator.scenario.Fault;
import io.causalkv.simulator.scenario.TopologyChanger;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The automatic replacement of node 1, whose peers on the only shard are the nodes 0 and 2. Its site has a spare. */
class ReplacementBesideImageTest {
    private static final Key KEY = ScriptedCluster.KEYS.getFirst();

    private final ScriptedCluster cluster =
            ScriptedCluster.startCluster(ScriptedCluster.createMap(List.of(List.of(0, 1, 2))), ProtocolConfig.DEFAULT);
    private final ScriptedCluster.Session writer = cluster.openSession(0);

    @BeforeEach
    void startVoter() {
        var changer = new TopologyChanger(cluster.getCluster(), cluster.testbed.faults());
        changer.startReplacingDeadNodes(10);
        changer.submitChange(planner -> planner.addSpare("site1", SimulatedClient.ADDRESSES));
        writer.putValue(KEY);
        cluster.runFor(15 * SECOND);
    }

    /** No other node hears from the two holders after the image, so no frontier exposes it. */
    @Test
    void keepsTheNodeThatHasTheLastCopyOfAWriteThatAnImageLacks() {
        Version lastVersion = writeAndRestoreImage();
        cluster.runFor(40 * SECOND);

        assertThat(cluster.getCount("replacement.started")).isZero();
        assertThat(cluster.testbed.environment().counters().getSums()).containsKey("replacement.unverified_restart");
        cluster.getNode(1).startNode();
        cluster.awaitConvergence();
        assertThat(cluster.openSession(2).getValue(KEY).version()).isEqualTo(lastVersion);
    }

    @Test
    void replacesANodeThatWasSilentBeforeBothPeersRebooted() {
        cluster.getNode(1).cutPower();
        cluster.runFor(5 * SECOND);
        Version lastVersion = writer.putValue(KEY);
        cluster.injectFault(Fault.NodeAction.POWER_LOSS, 10 * SECOND, 0);
        cluster.injectFault(Fault.NodeAction.POWER_LOSS, 20 * SECOND, 2);

        cluster.runUntil(
                () -> !cluster.getCluster().getMap().findParticipantIds().contains(1), 60 * SECOND);

        cluster.runFor(5 * SECOND);
        assertThat(writer.getValue(KEY).version()).isEqualTo(lastVersion);
    }

    private Version writeAndRestoreImage() {
        int[] otherIds =
                IntStream.range(2, cluster.getCluster().getNodes().size()).toArray();
        cluster.cutDirectLinks(2 * SECOND, 0, otherIds);
        cluster.cutDirectLinks(2 * SECOND, 1, otherIds);
        cluster.runFor(SECOND / 5);
        cluster.getNode(0).takeBackup();
        Version version = writer.putValue(KEY);
        cluster.getNode(0).cutPower();
        cluster.getNode(1).cutPower();
        cluster.getNode(0).restoreBackup();
        cluster.runFor(3 * SECOND);
        cluster.getNode(0).startNode();
        return version;
    }
}
