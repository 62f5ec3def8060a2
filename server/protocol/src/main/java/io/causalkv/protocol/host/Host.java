package io.causalkv.protocol.host;

import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Everything that the protocol needs from its environment.
 *
 * @param random differs between starts of a node
 * @param events receives the rare events that an operator should see
 */
public record Host(
        HostClock clock,
        PeerNetwork network,
        DurableLog log,
        VersionStore store,
        RandomGenerator random,
        Consumer<NodeEvent> events) {}
