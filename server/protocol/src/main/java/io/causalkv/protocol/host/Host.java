package io.causalkv.protocol.host;

import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Everything that the protocol needs from its environment.
 *
 * @param records null if the host has no writable storage outside the data volume
 * @param random differs between starts of a node
 * @param events receives the rare events that an operator should see
 */
public record Host(
        HostClock clock,
        PeerNetwork network,
        DurableLog log,
        VersionStore store,
        @Nullable SuperblockStore records,
        RandomGenerator random,
        Consumer<NodeEvent> events) {}
