package io.causalkv.control;

import io.causalkv.core.context.NodeSet;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/**
 * Measures for how long nodes have been silent: in every poll, they did not answer and no node that answered had heard
 * from them. A node that only the poller fails to reach is therefore not silent.
 */
final class SilenceTracker {
    private Map<Integer, Long> silentSinceNanosByNodeId = Map.of();
    private long lastPollNanos;

    /** Records a poll for {@code nodeIds}, and forgets all other nodes. A poll with no report proves no silence. */
    void recordPoll(Collection<Integer> nodeIds, Map<Integer, NodeReport> reports, long nowNanos) {
        NodeSet runningNodes = NodeReport.findRunningNodes(reports);
        Map<Integer, Long> updated = new HashMap<>();
        for (int nodeId : nodeIds) {
            if (!reports.isEmpty() && !runningNodes.contains(nodeId)) {
                updated.put(nodeId, silentSinceNanosByNodeId.getOrDefault(nodeId, nowNanos));
            }
        }
        silentSinceNanosByNodeId = updated;
        lastPollNanos = nowNanos;
    }

    boolean isSilentFor(int nodeId, Duration duration) {
        Long sinceNanos = silentSinceNanosByNodeId.get(nodeId);
        return sinceNanos != null && lastPollNanos - sinceNanos >= duration.toNanos();
    }
}
