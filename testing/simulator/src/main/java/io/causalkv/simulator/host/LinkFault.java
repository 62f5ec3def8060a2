package io.causalkv.simulator.host;

import java.util.function.BiPredicate;

/**
 * A degradation of the messages that are sent before {@code endMicros}.
 *
 * @param affectsLink tests the sender and the receiver
 * @param messageType the supertype of the affected messages
 * @param lossProbability the share of messages that are dropped
 * @param maxDelayMicros the largest addition to the delay of the others; none is held past {@code endMicros}
 */
public record LinkFault(
        BiPredicate<Endpoint, Endpoint> affectsLink,
        Class<?> messageType,
        double lossProbability,
        long maxDelayMicros,
        long endMicros) {}
