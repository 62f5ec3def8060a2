package io.causalkv.bench;

import io.causalkv.bench.plan.RunPlan;
import io.causalkv.bench.workload.Workload;
import io.causalkv.bench.workload.WorkloadOverrides;
import io.causalkv.bench.workload.WorkloadReader;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.topology.AddressAllocator;
import io.causalkv.topology.TopologyReader;
import io.causalkv.topology.placement.Placement;
import io.causalkv.topology.yaml.YamlParser;
import java.nio.file.Path;

/** Workloads and plans on the 12-site reference topology. */
public final class TestPlans {
    public static final Path WORKLOAD_DIRECTORY = Path.of(System.getProperty("causalkv.home"), "workloads");
    public static final ClusterMap MAP = Placement.createMap(TopologyReader.readDefault(), 1, 1, AddressAllocator.NONE);
    /** Nine lines, the last of which belongs to a keyspace. */
    public static final String MINIMAL_WORKLOAD = """
            name: minimal
            duration_s: 60
            users: 1200
            rate_ops_s: 1000
            keyspaces:
              - name: listings
                keys: 1200
                read_fraction: 0.9
                value_bytes: {median: 100, p99: 1000}
            """;

    private TestPlans() {}

    public static Workload parseWorkload(ClusterMap map, String text) {
        return new WorkloadReader(map, WorkloadOverrides.NONE).readWorkload(YamlParser.parseText("test.yaml", text));
    }

    /** Returns the plan of the minimal workload followed by {@code suffix}, with a warm-up of 10 s. */
    public static RunPlan createPlan(String suffix) {
        return RunPlan.of(parseWorkload(MAP, MINIMAL_WORKLOAD + suffix), MAP, 10);
    }
}
