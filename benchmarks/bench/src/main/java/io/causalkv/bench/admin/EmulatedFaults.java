package io.causalkv.bench.admin;

import io.causalkv.cluster.Fault;
import io.causalkv.cluster.FaultAction;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.server.emulation.EmulationRules;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Injects faults into nodes on other machines by administrative command. The nodes must have emulation enabled. */
public final class EmulatedFaults implements FaultApplier {
    private static final Duration TIMEOUT = Duration.ofSeconds(20);

    private final TargetCluster cluster;
    private final ClusterMap initialMap;
    private final List<Fault> activeFaults = new ArrayList<>();

    public EmulatedFaults(TargetCluster cluster) {
        this.cluster = cluster;
        initialMap = cluster.getMap();
    }

    @Override
    public void checkSupport(Fault fault) {
        FaultAction action = fault.action();
        if (action.stopsProcess() || action == FaultAction.DISK_ROLLBACK || action == FaultAction.DISK_FAILURE) {
            throw new IllegalArgumentException(
                    "the fault '%s' needs control of the node processes: use --directory, or inject it yourself and pass --external-faults"
                            .formatted(fault));
        }
    }

    @Override
    public void applyFaults(List<Fault> injected, List<Fault> healed) throws IOException, InterruptedException {
        activeFaults.addAll(injected);
        healed.forEach(activeFaults::remove);
        EmulationRules rules = Fault.createEmulationRules(activeFaults, initialMap);
        cluster.callAllNodes("set the emulated faults", TIMEOUT, (node, client) -> {
            client.setEmulationRules(rules);
            return node;
        });
    }
}
