package io.causalkv.simulator.oracle;

import io.causalkv.client.model.Failure;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Shard;
import io.causalkv.core.transaction.Transaction;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.protocol.node.GroupQuorum;
import io.causalkv.simulator.host.ClusterObserver;
import io.causalkv.simulator.host.SimulatedCluster;
import io.causalkv.simulator.host.SimulatedNode;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Checks that a transaction is served while at most one member of its shard is down. */
public final class TransactionRefusals implements ClusterObserver, OperationListener {
    /** No election ends, or a leader gives up a round and refuses the requests that wait behind it. */
    private static final Set<ErrorCode> MISSING_QUORUM_CODES =
            Set.of(ErrorCode.NOT_ENOUGH_REPLICAS, ErrorCode.WRITE_ABORTED, ErrorCode.RECOVERING);

    private final SimulatedCluster cluster;
    private final FaultHistory faults;
    private final RefusalClassifier classifier;
    private final UnverifiedRestarts restarts;
    private final long transitionMicros;

    private final Map<Integer, Long> changedAtMicrosByShardId = new HashMap<>();
    private final Set<SimulatedNode> nodesWithReplacedDisk = new HashSet<>();

    public TransactionRefusals(SimulatedCluster cluster, WriteLedger ledger, FaultHistory faults) {
        this.cluster = cluster;
        this.faults = faults;
        restarts = UnverifiedRestarts.observeCluster(cluster);
        classifier = new RefusalClassifier(cluster, ledger, faults);
        transitionMicros = LivenessChecker.computeTransitionMicros(cluster.getConfig());
    }

    @Override
    public void handleMapCommitted(ClusterMap previousMap) {
        cluster.getMap().getShards().stream()
                .filter(shard -> !previousMap.getShards().contains(shard))
                .forEach(shard -> changedAtMicrosByShardId.put(
                        shard.id(), cluster.getEnvironment().getNowMicros()));
    }

    @Override
    public void handleDiskReplaced(SimulatedNode node) {
        nodesWithReplacedDisk.add(node);
    }

    @Override
    public void handleTransactionFailed(long startMicros, Transaction transaction, Failure failure) {
        var quorum =
                new GroupQuorum(cluster.getMap(), cluster.getNodes().stream().mapToInt(SimulatedNode::getId));
        if (startMicros - faults.getLastChangeMicros() < transitionMicros
                || !quorum.isMetBy(
                        cluster.getNodes().stream().filter(faults::isHealthy).mapToInt(SimulatedNode::getId))) {
            return;
        }
        String cause = findCause(startMicros, transaction, failure);
        if (cause == null) {
            throw new Violation(
                    Violation.Kind.UNAVAILABLE,
                    "a transaction on %s failed avoidably: %s".formatted(transaction.getKey(), failure));
        }
        cluster.getEnvironment().counters().incrementSum("transaction.refusals." + cause, failure.code());
    }

    private @Nullable String findCause(long startMicros, Transaction transaction, Failure failure) {
        Key key = transaction.getKey();
        Shard shard = cluster.getShard(key);
        List<SimulatedNode> downNodes = shard.members().stream()
                .filter(member -> !member.isParticipant() || !faults.isHealthy(cluster.getNode(member.nodeId())))
                .map(member -> cluster.getNode(member.nodeId()))
                .toList();
        if (downNodes.size() > 1 || !classifier.isWritable(key)) {
            return "two_members_down";
        }
        Long changedAtMicros = changedAtMicrosByShardId.get(shard.id());
        if (changedAtMicros != null && startMicros - changedAtMicros < transitionMicros) {
            return "shard_changed";
        }
        if (restarts.isDueToLostPeriod(List.of(key), failure)) {
            return "lost_period";
        }
        if (failure.message().contains("could overwrite the transaction")) {
            return "unfinished_import";
        }
        if (failure.message().contains("extends an expiry")
                && downNodes.stream().anyMatch(this::mayBeInOtherHalf)) {
            return "extension_beside_other_half";
        }
        // A transaction that was already proposed reports its cause only in the message.
        if ((failure.code() == ErrorCode.OVERLOADED || failure.message().contains("the write buffers or the disk"))
                && (cluster.getConfig().maxUnsettledBytes() < ProtocolConfig.DEFAULT.maxUnsettledBytes()
                        || cluster.getConfig().maxPendingReads() < ProtocolConfig.DEFAULT.maxPendingReads())) {
            return "lowered_limits";
        }
        // A member that may have forgotten its votes is down until all others have answered it, or it has excluded
        // them.
        return !downNodes.isEmpty()
                        && !ExpectedExclusion.appliesTo(cluster, faults, downNodes.getFirst())
                        && MISSING_QUORUM_CODES.contains(failure.code())
                        && classifier.getHealthyReplicas(key).stream()
                                .anyMatch(node -> faults.hasRebootedDuringOutage(node, downNodes.getFirst())
                                        || ((node.getRebootCount() > 0 || nodesWithReplacedDisk.contains(node))
                                                && faults.computeLastOverlapMicros(node, downNodes.getFirst())
                                                        < transitionMicros))
                ? "register_not_copied"
                : null;
    }

    /** E9: returns whether {@code member} and the sites that have no healthy node are enough for a frontier of their own. */
    private boolean mayBeInOtherHalf(SimulatedNode member) {
        Set<Integer> healthySiteIds = cluster.getNodes().stream()
                .filter(faults::isHealthy)
                .map(node -> node.getEndpoint().siteId())
                .collect(Collectors.toSet());
        return GroupQuorum.createForCluster(cluster.getMap())
                .isMetBy(cluster.getNodes().stream()
                        .filter(node -> node.equals(member)
                                || !healthySiteIds.contains(node.getEndpoint().siteId()))
                        .mapToInt(SimulatedNode::getId));
    }
}
