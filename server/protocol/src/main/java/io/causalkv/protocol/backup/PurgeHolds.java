package io.causalkv.protocol.backup;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Version;
import io.causalkv.core.map.Member;
import io.causalkv.protocol.message.LogRecord;
import io.causalkv.protocol.message.PurgeHold;
import io.causalkv.protocol.message.ReplicaStatus;
import io.causalkv.protocol.message.Watermarks;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.node.PeerMonitor;
import io.causalkv.protocol.request.Refusal;
import io.causalkv.protocol.state.HoldTable;
import io.causalkv.protocol.state.Replica;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One node's part in imports. An import sends ordinary writes whose versions are older than its start, so that it loses
 * to every later write. Such a write may exceed the maximum version age only under a {@link PurgeHold}.
 *
 * <p>Holds arrive from the importer and with the statuses of peers, so a node that was down, is new or has lost its
 * disk learns them too.
 */
public final class PurgeHolds {
    private final LocalNode node;
    private final PeerMonitor peers;
    private final HoldTable table;
    private final Set<String> stagedNames = new HashSet<>();
    private long importedWriteCount;

    public PurgeHolds(LocalNode node, PeerMonitor peers) {
        this.node = node;
        this.peers = peers;
        table = node.state().getHolds();
    }

    public List<PurgeHold> listHolds() {
        return table.listHolds();
    }

    public long countActiveHolds() {
        return table.getActiveHolds().size();
    }

    /** Logs {@code hold} unless its name is in use, and then runs {@code onDurable}. */
    public void createHold(PurgeHold hold, Runnable onDurable) {
        if (table.findHold(hold.name()) == null && stagedNames.add(hold.name())) {
            mergeHold(hold, () -> stagedNames.remove(hold.name()));
        }
        node.commits().runAfterCommit(onDurable);
    }

    public void mergeHold(PurgeHold hold, Runnable onDurable) {
        mergeHold(hold);
        node.commits().runAfterCommit(onDurable);
    }

    /** Logs {@code hold} if it adds to what the node knows. */
    public void mergeHold(PurgeHold hold) {
        PurgeHold known = table.findHold(hold.name());
        if (known == null || !known.mergeWith(hold).equals(known)) {
            node.commits().stageRecord(new LogRecord.HoldChanged(hold));
        }
    }

    public boolean isImported(Version version) {
        return table.admitsVersion(version);
    }

    public void countWrite(Version version) {
        importedWriteCount += isImported(version) ? 1 : 0;
    }

    /** Returns the number of imported writes that this process has coordinated. */
    public long getImportedWriteCount() {
        return importedWriteCount;
    }

    /**
     * Returns why {@code version}, which is older than the maximum age, may not be written at {@code position}, or null
     * if it may.
     *
     * <p>Replicas purge only up to the lowest of their horizons, so one replica whose horizon is held below the version
     * proves that no newer tombstone is gone. A peer in another failure group must prove it too, in case this node loses
     * its disk.
     */
    public @Nullable Refusal checkOldVersion(Replica replica, Version version, long position) {
        if (!isImported(version) || version.timestamp() <= replica.getPurgeHorizon()) {
            String cause = isImported(version) ? ", and the shard's purge horizon has passed it" : "";
            return new Refusal(
                    ErrorCode.VERSION_EXPIRED,
                    "the version is " + (position - version.timestamp()) / 1000 + " ms old" + cause,
                    false);
        }

        for (Member peer : replica.getShard().members()) {
            if (peer.isSecondCopyFor(node.id(), node.getMap())
                    && isHeldByPeer(peer.nodeId(), replica, version, position)) {
                return null;
            }
        }
        return new Refusal(
                ErrorCode.NOT_ENOUGH_REPLICAS,
                "node " + node.id() + " knows no replica in another failure group that has the import's purge hold",
                false);
    }

    /** The peer may have ended the hold since its status, but still holds the horizon for positions within the age. */
    private boolean isHeldByPeer(int peerId, Replica replica, Version version, long position) {
        ReplicaStatus status = peers.findStatus(peerId, replica);
        if (status == null || !status.initialized() || version.timestamp() <= status.purgeHorizon()) {
            return false;
        }
        Watermarks ownStream = status.findStream(node.id());
        return ownStream != null
                && position - ownStream.received() <= node.config().maxVersionAgeMicros()
                && peers.getReportedHolds(peerId).stream().anyMatch(hold -> hold.admitsVersion(version));
    }
}
