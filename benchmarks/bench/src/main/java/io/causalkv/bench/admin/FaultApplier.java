package io.causalkv.bench.admin;

import io.causalkv.cluster.Fault;
import io.causalkv.cluster.LocalCluster;
import java.io.IOException;
import java.util.List;

/** Makes the faults of a workload happen. */
@FunctionalInterface
public interface FaultApplier {
    /** For faults that something else injects at the times that the workload states. */
    FaultApplier EXTERNAL = (injected, healed) -> {};

    /** Begins {@code injected} in one instant, then ends {@code healed}. It does not wait for nodes to restart. */
    void applyFaults(List<Fault> injected, List<Fault> healed) throws IOException, InterruptedException;

    /** Throws {@link IllegalArgumentException} if this applier cannot inject {@code fault}. */
    default void checkSupport(Fault fault) {}

    static FaultApplier createLocal(LocalCluster cluster) {
        return (injected, healed) -> {
            if (!injected.isEmpty()) {
                cluster.injectFaults(injected);
            }
            if (!healed.isEmpty()) {
                cluster.healFaults(healed);
            }
        };
    }
}
