package io.causalkv.simulator.availability;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.simulator.Testbed;
import io.causalkv.simulator.host.HostProfile;
import io.causalkv.simulator.host.SimulatedClient;
import io.causalkv.simulator.host.SimulatedNode;
import io.causalkv.simulator.runtime.Environment;
import io.causalkv.simulator.runtime.Trace;
import io.causalkv.simulator.scenario.Fault;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.scenario.Scope;
import io.causalkv.topology.TopologyReader;
import io.causalkv.topology.placement.Placement;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A node that has reported itself available stays so, because scripts and load balancers act on the first report. */
class ReadinessTest {
    @ParameterizedTest(name = "seed={0}")
    @MethodSource("listSeeds")
    void staysAvailableAfterFirstStart(long seed) {
        Testbed testbed = startCluster(seed);
        var random = new SplittableRandom(seed);
        for (int nodeId = 0; nodeId < testbed.cluster().getNodes().size(); nodeId++) {
            killNode(testbed, nodeId, 1 + random.nextLong(seed * 200 * MILLISECOND));
        }

        assertNodesStayAvailable(testbed);
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("listSeeds")
    void staysAvailableAfterRestart(long seed) {
        Testbed testbed = startCluster(seed);
        testbed.awaitRecovery();
        killNode(testbed, (int) seed % testbed.cluster().getNodes().size(), seed * 300 * MILLISECOND);

        assertNodesStayAvailable(testbed);
    }

    private static LongStream listSeeds() {
        return LongStream.rangeClosed(1, 12);
    }

    private static Testbed startCluster(long seed) {
        return Testbed.startCluster(
                new Environment(seed, Trace.NONE),
                Placement.createMap(TopologyReader.readDefault(), 1, 1, SimulatedClient.ADDRESSES),
                ProtocolConfig.DEFAULT,
                HostProfile.DEFAULT,
                List.of());
    }

    private static void killNode(Testbed testbed, int nodeId, long durationMicros) {
        testbed.faults().scheduleFault(new Fault(NodeAction.KILL, Scope.ofNodes(nodeId), 0, durationMicros));
    }

    private static void assertNodesStayAvailable(Testbed testbed) {
        Set<Integer> availableIds = new HashSet<>();
        for (long elapsedMicros = 0; elapsedMicros < 8 * SECOND; elapsedMicros += 10 * MILLISECOND) {
            testbed.environment().events().runFor(10 * MILLISECOND);
            for (SimulatedNode node : testbed.cluster().getNodes()) {
                if (node.isRunning() && node.getProtocol().getDiagnostics().available()) {
                    availableIds.add(node.getId());
                } else {
                    assertThat(availableIds)
                            .as("nodes that were available before elapsedMicros=%d", elapsedMicros)
                            .doesNotContain(node.getId());
                }
            }
        }
        assertThat(availableIds).hasSameSizeAs(testbed.cluster().getNodes());
        assertThat(testbed.environment().counters().getSum("event.left_frontier"))
                .isZero();
    }
}
