package io.causalkv.topology.change;

/** The size of a node's store, and the free space of its volume. */
public record DiskUsage(long storeBytes, long freeBytes) {}
