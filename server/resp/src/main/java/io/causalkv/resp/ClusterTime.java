package io.causalkv.resp;

import java.util.function.LongSupplier;

/**
 * What a command needs to convert an expiry.
 *
 * @param wallOffsetMicros the cluster time minus the Unix time of most wall clocks
 * @param clock returns an upper bound of the current cluster time, in microseconds
 */
record ClusterTime(long wallOffsetMicros, LongSupplier clock) {}
