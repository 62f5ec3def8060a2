package io.causalkv.control;

import io.causalkv.client.model.CausalKvException;
import io.causalkv.control.ControlCommands.Start;
import io.causalkv.control.NodeReport.RaftRole;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Node;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the Raft group complete for its leader. It restores voters whose state is lost or damaged, and replaces those
 * that are dead or that the target rules out. Only {@link #areVotersFinal} is thread-safe.
 */
final class VoterManager {
    private static final Logger LOGGER = LoggerFactory.getLogger(VoterManager.class);

    private final RaftMember raft;
    private final NodePoller poller;
    private final int generation;
    private final Duration deadVoterTimeout;
    /** The nodes that failed to join. They are tried again when no other candidate is left. */
    private final Set<Integer> failedCandidateIds = new HashSet<>();

    VoterManager(RaftMember raft, NodePoller poller, int generation, Duration deadVoterTimeout) {
        this.raft = raft;
        this.poller = poller;
        this.generation = generation;
        this.deadVoterTimeout = deadVoterTimeout;
    }

    boolean areVotersFinal(ClusterMap placement) {
        return raft.hasCommittedVoters(selectFinalVoterIds(placement));
    }

    /** Returns whether {@link #updateVoters} needs the reports of all nodes, and not only those of the voters. */
    boolean needsCandidates(ClusterMap placement) {
        return !areVotersFinal(placement)
                || !raft.listSilentVoterIds(deadVoterTimeout).isEmpty();
    }

    /** Returns the voters that report a missing or damaged state. Tries to start those that have state but do not run. */
    NodeSet findVotersWithLostState(ClusterMap map, Map<Integer, NodeReport> reports) {
        return toNodeSet(raft.getVoterIds().stream()
                .filter(nodeId -> hasLostState(map, nodeId, reports))
                .toList());
    }

    /**
     * Removes one of {@code lostVoters}, if that is safe. Ratis would let a wiped voter vote with part of the log, so it
     * leaves the group and joins as a new one.
     */
    void removeLostVoter(ClusterMap map, NodeSet lostVoters) throws IOException {
        takeStep(map, toNodeSet(raft.getVoterIds()).subtract(lostVoters), lostVoters);
    }

    /** Takes one step towards the voters that {@code placement} needs, if one is safe. */
    void updateVoters(ClusterMap placement, Map<Integer, NodeReport> reports) throws IOException {
        List<Integer> currentIds = raft.getVoterIds();
        List<Integer> targetIds = Voters.replaceDeadVoters(
                        placement,
                        currentIds,
                        raft.listSilentVoterIds(deadVoterTimeout),
                        nodeId -> reports.containsKey(nodeId) && !failedCandidateIds.contains(nodeId))
                .stream()
                .map(Node::id)
                .toList();
        if (currentIds.containsAll(targetIds)) {
            failedCandidateIds.clear();
            if (targetIds.size() != selectFinalVoterIds(placement).size()) {
                return; // A voter stays until its replacement has joined.
            }
        }
        takeStep(placement, toNodeSet(targetIds), NodeSet.EMPTY);
    }

    /** A voter that is unreachable or shutting down also fails to start, but its state may be intact. */
    private boolean hasLostState(ClusterMap map, int nodeId, Map<Integer, NodeReport> reports) {
        NodeReport report = reports.get(nodeId);
        return report != null
                && (report.generation() < generation
                        || (report.role() == RaftRole.STOPPED
                                && startServer(map.getNode(nodeId), ControlCommands.START)
                                        == ErrorCode.STORAGE_UNAVAILABLE));
    }

    /** Does nothing if no step is safe, or if the new voter, whose address is in {@code map}, fails to start. */
    private void takeStep(ClusterMap map, NodeSet target, NodeSet lostVoters) throws IOException {
        List<Integer> currentIds = raft.getVoterIds();
        if (!raft.hasCommittedVoters(currentIds)) {
            return; // A candidate may still be a voter, which must not discard its state.
        }
        NodeSet voters = toNodeSet(currentIds);
        NodeSet upToDateVoters = toNodeSet(raft.listUpToDateVoterIds()).subtract(lostVoters);
        NodeSet nextVoters =
                new VoterSteps(voters, upToDateVoters).findNextVoters(target).orElse(null);
        if (nextVoters == null) {
            return;
        }
        List<Node> candidates =
                nextVoters.subtract(voters).stream().mapToObj(map::getNode).toList();
        for (Node candidate : candidates) {
            failedCandidateIds.add(candidate.id());
            if (startServer(candidate, ControlCommands.JOIN) != null) {
                return;
            }
        }
        raft.commitVoters(nextVoters, candidates);
        candidates.forEach(candidate -> failedCandidateIds.remove(candidate.id()));
        LOGGER.info("event=voters_changed voters={} previous={}", raft.getVoterIds(), currentIds);
    }

    /** Returns the error of {@code command}, or null if the Raft server of {@code node} runs. */
    private @Nullable ErrorCode startServer(Node node, String command) {
        try {
            poller.runCommand(node, command, ControlCodec.START.encode(new Start(generation, List.of())))
                    .join();
            return null;
        } catch (CompletionException exception) {
            LOGGER.warn("event=voter_start_failed node={} cause=\"{}\"", node.id(), exception.getMessage());
            return exception.getCause() instanceof CausalKvException cause ? cause.getCode() : ErrorCode.UNREACHABLE;
        }
    }

    private List<Integer> selectFinalVoterIds(ClusterMap placement) {
        return Voters.selectVoters(placement, raft.getVoterIds(), _ -> true).stream()
                .map(Node::id)
                .toList();
    }

    private static NodeSet toNodeSet(List<Integer> nodeIds) {
        return NodeSet.of(nodeIds.stream().mapToInt(Integer::intValue).toArray());
    }
}
