package io.causalkv.cli;

import io.causalkv.cluster.Fault;
import io.causalkv.cluster.LocalCluster;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "fault", description = "Inject a fault, which lasts until 'cluster heal'. Faults add up.")
final class ClusterFaultCommand implements Callable<Integer> {
    @Mixin
    private LocalClusterOptions localCluster;

    @Parameters(
            index = "0",
            paramLabel = "ACTION",
            description = "kill, pause, power_loss, wipe, partition, one_way_partition, bandwidth_limit, clock_skew,"
                    + " disk_rollback, slow_disk, disk_stall, disk_full or disk_failure.")
    private String action;

    @Parameters(
            index = "1..*",
            arity = "1..*",
            paramLabel = "TARGET",
            description = "group:NAME, site:NAME or node:SITE/INDEX. Several targets fail in the same instant.")
    private List<String> targets;

    @Mixin
    private FaultOptions faultOptions;

    @Mixin
    private OutputOptions output;

    @Override
    public Integer call() throws IOException {
        List<Fault> faults = faultOptions.createFaults(action, targets);
        LocalCluster cluster = localCluster.openCluster();
        cluster.injectFaults(faults);
        List<String> lines = faults.stream().map(fault -> "Injected " + fault).toList();
        return ClusterStatusCommand.printSummary(cluster, output, String.join("\n", lines));
    }
}
