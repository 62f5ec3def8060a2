package io.causalkv.simulator.causality;

import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Key;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.simulator.oracle.UnverifiedRestarts;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The faults after which the oracle accepts {@code DATA_LOST} for the limits of a lost period. */
class UnverifiedRestartsTest {
    private static final Key KEY = ScriptedCluster.getKeys(0).getFirst();
    private static final Key OTHER_SHARD_KEY = ScriptedCluster.getKeys(1).getFirst();

    @ParameterizedTest
    @CsvSource({
        "POWER_LOSS,1,0,true", "WIPE,1,0,true", "KILL,1,0,false",
        "POWER_LOSS,1,15,false", "WIPE,1,15,false", "WIPE,3,0,false"
    })
    void needsOverlappingFaultsOfTwoMembers(
            NodeAction secondFault, int secondNodeId, int intervalSeconds, boolean expected) {
        var cluster = ScriptedCluster.startCluster(
                ScriptedCluster.createMap(List.of(List.of(0, 1, 2), List.of(3, 4, 5))), ProtocolConfig.DEFAULT);
        var restarts = UnverifiedRestarts.observeCluster(cluster.getCluster());

        cluster.injectFault(NodeAction.POWER_LOSS, SECOND, 0);
        cluster.runFor(intervalSeconds * SECOND);
        cluster.injectFault(secondFault, SECOND, secondNodeId);
        cluster.runFor(5 * SECOND);

        assertThat(restarts.isInUnverifiedShard(KEY)).isEqualTo(expected);
        assertThat(restarts.isInUnverifiedShard(OTHER_SHARD_KEY)).isFalse();
    }
}
