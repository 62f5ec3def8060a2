package io.causalkv.protocol;

import io.causalkv.core.Key;
import io.causalkv.core.context.Context;
import io.causalkv.protocol.consensus.ConsensusService;
import io.causalkv.protocol.frontier.FrontierTracker;
import io.causalkv.protocol.host.VersionStore;
import io.causalkv.protocol.model.Decision;
import io.causalkv.protocol.model.Entry;
import io.causalkv.protocol.model.HeldEntry;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.outage.DependencyForwarder;
import io.causalkv.protocol.state.Checkpointer;
import io.causalkv.protocol.state.Replica;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Read-only queries about a node, for administration, monitoring and tests. Not thread-safe. */
public final class NodeInspector {
    private final LocalNode node;
    private final FrontierTracker frontier;
    private final DependencyForwarder dependencyForwarder;
    private final RecoveryCoordinator recovery;
    private final RequestDispatcher requests;

    NodeInspector(
            LocalNode node,
            FrontierTracker frontier,
            DependencyForwarder dependencyForwarder,
            RecoveryCoordinator recovery,
            RequestDispatcher requests) {
        this.node = node;
        this.frontier = frontier;
        this.dependencyForwarder = dependencyForwarder;
        this.recovery = recovery;
        this.requests = requests;
    }

    public NodeDiagnostics getDiagnostics() {
        Map<Integer, Long> liveThroughByNodeId = node.state().collectLiveThroughByNodeId();
        liveThroughByNodeId.keySet().removeIf(frontier.getRunningNodes()::contains);
        return new NodeDiagnostics(
                node.id(),
                node.getMap().getEpoch(),
                node.clock().getTimeMicros(),
                recovery.getVerifier().isVerified(),
                frontier.isConnected(),
                frontier.isCurrent(),
                frontier.isAggregator(),
                node.state().getFrontier(),
                frontier.getReportingNodes(),
                node.router().getRelayIdsByPeerId(),
                node.commits().getBatchAgeMicros(),
                dependencyForwarder.getHandoffCount(),
                requests.countWaitingRequests(),
                node.state().getReplicas().stream().map(this::describeReplica).toList(),
                liveThroughByNodeId);
    }

    public VersionStore getStore() {
        return node.host().store();
    }

    /** Returns the open decisions of the shard of {@code key}. */
    public List<Decision> listOpenDecisions(Key key) {
        Replica replica = node.state().findReplicaByLocator(key.getLocator());
        return replica == null
                ? List.of()
                : replica.getRegisterState().getRegister().decisions();
    }

    /** Returns whether this node may vote on the transactions of {@code key}. */
    public boolean isVoter(Key key) {
        Replica replica = node.state().findReplicaByLocator(key.getLocator());
        return replica != null && isVoter(replica);
    }

    public List<ShardCondition> listShardConditions() {
        return node.state().getReplicas().stream()
                .map(replica -> {
                    boolean lost = replica.getLoss().isOpen()
                            || !recovery.getRepair()
                                    .getLostRanges(replica.getShard().id())
                                    .isEmpty();
                    return new ShardCondition(
                            replica.getShard().id(),
                            !lost
                                    && replica.hasAllRows()
                                    && requests.getReadAdmission().canServeShard(replica),
                            requests.getWriteService().canCoordinateWrites(replica),
                            lost,
                            isVoter(replica));
                })
                .toList();
    }

    public List<HeldEntry> listUnsettled() {
        var entries = new ArrayList<HeldEntry>();
        for (Replica replica : node.state().getReplicas()) {
            entries.addAll(HeldEntry.splitBatches(replica.listEntries(_ -> 0)));
            entries.addAll(replica.listRetainedWrites());
        }
        return entries;
    }

    public List<LossExtent> listLossExtents() {
        return node.state().getReplicas().stream()
                .map(replica -> new LossExtent(
                        replica.getShard().id(),
                        replica.getLoss().isOpen() ? replica.getLoss().getEndPosition() : 0,
                        recovery.getRepair().getLostRanges(replica.getShard().id()),
                        replica.getPurgeHorizon()))
                .toList();
    }

    /** Returns the writes from a damaged log that belong to no replica, and so cannot settle. */
    public List<HeldEntry> listUnassignedWrites() {
        return node.state().listUnassignedWrites();
    }

    public KeyDiagnostics explainKey(Key key, Context context) {
        Replica replica = node.state().findReplicaByLocator(key.getLocator());
        List<HeldEntry> entries = replica == null
                ? List.of()
                : HeldEntry.splitBatches(replica.listEntries(_ -> 0)).stream()
                        .filter(held -> held.entry() instanceof Entry.Write write
                                ? write.key().equals(key)
                                : held.entry().getLocator() == key.getLocator())
                        .toList();
        return new KeyDiagnostics(
                replica == null ? null : replica.getStatus(),
                entries,
                requests.getGetService().explainRefusal(key, context),
                requests.getStamper().findLostWrites(key, context));
    }

    /** Returns whether this node was removed as dead, and the rows that it kept may lack a write that it acknowledged. */
    public boolean mayLackRetainedRows() {
        return node.state().mayLackRetainedRows();
    }

    private boolean isVoter(Replica replica) {
        return replica.isInitialized() && !ConsensusService.awaitsRegisterCopy(node, replica);
    }

    private NodeDiagnostics.ReplicaDiagnostics describeReplica(Replica replica) {
        int shardId = replica.getShard().id();
        return new NodeDiagnostics.ReplicaDiagnostics(
                replica.getStatus(),
                replica.getSelf().role(),
                replica.getTable().getWriteCount(),
                replica.getTable().getByteCount(),
                replica.getUnmetRequirements().size(),
                replica.getPurgeHorizon(),
                Checkpointer.awaitsCheckpoint(replica) || ConsensusService.awaitsRegisterCopy(node, replica),
                recovery.getCatchUp().getSourceId(shardId),
                recovery.getCatchUp().getRowCount(shardId),
                replica.getMissingParts(),
                recovery.getRepair().getLostRanges(shardId).getRangeCount(),
                !replica.isInitialized() || recovery.getRepair().isCopying(replica),
                replica.isSuspended() || hasRolledBackGap(replica));
    }

    private boolean hasRolledBackGap(Replica replica) {
        return replica.hasGap()
                && node.gaps().getTable().getOpenRanges(node.id()).stream()
                        .anyMatch(range -> range.rolledBack()
                                && node.getMap().isDescendant(replica.getShard().id(), range.shardId()));
    }
}
