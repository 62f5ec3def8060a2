package io.causalkv.protocol.node;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.LongStream;

/** The wall clocks that other nodes have recently reported. */
final class WallSamples {
    /** Another node's wall clock minus the local monotonic clock. */
    private record Sample(long offsetMicros, long takenAtMicros) {}

    private final LocalNode node;
    private final Map<Integer, Sample> samplesByNodeId = new HashMap<>();

    WallSamples(LocalNode node) {
        this.node = node;
    }

    /** Of two middle values the lower is taken, because the cluster follows whichever node is furthest ahead. */
    static long computeMedian(LongStream timesMicros) {
        long[] sorted = timesMicros.sorted().toArray();
        return sorted[(sorted.length - 1) / 2];
    }

    void addSample(int nodeId, long wallClockMicros) {
        long nowMicros = node.getMonotonicMicros();
        var sample = new Sample(wallClockMicros - nowMicros, nowMicros);
        // Queueing only lowers a sample, so a recent higher one is the better estimate.
        samplesByNodeId.merge(
                nodeId,
                sample,
                (old, _) -> old.offsetMicros > sample.offsetMicros
                                && nowMicros - old.takenAtMicros < node.getTimeoutMicros()
                        ? old
                        : sample);
    }

    /** Drops the samples that are older than three failure timeouts, and returns the nodes of the others. */
    Set<Integer> findRecentNodeIds() {
        long minMicros = node.getMonotonicMicros() - 3 * node.getTimeoutMicros();
        samplesByNodeId.values().removeIf(sample -> sample.takenAtMicros < minMicros);
        return samplesByNodeId.keySet();
    }

    /** Returns the present wall time of one of {@link #findRecentNodeIds}. */
    long getTimeMicros(int nodeId) {
        return node.getMonotonicMicros() + Objects.requireNonNull(samplesByNodeId.get(nodeId)).offsetMicros;
    }
}
