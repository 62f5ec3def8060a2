package io.causalkv.control;

import io.causalkv.control.ControlCommands.Start;
import io.causalkv.control.NodeReport.RaftRole;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Node;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletionException;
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

    /** Ratis would let a wiped voter vote with part of the log, so it leaves the group and joins as a new one. */
    void removeVotersWithLostState(ClusterMap map, Map<Integer, NodeReport> reports) throws IOException {
        removeVoters(raft.getVoterIds().stream()
                .filter(nodeId -> hasLostState(map, nodeId, reports))
                .toList());
    }

    /** Adds one missing voter, or else removes the voters that others have replaced. */
    void updateVoters(ClusterMap placement, Map<Integer, NodeReport> reports) throws IOException {
        List<Integer> currentIds = raft.getVoterIds();
        List<Node> voters = Voters.replaceDeadVoters(
                placement,
                currentIds,
                raft.listSilentVoterIds(deadVoterTimeout),
                nodeId -> reports.containsKey(nodeId) && !failedCandidateIds.contains(nodeId));
        Optional<Node> missing = voters.stream()
                .filter(voter -> !currentIds.contains(voter.id()))
                .findFirst();
        if (missing.isPresent()) {
            // Ratis refuses a change in which new voters form a majority, so they join one at a time.
            addVoter(missing.get());
            return;
        }
        failedCandidateIds.clear();
        if (voters.size() == selectFinalVoterIds(placement).size()) {
            removeVoters(currentIds.stream()
                    .filter(nodeId -> voters.stream().noneMatch(voter -> voter.id() == nodeId))
                    .toList());
        }
    }

    /** Tries to start the Raft server of a voter that has state but does not run. */
    private boolean hasLostState(ClusterMap map, int nodeId, Map<Integer, NodeReport> reports) {
        NodeReport report = reports.get(nodeId);
        return report != null
                && (report.generation() < generation
                        || (report.role() == RaftRole.STOPPED
                                && !tryCommand(map.getNode(nodeId), ControlCommands.START)));
    }

    private void addVoter(Node candidate) throws IOException {
        if (!raft.hasCommittedVoters(raft.getVoterIds())) {
            return; // The candidate may still be a voter, which must not discard its state.
        }
        failedCandidateIds.add(candidate.id());
        if (tryCommand(candidate, ControlCommands.JOIN)) {
            raft.addVoter(candidate);
            failedCandidateIds.remove(candidate.id());
            LOGGER.info("event=voters_changed voters={} added={}", raft.getVoterIds(), candidate.id());
        }
    }

    private void removeVoters(List<Integer> nodeIds) throws IOException {
        if (!nodeIds.isEmpty()) {
            raft.removeVoters(nodeIds);
            LOGGER.info("event=voters_changed voters={} removed={}", raft.getVoterIds(), nodeIds);
        }
    }

    private boolean tryCommand(Node node, String command) {
        try {
            poller.runCommand(node, command, ControlCodec.START.encode(new Start(generation, List.of())))
                    .join();
            return true;
        } catch (CompletionException exception) {
            LOGGER.warn("event=voter_start_failed node={} cause=\"{}\"", node.id(), exception.getMessage());
            return false;
        }
    }

    private List<Integer> selectFinalVoterIds(ClusterMap placement) {
        return Voters.selectVoters(placement, raft.getVoterIds(), _ -> true).stream()
                .map(Node::id)
                .toList();
    }
}
