package io.causalkv.topology.change;

import io.causalkv.core.context.NodeSet;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Measures for how long nodes have been silent in consecutive polls. Not thread-safe. */
public final class SilenceTracker {
    /** A longer interval between two polls counts as this long, since the observer was paused or cut off. */
    private static final long MAX_COUNTED_INTERVAL_NANOS =
            Duration.ofSeconds(30).toNanos();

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
        silenceByNodeId = Collections.unmodifiableMap(updated);
        Map<Integer, Long> continued =
                nowNanos - lastPollNanos > MAX_COUNTED_INTERVAL_NANOS ? Map.of() : firstPollNanosByNodeId;
        firstPollNanosByNodeId = silentIds.stream()
                .boxed()
                .collect(Collectors.toMap(nodeId -> nodeId, nodeId -> continued.getOrDefault(nodeId, nowNanos)));
        countedIds = nextCountedIds;
        lastPollNanos = nowNanos;
    }

    /** Returns an entry for each node that was silent at the last poll, in the order of their ids. */
    public Map<Integer, Duration> getSilenceByNodeId() {
        return silenceByNodeId;
    }

    /**
     * Returns, for each silent node, the cluster time since which it has been silent in uninterrupted polls.
     *
     * @param lastPollMicros the cluster time of the last poll
     */
    public Map<Integer, Long> computeSilenceStarts(long lastPollMicros) {
        return firstPollNanosByNodeId.entrySet().stream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey, entry -> lastPollMicros - (lastPollNanos - entry.getValue()) / 1000));
    }

    public boolean isSilentFor(int nodeId, Duration duration) {
        Duration silence = silenceByNodeId.get(nodeId);
        return silence != null && silence.compareTo(duration) >= 0;
    }
}
