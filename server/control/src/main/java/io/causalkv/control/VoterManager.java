package io.causalkv.control;

import io.causalkv.control.ControlCommands.Start;
import io.causalkv.control.NodeReport.RaftRole;
import io.causalkv.core.context.NodeSet;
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
        NodeSet voters = toNodeSet(raft.getVoterIds());
        NodeSet intactVoters = NodeSet.of(
                voters.stream().filter(id -> !hasLostState(map, id, reports)).toArray());
        if (intactVoters.equals(voters)) {
            return;
        }
        if (!createSteps(reports).isSafeStep(intactVoters)) {
            throw new IOException("too few of the intact voters " + intactVoters + " are up to date");
        }
        commitVoters(intactVoters, map);
    }

    /** Takes one step towards the voters that {@code placement} needs, if one is safe. */
    void updateVoters(ClusterMap placement, Map<Integer, NodeReport> reports) throws IOException {
        List<Integer> currentIds = raft.getVoterIds();
        if (!raft.hasCommittedVoters(currentIds)) {
            return; // A candidate may still be a voter, which must not discard its state.
        }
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
        Optional<NodeSet> nextVoters = createSteps(reports).findNextVoters(toNodeSet(targetIds));
        if (nextVoters.isPresent()) {
            commitVoters(nextVoters.get(), placement);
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

    private VoterSteps createSteps(Map<Integer, NodeReport> reports) {
        List<Integer> upToDateIds =
                raft.listUpToDateVoterIds().stream().filter(reports::containsKey).toList();
        return new VoterSteps(toNodeSet(raft.getVoterIds()), toNodeSet(upToDateIds));
    }

    /** Does nothing if a new voter, whose address is in {@code map}, cannot start its Raft server. */
    private void commitVoters(NodeSet voters, ClusterMap map) throws IOException {
        List<Integer> previousIds = raft.getVoterIds();
        List<Node> candidates = voters.subtract(toNodeSet(previousIds)).stream()
                .mapToObj(map::getNode)
                .toList();
        for (Node candidate : candidates) {
            failedCandidateIds.add(candidate.id());
            if (!tryCommand(candidate, ControlCommands.JOIN)) {
                return;
            }
        }
        raft.commitVoters(voters, candidates);
        candidates.forEach(candidate -> failedCandidateIds.remove(candidate.id()));
        LOGGER.info("event=voters_changed voters={} previous={}", raft.getVoterIds(), previousIds);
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

    private static NodeSet toNodeSet(List<Integer> nodeIds) {
        return NodeSet.of(nodeIds.stream().mapToInt(Integer::intValue).toArray());
    }
}
