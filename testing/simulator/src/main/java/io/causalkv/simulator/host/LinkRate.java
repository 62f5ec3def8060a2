package io.causalkv.simulator.host;

import java.util.function.BiPredicate;

/**
 * A limit on the replication lane and on the transfer lane of links between nodes, until {@code endMicros}. The frontier
 * lane needs less than its fair share of a congested link, and is not limited.
 *
 * @param affectsLink tests the sender and the receiver
 */
public record LinkRate(BiPredicate<Endpoint, Endpoint> affectsLink, long bytesPerSecond, long endMicros) {}
