package io.causalkv.bench.admin;

/**
 * What one node consumed between time 0 and the end of the run, over all its processes.
 *
 * @param node {@code SITE/INDEX}
 * @param cpuCores user and system time, divided by the run's duration
 * @param storeBytes the disk space of the store at the end
 * @param diskLookupCount the lookups that missed the row cache
 * @param lookupDiskReadCount their disk reads. One that RocksDB made counts as one more
 * @param restartCount includes restarts that the workload did not ask for
 */
public record NodeUsage(
        String node,
        double cpuCores,
        long maxResidentBytes,
        long peerSentBytes,
        long diskWrittenBytes,
        long diskReadBytes,
        long storeBytes,
        long diskLookupCount,
        long lookupDiskReadCount,
        long gcMillis,
        int restartCount) {}
