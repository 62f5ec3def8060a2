package io.causalkv.server.config;

import java.nio.file.Path;

/**
 * Enables fault emulation.
 *
 * @param wanDelay whether connections are delayed by the round trips of the cluster map
 * @param rulesFile the active faults; need not exist, may be shared by nodes, and is read again when it changes
 */
public record EmulationConfig(boolean wanDelay, Path rulesFile) {}
