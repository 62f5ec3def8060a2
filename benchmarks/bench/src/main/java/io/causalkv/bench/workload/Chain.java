package io.causalkv.bench.workload;

/**
 * A session writes a key of keyspace {@code first} and then one of {@code second}. An unrelated session at another site
 * reads them in the opposite order.
 *
 * @param weight the share of arrivals that start a chain
 */
public record Chain(String first, String second, double weight) {}
