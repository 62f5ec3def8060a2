package io.causalkv.comparison;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Divides the CPUs: two for each site, and the others for the load generators. Lists have the syntax of taskset. */
record CpuAssignment(List<String> siteCpuLists, String clientCpuList) {
    private static final int CPUS_PER_SITE = 2;
    private static final int SERVER_CPU_COUNT = Settings.SITE_COUNT * CPUS_PER_SITE;
    private static final int MIN_CLIENT_CPU_COUNT = 2;
    private static final String STATUS_FIELD = "Cpus_allowed_list:";

    /** Divides the CPUs on which this process may run. */
    static CpuAssignment divideAllowedCpus() throws IOException {
        return divideCpus(Files.readAllLines(Path.of("/proc/self/status")).stream()
                .filter(line -> line.startsWith(STATUS_FIELD))
                .findFirst()
                .orElseThrow()
                .substring(STATUS_FIELD.length())
                .strip());
    }

    static CpuAssignment divideCpus(String cpuList) {
        int[] cpus = Arrays.stream(cpuList.split(","))
                .map(range -> range.split("-"))
                .flatMapToInt(bounds ->
                        IntStream.rangeClosed(Integer.parseInt(bounds[0]), Integer.parseInt(bounds[bounds.length - 1])))
                .toArray();
        if (cpus.length < SERVER_CPU_COUNT + MIN_CLIENT_CPU_COUNT) {
            throw new IllegalArgumentException(String.format(
                    Locale.ROOT,
                    "the comparison needs at least %d CPUs, but may use only %s",
                    SERVER_CPU_COUNT + MIN_CLIENT_CPU_COUNT,
                    cpuList));
        }
        return new CpuAssignment(
                IntStream.range(0, Settings.SITE_COUNT)
                        .mapToObj(site -> formatCpus(cpus, site * CPUS_PER_SITE, (site + 1) * CPUS_PER_SITE))
                        .toList(),
                formatCpus(cpus, SERVER_CPU_COUNT, cpus.length));
    }

    /** Moves this process, and so the load generators that it starts, off the servers' CPUs. */
    void pinClient() throws IOException, InterruptedException {
        String pid = Long.toString(ProcessHandle.current().pid());
        Commands.runCommand(List.of("taskset", "--all-tasks", "--cpu-list", "--pid", clientCpuList, pid));
    }

    private static String formatCpus(int[] cpus, int fromIndex, int toIndex) {
        return Arrays.stream(cpus, fromIndex, toIndex)
                .mapToObj(Integer::toString)
                .collect(Collectors.joining(","));
    }
}
