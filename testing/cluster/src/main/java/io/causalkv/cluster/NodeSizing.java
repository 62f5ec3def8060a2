package io.causalkv.cluster;

import com.sun.management.OperatingSystemMXBean;
import io.causalkv.protocol.ProtocolConfig;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/**
 * The share of one machine that each of its nodes gets.
 *
 * @param tickMultiplier above 1 if so many nodes share each core that their heartbeats alone would saturate it
 */
record NodeSizing(long heapBytes, long storageMemoryBytes, int tickMultiplier) {
    private static final long MIB = 1 << 20;
    private static final int NODES_PER_CORE_AT_DEFAULT_TICK = 3;
    private static final int MAX_TICK_MULTIPLIER = 6;
    /** Replication may take a node to 4.5 times the size at which it refuses client writes. */
    private static final int HEAP_PER_UNSETTLED_BYTE = 6;

    static NodeSizing computeForThisMachine(int nodeCount, ClusterOptions options) {
        var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        NodeSizing sizing = computeSizing(nodeCount, system.getAvailableProcessors(), system.getTotalMemorySize());
        return new NodeSizing(
                options.heapBytes > 0 ? options.heapBytes : sizing.heapBytes,
                options.storageMemoryBytes > 0 ? options.storageMemoryBytes : sizing.storageMemoryBytes,
                sizing.tickMultiplier);
    }

    /** Gives the nodes half of the memory. The rest is for the JVMs themselves, the page cache and a load generator. */
    static NodeSizing computeSizing(int nodeCount, int coreCount, long memoryBytes) {
        long shareBytes = memoryBytes / 2 / nodeCount;
        return new NodeSizing(
                Math.clamp(shareBytes * 6 / 10, 192 * MIB, 1536 * MIB),
                Math.clamp(shareBytes * 4 / 10, 32 * MIB, 2048 * MIB),
                Math.clamp(
                        Math.ceilDiv(nodeCount, NODES_PER_CORE_AT_DEFAULT_TICK * coreCount), 1, MAX_TICK_MULTIPLIER));
    }

    /** Returns the JVM options that depend on the machine, followed by {@code overrides}. */
    List<String> createJvmOptions(List<String> overrides) {
        List<String> options = new ArrayList<>();
        options.add(String.format(Locale.ROOT, "-Xmx%dm", heapBytes / MIB));

        if (overrides.stream().noneMatch(option -> option.matches("-XX:\\+Use\\w+GC"))) {
            // The threads of a parallel or concurrent collector would take the cores of other nodes.
            options.add("-XX:+UseSerialGC");
        }
        if (tickMultiplier > 1) {
            // Otherwise every JVM runs the optimizing compiler on the same few cores for minutes.
            options.add("-XX:TieredStopAtLevel=1");
        }
        options.addAll(overrides);
        return options;
    }

    ProtocolConfig createProtocolConfig() {
        ProtocolConfig defaults = ProtocolConfig.DEFAULT;
        return new ProtocolConfig(
                defaults.tickMicros() * tickMultiplier,
                defaults.failureTimeoutMicros() * (1 + tickMultiplier / 2),
                defaults.maxVersionAgeMicros(),
                defaults.maxClockAheadMicros(),
                defaults.readWaitMicros(),
                Math.min(defaults.maxUnsettledBytes(), heapBytes / HEAP_PER_UNSETTLED_BYTE),
                defaults.maxPendingReads(),
                defaults.shortContextDots(),
                defaults.overflowContextDots(),
                defaults.transferChunkBytes(),
                defaults.transferWindowChunks());
    }
}
