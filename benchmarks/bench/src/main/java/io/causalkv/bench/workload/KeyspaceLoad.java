package io.causalkv.bench.workload;

/**
 * The data and traffic of one keyspace.
 *
 * @param weight the share of operations, relative to the other keyspaces
 * @param deleteFraction the share of writes that are deletes
 * @param locality the share of operations on keys whose home is the session's site
 * @param multiGetKeyCount the keys per read, or 0 for single gets
 * @param scanLimit the items per partition and per scan, or 0 if reads do not scan
 */
public record KeyspaceLoad(
        String name,
        int keyCount,
        double weight,
        double readFraction,
        double deleteFraction,
        ValueSize valueSize,
        Distribution distribution,
        double locality,
        int multiGetKeyCount,
        int scanLimit) {}
