package io.causalkv.simulator.support;

import static io.causalkv.simulator.runtime.EventQueue.SECOND;

import io.causalkv.client.engine.EngineConfig;
import io.causalkv.client.engine.HashSweep;
import io.causalkv.protocol.host.VersionStore;
import io.causalkv.simulator.host.SimulatedClient;
import io.causalkv.simulator.host.SimulatedNode;

/** Sweeps the hashes that the stores report, as the Redis server of each node does. */
public final class SimulatedSweeper {
    private SimulatedSweeper() {}

    public static void startSweeps(TransactionCluster cluster) {
        for (SimulatedNode node : cluster.nodes.getNodes()) {
            var client = new SimulatedClient(
                    cluster.nodes, cluster.nodes.getMap().getSiteOf(node.getId()), EngineConfig.DEFAULT);
            cluster.scheduleRepeating(SECOND, () -> {
                VersionStore.DueTimer timer = node.isRunning()
                        ? node.getProtocol().getInspector().getStore().pollDueTimer()
                        : null;
                if (timer != null) {
                    HashSweep.sweepHash(
                            client.getEngine(),
                            timer.partition(),
                            timer.dueMicros(),
                            timer.settledPosition(),
                            () -> !node.isRunning()
                                    || !node.getProtocol()
                                            .getPurgeHolds()
                                            .getActiveHolds()
                                            .isEmpty(),
                            () -> {});
                }
            });
        }
    }
}
