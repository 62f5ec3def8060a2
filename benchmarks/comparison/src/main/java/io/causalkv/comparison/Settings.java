package io.causalkv.comparison;

import io.causalkv.bench.workload.Workload;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What all systems of a comparison share.
 *
 * @param home the checkout
 * @param dataDirectory an empty directory, in which each system creates its own
 * @param logDirectory receives each system's logs before its data is deleted
 * @param workload the contents of {@code workloadFile}, with the duration and {@code keyScale} applied
 * @param siteCpuLists the CPUs of each of the three sites, in the syntax of taskset
 * @param siteMemoryMib the memory for which each site is tuned
 * @param cgroupParent where to create the cgroups that enforce {@code siteMemoryMib}, or null to enforce nothing
 */
record Settings(
        Path home,
        Path dataDirectory,
        Path logDirectory,
        Path workloadFile,
        Workload workload,
        double keyScale,
        List<String> siteCpuLists,
        int siteMemoryMib,
        @Nullable Path cgroupParent,
        int basePort,
        int maxWarmUpSeconds,
        Consumer<String> progress) {
    static final int SITE_COUNT = 3;
    static final String TOPOLOGY_FILE = "workloads/three-sites.yaml";

    boolean isMemoryLimited() {
        return cgroupParent != null;
    }

    Settings withSiteMemory(int memoryMib) {
        return new Settings(
                home,
                dataDirectory,
                logDirectory,
                workloadFile,
                workload,
                keyScale,
                siteCpuLists,
                memoryMib,
                cgroupParent,
                basePort,
                maxWarmUpSeconds,
                progress);
    }

    MemoryLimit createMemoryLimit() {
        return new MemoryLimit(cgroupParent, ((long) SITE_COUNT * siteMemoryMib) << 20);
    }
}
