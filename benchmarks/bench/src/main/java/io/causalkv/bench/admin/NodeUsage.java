package io.causalkv.bench.admin;

/**
 * What one node consumed between time 0 and the end of the run, over all its processes.
 *
 * @param node {@code SITE/INDEX}
 * @param cpuCores user and system time, divided by the run's duration
 * @param restartCount includes restarts that the workload did not ask for
 */
public record NodeUsage(
        String node,
        double cpuCores,
        long maxResidentBytes,
        long peerSentBytes,
        long diskWrittenBytes,
        long diskReadBytes,
        long gcMillis,
        int restartCount) {}
