package io.causalkv.topology.change;

import io.causalkv.core.context.NodeSet;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Measures for how long nodes have been silent in consecutive polls. Not thread-safe. */
public final class SilenceTracker {
    /** A longer interval between two polls counts as this long, since the observer was paused or cut off. */
    private static final long MAX_COUNTED_INTERVAL_NANOS =
            Duration.ofSeconds(30).toNanos();

    /**
     * What one observer has seen itself or has adopted, in cluster time.
     *
     * @param startMicrosByNodeId the result of {@link #computeSilenceStarts} at its last poll
     */
    public record Observation(long lastPollMicros, Map<Integer, Long> startMicrosByNodeId) {
        public static final Observation NONE = new Observation(0, Map.of());
    }

    /** Kept in cluster time, since repeated conversions between observers could move a start back without limit. */
    private final Map<Integer, Long> adoptedStartMicrosByNodeId = new HashMap<>();

    /** For the silent nodes, the last poll that they answered, if this tracker has recorded one. */
    private final Map<Integer, Long> lastAnswerNanosByNodeId = new HashMap<>();

    private boolean hasPolled;
    private Map<Integer, Duration> silenceByNodeId = Map.of();
    private Map<Integer, Long> firstPollNanosByNodeId = Map.of();
    private NodeSet countedIds = NodeSet.EMPTY;
    private long lastPollNanos;

    /**
     * Records a poll, and forgets the silence of all nodes outside {@code silentIds}.
     *
     * @param suspendedIds silent nodes whose measurement neither advances nor restarts
     */
    public void recordPoll(NodeSet silentIds, NodeSet suspendedIds, long nowNanos) {
        NodeSet nextCountedIds = silentIds.subtract(suspendedIds);
        NodeSet advancingIds = nextCountedIds.intersectWith(countedIds);
        long intervalNanos = Math.min(nowNanos - lastPollNanos, MAX_COUNTED_INTERVAL_NANOS);
        Map<Integer, Duration> updated = new TreeMap<>();
        silentIds.stream()
                .forEach(nodeId -> updated.put(
                        nodeId,
                        silenceByNodeId
                                .getOrDefault(nodeId, Duration.ZERO)
                                .plusNanos(advancingIds.contains(nodeId) ? intervalNanos : 0)));
        if (hasPolled) {
            silentIds.stream()
                    .filter(nodeId -> !silenceByNodeId.containsKey(nodeId))
                    .forEach(nodeId -> lastAnswerNanosByNodeId.put(nodeId, lastPollNanos));
        }
        lastAnswerNanosByNodeId.keySet().retainAll(updated.keySet());
        silenceByNodeId = Collections.unmodifiableMap(updated);
        Map<Integer, Long> continued =
                nowNanos - lastPollNanos > MAX_COUNTED_INTERVAL_NANOS ? Map.of() : firstPollNanosByNodeId;
        firstPollNanosByNodeId = silentIds.stream()
                .boxed()
                .collect(Collectors.toMap(nodeId -> nodeId, nodeId -> continued.getOrDefault(nodeId, nowNanos)));
        adoptedStartMicrosByNodeId
                .keySet()
                .removeIf(nodeId -> !silentIds.contains(nodeId) || !continued.containsKey(nodeId));
        countedIds = nextCountedIds;
        lastPollNanos = nowNanos;
        hasPolled = true;
    }

    /**
     * Extends the silences of the last poll back to their starts in {@code other}. Its polls must reach this tracker's as closely as
     * two of its own must, and a silence during which this tracker has recorded an answer is ignored.
     *
     * @param lastPollMicros the cluster time of this tracker's last poll
     */
    public void adoptStarts(Observation other, long lastPollMicros) {
        computeSilenceStarts(lastPollMicros).forEach((nodeId, ownStartMicros) -> {
            Long startMicros = other.startMicrosByNodeId.get(nodeId);
            Long lastAnswerNanos = lastAnswerNanosByNodeId.get(nodeId);
            if (startMicros != null
                    && startMicros < ownStartMicros
                    && ownStartMicros - other.lastPollMicros <= MAX_COUNTED_INTERVAL_NANOS / 1000
                    && (lastAnswerNanos == null || startMicros > toClusterTime(lastAnswerNanos, lastPollMicros))) {
                adoptedStartMicrosByNodeId.put(nodeId, startMicros);
            }
        });
    }

    public boolean hasPolled() {
        return hasPolled;
    }

    /** Returns an entry for each node that was silent at the last poll, in the order of their ids. */
    public Map<Integer, Duration> getSilenceByNodeId() {
        return silenceByNodeId;
    }

    /**
     * Returns, for each silent node, the cluster time since which it has been silent in uninterrupted polls, including adopted ones.
     *
     * @param lastPollMicros the cluster time of the last poll
     */
    public Map<Integer, Long> computeSilenceStarts(long lastPollMicros) {
        return firstPollNanosByNodeId.entrySet().stream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey,
                        entry -> adoptedStartMicrosByNodeId.getOrDefault(
                                entry.getKey(), toClusterTime(entry.getValue(), lastPollMicros))));
    }

    public boolean isSilentFor(int nodeId, Duration duration) {
        Duration silence = silenceByNodeId.get(nodeId);
        return silence != null && silence.compareTo(duration) >= 0;
    }

    private long toClusterTime(long pollNanos, long lastPollMicros) {
        return lastPollMicros - (lastPollNanos - pollNanos) / 1000;
    }
}
