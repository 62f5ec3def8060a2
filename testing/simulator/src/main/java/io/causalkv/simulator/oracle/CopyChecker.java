package io.causalkv.simulator.oracle;

import io.causalkv.core.Key;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Shard;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.message.LogRecord;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.simulator.host.ClusterObserver;
import io.causalkv.simulator.host.SimulatedCluster;
import io.causalkv.simulator.host.SimulatedNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;

/**
 * Checks that a write is in two failure groups when it is acknowledged, and that no deletion leaves it, or a newer
 * version of its key, in fewer. Only a fault may do that, or the purge of a tombstone that is no older.
 *
 * <p>Only the copies on members of the newest map count, because any other node deletes its copy as soon as it learns
 * that map. A deletion is therefore a map that drops a holder, or an event after which a member holds less than before.
 */
public final class CopyChecker implements ClusterObserver {
    private final SimulatedCluster cluster;
    private final WriteLedger ledger;
    /** What each stopped node held when it stopped, unless a fault has changed its disk since. */
    private final Map<SimulatedNode, NodeCopies> copiesByStoppedNode = new HashMap<>();

    /** What each node held before the log records of the current event. */
    private final Map<SimulatedNode, NodeCopies> copiesBeforeBatch = new HashMap<>();

    public CopyChecker(SimulatedCluster cluster, WriteLedger ledger) {
        this.cluster = cluster;
        this.ledger = ledger;
    }

    @Override
    public void handleWriteAcknowledged(SimulatedNode node, Request.Write request) {
        WriteRecord write = ledger.getWrite(request.key(), request.version(), request.value());
        if (write.wasSkipped) {
            return;
        }
        // A member that has logged the write counts even if it lost its disk while its acknowledgment was in transit.
        List<SimulatedNode> members = listMembers(write.getKey());
        List<SimulatedNode> holders =
                members.stream().filter(write.durableNodes::contains).toList();
        if (!isProtected(write, holders)) {
            holders = members.stream()
                    .filter(member -> write.durableNodes.contains(member)
                            || getCopies(member).holdsWrite(write))
                    .toList();
        }
        if (!isProtected(write, holders)) {
            throw new Violation(
                    Violation.Kind.NOT_DURABLE,
                    "%s acknowledged %s, which nodes %s logged, but of the members %s only %s hold it"
                            .formatted(node, write, write.durableNodes, members, holders));
        }
    }

    @Override
    public void handleRecordDurable(SimulatedNode node, LogRecord record) {
        if (canDeleteVersions(record) && !copiesBeforeBatch.containsKey(node)) {
            copiesBeforeBatch.put(node, getCopies(node));
            cluster.getEnvironment().events().runAfterEvent(() -> checkBatch(node));
        }
    }

    /** The end of a pause runs many tasks in one event. A batch is judged before a later task drops damaged rows. */
    @Override
    public void handleBlocksDropping(SimulatedNode node) {
        checkBatch(node);
    }

    @Override
    public void handleMapCommitted(ClusterMap previousMap) {
        var copiesByNode = new HashMap<SimulatedNode, NodeCopies>();
        Function<SimulatedNode, NodeCopies> cachedCopies = node -> copiesByNode.computeIfAbsent(node, this::getCopies);
        for (Key key : ledger.getKeys()) {
            Shard previous = Objects.requireNonNull(previousMap.findShard(key.getLocator()));
            for (Member member : previous.members()) {
                if (cluster.getShard(key).findMember(member.nodeId()) == null) {
                    SimulatedNode node = cluster.getNode(member.nodeId());
                    checkDeletion(key, cachedCopies.apply(node), NodeCopies.NONE, cachedCopies, "the drop of " + node);
                }
            }
        }
    }

    @Override
    public void handleNodeStopping(SimulatedNode node) {
        copiesByStoppedNode.put(node, getCopies(node));
    }

    @Override
    public void handleDiskReplaced(SimulatedNode node) {
        copiesByStoppedNode.remove(node);
        copiesBeforeBatch.remove(node);
    }

    @Override
    public void handleNodeStarted(SimulatedNode node) {
        NodeCopies before = copiesByStoppedNode.remove(node);
        if (before != null) {
            checkRemovedVersions(node, before, "a restart");
        }
    }

    /** Returns false for the records of every tick, which only add versions or replace them by newer ones. */
    private static boolean canDeleteVersions(LogRecord record) {
        return switch (record) {
            case PeerMessage.Append append -> !append.abortedPositions().isEmpty();
            case LogRecord.FrontierAdvanced _, LogRecord.HorizonAdvanced _ -> false;
            default -> true;
        };
    }

    private void checkBatch(SimulatedNode node) {
        NodeCopies before = copiesBeforeBatch.remove(node);
        // A record that a crash persists is applied at the next start, which has a check of its own.
        if (before != null && node.isRunning()) {
            checkRemovedVersions(node, before, "a log batch");
        }
    }

    private void checkRemovedVersions(SimulatedNode node, NodeCopies before, String event) {
        NodeCopies after = getCopies(node);
        for (Key key : before.findChangedKeys(after)) {
            if (listMembers(key).contains(node)) {
                checkDeletion(key, before, after, this::getCopies, event + " at " + node);
            }
        }
    }

    /** Checks the acknowledged writes of {@code key} that are in {@code before} and not in {@code after}. */
    private void checkDeletion(
            Key key, NodeCopies before, NodeCopies after, Function<SimulatedNode, NodeCopies> getCopies, String cause) {
        List<WriteRecord> deletedWrites = ledger.getWrites(key).stream()
                .filter(write -> write.wasAcknowledged() && before.holdsWrite(write) && !after.holdsWrite(write))
                .toList();
        if (deletedWrites.isEmpty()) {
            return;
        }
        cluster.getEnvironment().counters().incrementSum("oracle.deletions_checked");
        var copiesByMember = new HashMap<SimulatedNode, NodeCopies>();
        for (WriteRecord write : deletedWrites) {
            List<SimulatedNode> holders = listMembers(key).stream()
                    .filter(member ->
                            copiesByMember.computeIfAbsent(member, getCopies).holdsWrite(write))
                    .toList();
            if (!isProtected(write, holders)) {
                throw new Violation(
                        Violation.Kind.COPY_DESTROYED,
                        "%s left the acknowledged %s only on %s".formatted(cause, write, holders));
            }
        }
    }

    private boolean isProtected(WriteRecord write, List<SimulatedNode> holders) {
        return cluster.spansTwoGroups(holders, write.firstEpoch)
                || ledger.getWrites(write.getKey()).stream()
                        .anyMatch(other -> !other.purgingNodeIds.isEmpty() && !write.isNewerThan(other));
    }

    private List<SimulatedNode> listMembers(Key key) {
        return cluster.getShard(key).members().stream()
                .map(member -> cluster.getNode(member.nodeId()))
                .toList();
    }

    private NodeCopies getCopies(SimulatedNode node) {
        return node.isRunning() ? NodeCopies.readCopies(node) : copiesByStoppedNode.getOrDefault(node, NodeCopies.NONE);
    }
}
