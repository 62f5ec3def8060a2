package io.causalkv.simulator.oracle;

import io.causalkv.core.Key;
import io.causalkv.core.context.Context;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.message.LogRecord;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.simulator.host.ClusterObserver;
import io.causalkv.simulator.host.SimulatedCluster;
import io.causalkv.simulator.host.SimulatedNode;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Checks that the key of an acknowledged write which no disk holds is refused, even to a new session, and that no value returns after its tombstone is purged. That the other
 * writes survive is checked by {@link CopyChecker} and {@link ConvergenceChecker}.
 */
public record LossChecker(SimulatedCluster cluster, WriteLedger ledger, DestroyedCopies destroyedCopies)
        implements ClusterObserver {
    /** Probes a replica in the event in which it learns that members at two sites are dead. */
    @Override
    public void handleRecordDurable(SimulatedNode node, LogRecord record) {
        if (!node.isRunning() || !(record instanceof PeerMessage.MapUpdate update)) {
            return;
        }
        ClusterMap previousMap = node.getProtocol().getMap();
        cluster.getEnvironment()
                .events()
                .runAfterEvent(() -> listLostWrites(List.of()).stream()
                        .filter(write -> write.wasAcknowledged() && !isPurged(write))
                        .filter(write -> hasTwoDeadSites(update.map(), write.getKey())
                                && !hasTwoDeadSites(previousMap, write.getKey()))
                        .forEach(write -> probeReplica(node, write)));
    }

    /**
     * Sends the reads. A wrong reply throws when the simulation delivers it. Call it only when every node that still has a
     * disk is running, and has heard from the others.
     */
    public void probeLostWrites() {
        for (WriteRecord write : listLostWrites(List.of())) {
            if (write.wasAcknowledged()) {
                cluster.getEnvironment()
                        .counters()
                        .incrementSum(isPurged(write) ? "oracle.purged_writes_probed" : "oracle.lost_writes_probed");
                cluster.getReplicas(write.getKey()).stream()
                        .filter(replica -> knowsOfRemovals(replica, write.getKey()))
                        .forEach(replica -> probeReplica(replica, write));
            }
        }
    }

    /**
     * Exempts from the final check the writes that no disk holds in a shard that can lose writes, because the operator
     * accepts their loss. Returns whether there is one.
     */
    public boolean excuseLostWrites(List<SimulatedNode> otherSources) {
        List<WriteRecord> writes = listLostWrites(otherSources).stream()
                .filter(write -> destroyedCopies.canLoseWrites(
                        cluster.getShard(write.getKey()).id()))
                .filter(write -> !isPurged(write) || hasExposedOlderRow(write))
                .toList();
        writes.forEach(write -> write.lossAccepted = true);
        cluster.getEnvironment().counters().addToSum("oracle.writes_excused", writes.size());
        return !writes.isEmpty();
    }

    /** Returns the keys of the writes that {@link #excuseLostWrites} has exempted. */
    public static List<Key> listExcusedKeys(WriteLedger ledger) {
        return ledger.getKeys().stream()
                .filter(key -> ledger.getWrites(key).stream().anyMatch(write -> write.lossAccepted))
                .toList();
    }

    /** Until its map marks a removed member as dead, a replica cannot tell it from one that is down with its disk. */
    private boolean knowsOfRemovals(SimulatedNode replica, Key key) {
        return replica.isRunning()
                && Objects.requireNonNull(replica.getProtocol().getMap().findShard(key.getLocator())).members().stream()
                        .allMatch(member -> !member.isParticipant()
                                || cluster.getNode(member.nodeId()).isRunning());
    }

    private static boolean hasTwoDeadSites(ClusterMap map, Key key) {
        return Objects.requireNonNull(map.findShard(key.getLocator())).members().stream()
                        .filter(member -> !member.isParticipant())
                        .map(member -> map.getNode(member.nodeId()).siteId())
                        .distinct()
                        .count()
                >= 2;
    }

    /** In a range that every replica lacks, a row that outlasted its purged tombstone is the same as one that was never deleted. */
    private boolean hasExposedOlderRow(WriteRecord write) {
        Key key = write.getKey();
        List<SimulatedNode> replicas = cluster.getReplicas(key).stream()
                .filter(SimulatedNode::isRunning)
                .toList();
        return replicas.stream().anyMatch(replica -> replica.findRow(key) != null)
                && replicas.stream()
                        .flatMap(replica -> replica.getProtocol().getInspector().listLossExtents().stream())
                        .anyMatch(extent ->
                                extent.shardId() == cluster.getShard(key).id()
                                        && extent.lostRanges().contains(key.getLocator()));
    }

    private void probeReplica(SimulatedNode replica, WriteRecord write) {
        var request = new Request.Get(0, write.getKey(), Context.EMPTY, Request.ReadMode.LATEST, true);
        replica.runAction(protocol -> protocol.handleRequest(request, reply -> {
            if (reply instanceof Reply.Value value
                    && (value.version() == null
                            ? !isPurged(write)
                            : write.getVersion().isNewerThan(value.version()))) {
                throw new Violation(
                        Violation.Kind.STALE_READ,
                        "no disk holds %s, but %s answers %s".formatted(write, replica, reply));
            }
        }));
    }

    private List<WriteRecord> listLostWrites(List<SimulatedNode> otherSources) {
        List<NodeCopies> disks = Stream.concat(cluster.getNodes().stream(), otherSources.stream())
                .filter(SimulatedNode::isRunning)
                .map(node ->
                        otherSources.contains(node) ? NodeCopies.readIntactCopies(node) : NodeCopies.readCopies(node))
                .toList();
        return ledger.getKeys().stream()
                .flatMap(key -> ledger.getWrites(key).stream())
                .filter(write -> write.wasAcknowledged() || write.wasRead)
                .filter(write -> disks.stream().noneMatch(disk -> disk.holdsWrite(write)))
                .toList();
    }

    private boolean isPurged(WriteRecord write) {
        Key key = write.getKey();
        return ledger.getWrites(key).stream()
                .anyMatch(other -> !other.purgingNodeIds.isEmpty() && !write.isNewerThan(other));
    }
}
