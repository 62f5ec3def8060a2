package io.causalkv.control;

import io.causalkv.protocol.NodeDiagnostics;
import io.causalkv.protocol.message.ReplicaStatus;
import io.causalkv.protocol.message.Watermarks;
import io.causalkv.topology.change.NodeProgress;
import io.causalkv.topology.change.NodeProgress.ReplicaProgress;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Any node's answer to a poll.
 *
 * @param generation that of the node's Raft state, or {@link #NO_GENERATION}; a reset starts a higher one
 * @param timeMicros the cluster's time, or 0 if the node has not established it
 */
record NodeReport(int generation, RaftRole role, long timeMicros, NodeProgress progress) {
    static final int NO_GENERATION = -1;

    /** The node's part in the Raft group. */
    enum RaftRole {
        STOPPED,
        FOLLOWER,
        LEADER
    }

    /** A node that has not yet ruled out a rollback of its disk reports no replica, so that changes wait for it. */
    static NodeReport createReport(int generation, RaftRole role, NodeDiagnostics diagnostics) {
        Map<Integer, ReplicaProgress> replicas = new HashMap<>();
        if (diagnostics.diskVerified()) {
            diagnostics
                    .replicas()
                    .forEach(replica -> replicas.put(replica.status().shardId(), toProgress(replica.status())));
        }
        return new NodeReport(
                generation, role, diagnostics.timeMicros(), new NodeProgress(diagnostics.epoch(), replicas));
    }

    static Map<Integer, NodeProgress> toProgress(Map<Integer, NodeReport> reports) {
        return reports.entrySet().stream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey, entry -> entry.getValue().progress()));
    }

    private static ReplicaProgress toProgress(ReplicaStatus status) {
        return new ReplicaProgress(
                status.initialized(),
                status.collecting(),
                status.checkpointedPosition(),
                status.streams().stream().collect(Collectors.toMap(Watermarks::origin, Watermarks::complete)));
    }
}
