package io.causalkv.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.simulator.scenario.ScenarioKind;
import io.causalkv.simulator.scenario.TopologyChanger;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.simulator.scenario.Fault;

/** The automatic replacement of node 1, whose peers on the only shard are the nodes 0 and 2. Each site has a spare. */
class ReplacementBesideImageTest {
    private static final Key KEY = ScriptedCluster.KEYS.getFirst();

    private final ScriptedCluster cluster = ScriptedCluster.startCluster(
            ScriptedCluster.createMap(List.of(List.of(0, 1, 2)), 3), ProtocolConfig.DEFAULT);
    private final ScriptedCluster.Session writer = cluster.openSession(0);

    @BeforeEach
    void startVoter() {
        new TopologyChanger(cluster.getCluster(), cluster.testbed.faults()).startReplacingDeadNodes(10);
        writer.putValue(KEY);
        cluster.runFor(5 * SECOND);
    }

    /** Node 2 is live and lacks the write, so no frontier passes it. */
    @ParameterizedTest
    @ValueSource(ints = {1, 8})
    void keepsTheNodeThatHasTheLastCopyOfAWriteThatAnImageLacks(int secondsBeforeImage) {
        cluster.cutLinks((secondsBeforeImage + 2) * SECOND, 2, 0, 1);
        cluster.runFor(secondsBeforeImage * SECOND);
        Version lastVersion = writeAndRestoreImage();
        cluster.runFor(40 * SECOND);

        assertThat(cluster.getCount("replacement.started")).isZero();
        assertThat(cluster.getCount("replacement.unverified_restart")).isPositive();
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
