package io.causalkv.protocol.consensus;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.map.FeatureLevels;
import io.causalkv.core.map.Member;
import io.causalkv.protocol.frontier.FrontierTracker;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.model.ReplicaStatus;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.node.PeerMonitor;
import io.causalkv.protocol.node.RequiredPeers;
import io.causalkv.protocol.recovery.DiskVerifier;
import io.causalkv.protocol.recovery.LossMonitor;
import io.causalkv.protocol.request.Refusal;
import io.causalkv.protocol.state.Replica;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The registers of all of a node's shards. Ticks and log batches visit only the shards that have work in progress. */
public final class ConsensusService {
    public static final int NO_LEADER = -1;

    private final LocalNode node;
    private final PeerMonitor peers;
    private final FrontierTracker frontier;
    private final DiskVerifier verifier;
    private final LossMonitor losses;
    private final Map<Replica, ShardConsensus> shardsByReplica = new LinkedHashMap<>();
    private final Set<ShardConsensus> busyShards = new LinkedHashSet<>();
    private @Nullable TransactionHandler handler;

    public ConsensusService(
            LocalNode node, PeerMonitor peers, FrontierTracker frontier, DiskVerifier verifier, LossMonitor losses) {
        this.node = node;
        this.peers = peers;
        this.frontier = frontier;
        this.verifier = verifier;
        this.losses = losses;
    }

    /** Returns whether {@code replica} may lack a promise or a decision, so that no other member may be dropped yet. */
    public static boolean awaitsRegisterCopy(LocalNode node, Replica replica) {
        return FeatureLevels.hasLevel5(node.getMap()) && !isRegisterVerified(node, replica);
    }

    /** Call it before the node starts. */
    public void setHandler(TransactionHandler value) {
        handler = value;
    }

    /** Returns the member that should run the transactions of {@code replica}, which may be this node, or {@link #NO_LEADER}. */
    public int findLeaderId(Replica replica) {
        return findOrCreateShard(replica).findLeaderId();
    }

    /** Returns a refusal if too few members are responsive for any round, or null. */
    public @Nullable Refusal checkQuorum(Replica replica) {
        ConsensusGroup group = findOrCreateShard(replica).getGroup();
        return group.hasQuorumWith(peers::isResponsive)
                ? checkVoters(group)
                : Refusal.of(
                        ErrorCode.NOT_ENOUGH_REPLICAS,
                        "a transaction needs " + group.getQuorumSize() + " of the key's "
                                + replica.getShard().members().size() + " replicas, and node " + node.id() + " reaches "
                                + (1
                                        + group.peerIds().stream()
                                                .filter(peers::isResponsive)
                                                .count()));
    }

    /** Returns a refusal if a quorum needs a member whose {@link RegisterCopy} waits for a silent node, or null. */
    private @Nullable Refusal checkVoters(ConsensusGroup group) {
        int voterCount = 0;
        int waitingId = RequiredPeers.NO_PEER;
        for (Member member : group.replica().getShard().members()) {
            if (findAwaitedId(group.replica(), member.nodeId()) != RequiredPeers.NO_PEER) {
                waitingId = member.nodeId();
            } else if (member.nodeId() == node.id()
                    || (member.isParticipant() && peers.isResponsive(member.nodeId()))) {
                voterCount++;
            }
        }
        return voterCount >= group.getQuorumSize()
                ? null
                : Refusal.of(
                        ErrorCode.NOT_ENOUGH_REPLICAS,
                        "a transaction needs " + group.getQuorumSize() + " of the key's "
                                + group.replica().getShard().members().size()
                                + " replicas, and node " + waitingId
                                + " has rebooted, joined or lost its disk, and cannot vote until node "
                                + findAwaitedId(group.replica(), waitingId) + " returns or is removed");
    }

    private int findAwaitedId(Replica replica, int memberId) {
        if (memberId == node.id()) {
            return RequiredPeers.findAwaitedId(node, peers, replica);
        }
        ReplicaStatus status = peers.isResponsive(memberId) ? peers.findLatestStatus(memberId, replica) : null;
        return status == null ? RequiredPeers.NO_PEER : RequiredPeers.getAwaitedId(status);
    }

    /**
     * Returns this node's leadership if it takes proposals. Otherwise returns null, and starts an election if this node can lead,
     * whatever {@link #findLeaderId} returns. Call it again in each tick while requests wait.
     */
    public @Nullable Leadership acquireLeadership(Replica replica) {
        return isEnabled() ? findOrCreateShard(replica).acquireLeadership() : null;
    }

    /** C1: a member answers only under an identical definition of the shard. */
    public void handleMessage(int senderId, PeerMessage.Consensus message) {
        Replica replica = node.state().findReplica(message.shard().id());
        if (isEnabled() && replica != null && replica.getShard().equals(message.shard())) {
            ShardConsensus shard = findOrCreateShard(replica);
            if (shard.getGroup().peerIds().contains(senderId)) {
                shard.handleMessage(senderId, message.body());
            }
        }
    }

    /** Must run after a commit. */
    public void handleTick() {
        visitBusyShards(ShardConsensus::handleTick);
        busyShards.removeIf(ShardConsensus::isIdle);
    }

    /** Call it just before a log batch starts. */
    public void stageRounds() {
        visitBusyShards(ShardConsensus::stageRound);
    }

    public void handleBatchApplied() {
        visitBusyShards(ShardConsensus::advanceElection);
    }

    /**
     * Ends the ballots of replaced replicas, and finds the registers that need a copy or a leader. Call it when the replicas or the map
     * have changed, and about once a second, since a rollback changes neither.
     */
    public void scanReplicas() {
        for (ShardConsensus shard : List.copyOf(shardsByReplica.values())) {
            shard.dropUnusableBallot();
        }
        shardsByReplica.keySet().removeIf(Replica::isReplaced);
        for (Replica replica : node.state().getReplicas()) {
            if (needsService(node, replica)) {
                busyShards.add(findOrCreateShard(replica));
            }
        }
    }

    TransactionHandler getHandler() {
        return Objects.requireNonNull(handler);
    }

    void markBusy(ShardConsensus shard) {
        busyShards.add(shard);
    }

    static boolean isRegisterVerified(LocalNode node, Replica replica) {
        return replica.getRegisterState().isVerified(node.disk().getUnverifiedTimeMicros());
    }

    static boolean needsService(LocalNode node, Replica replica) {
        return awaitsRegisterCopy(node, replica)
                || !replica.getRegisterState().getRegister().decisions().isEmpty();
    }

    private boolean isEnabled() {
        return FeatureLevels.hasLevel5(node.getMap())
                && verifier.isVerified()
                && node.clock().isEstablished();
    }

    private void visitBusyShards(Consumer<ShardConsensus> visitor) {
        if (!busyShards.isEmpty() && isEnabled()) {
            List.copyOf(busyShards).forEach(visitor);
        }
    }

    private ShardConsensus findOrCreateShard(Replica replica) {
        return shardsByReplica.computeIfAbsent(
                replica, _ -> new ShardConsensus(new ConsensusGroup(node, peers, replica), frontier, losses, this));
    }
}
