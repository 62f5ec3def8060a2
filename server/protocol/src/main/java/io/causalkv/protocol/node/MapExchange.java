package io.causalkv.protocol.node;

import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.wire.ChunkedMap;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.host.NodeEvent;
import io.causalkv.protocol.message.PeerMessage;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Spreads cluster maps: a node that sees a higher epoch in any message fetches the map from the sender. */
public final class MapExchange {
    private final LocalNode node;
    private @Nullable ClusterMap pendingMap;
    private long nextExchangeMicros;
    private @Nullable ChunkedMap chunkedMap;
    private int chunkedEpoch;
    private int maxObservedEpoch;
    private @Nullable Consumer<OldCopyCheck> oldCopyVerifier;
    /** Defers {@link #pendingMap}, which is its map. */
    private @Nullable OldCopyCheck openCheck;

    private boolean isPendingMapVerified;

    public MapExchange(LocalNode node) {
        this.node = node;
    }

    /**
     * Queues {@code map} for the log unless the node has it or a newer one, or a replaced Raft group committed it.
     *
     * @throws MapCompatibility.IncompatibleMapException if the node must stop
     */
    public void installMap(ClusterMap map) {
        MapCompatibility.checkFeatureLevel(node.getMap());
        ClusterMap newestMap = pendingMap == null ? node.getMap() : pendingMap;
        boolean isNew =
                !node.state().isMapLogged() || map.getEpoch() > node.getMap().getEpoch();
        if (isNew
                && map.getClusterId() == node.getMap().getClusterId()
                && map.getProperties().getMinGeneration()
                        >= newestMap.getProperties().getMinGeneration()
                && (pendingMap == null || map.getEpoch() > pendingMap.getEpoch())) {
            MapCompatibility.checkFeatureLevel(map);
            pendingMap = map;
            openCheck = null;
            isPendingMapVerified = false;
            nextExchangeMicros = 0;
            node.commits().requestFlush();
        }
    }

    /**
     * Stages the queued map, and returns whether there was one. It must be the last record of its batch, since the
     * others refer to the current map.
     */
    public boolean stagePendingMap() {
        ClusterMap map = pendingMap;
        if (map == null || openCheck != null) {
            return false;
        }
        MapCompatibility.checkSuccession(node.id(), node.getMap(), map);
        if (oldCopyVerifier != null && !isPendingMapVerified) {
            openCheck = OldCopyCheck.findCheck(node, map);
            if (openCheck != null) {
                oldCopyVerifier.accept(openCheck);
                return false;
            }
        }
        pendingMap = null;
        node.commits().stageRecord(new PeerMessage.MapUpdate(map));
        node.commits()
                .runAfterCommit(() -> node.reportEvent(
                        NodeEvent.Type.MAP_INSTALLED, "epoch=" + node.getMap().getEpoch()));
        return true;
    }

    /** {@code verifier} must later pass each check to {@link #finishCheck}. Without one, no map is deferred. */
    public void setOldCopyVerifier(Consumer<OldCopyCheck> verifier) {
        oldCopyVerifier = verifier;
    }

    /**
     * Releases the map of {@code check}, unless a newer one has replaced it.
     *
     * @throws ConflictingDiskException if there are {@code unreplacedShardIds}: the node must stop, and keep its data
     */
    @SuppressWarnings("ReferenceEquality")
    public void finishCheck(OldCopyCheck check, Set<Integer> unreplacedShardIds) {
        if (check != openCheck) {
            return;
        }
        if (!unreplacedShardIds.isEmpty()) {
            throw new ConflictingDiskException("the data directory is an old copy, from map epoch "
                    + node.getMap().getEpoch() + ". The map of epoch "
                    + check.map().getEpoch()
                    + " would delete its shards " + unreplacedShardIds
                    + ", of which no present replica has proved intact."
                    + " If those replicas are only down, start this node again after them. Otherwise read the copy with"
                    + " 'causalkv node --salvage' and 'causalkv accept-loss --source', or start with an empty directory. To"
                    + " return the whole cluster to the old topology, stop all nodes, and delete the file *-map in each"
                    + " state directory");
        }
        openCheck = null;
        isPendingMapVerified = true;
        node.commits().requestFlush();
    }

    /** Returns false if a message has named a higher epoch than that of the node's map. */
    public boolean hasNewestKnownMap() {
        return node.getMap().getEpoch() >= maxObservedEpoch;
    }

    public void observeEpoch(int senderId, int epoch) {
        maxObservedEpoch = Math.max(maxObservedEpoch, epoch);
        boolean lacksMap = openCheck == null
                ? pendingMap == null && epoch > node.getMap().getEpoch()
                : epoch > openCheck.map().getEpoch();
        if (lacksMap && tryStartExchange()) {
            node.sendMessage(senderId, new PeerMessage.MapRequest());
        }
    }

    /** Handles a status from a node that gets none in return, and so would never see this node's epoch. */
    public void observeFormerPeer(int senderId, int epoch) {
        if (epoch < node.getMap().getEpoch() && tryStartExchange()) {
            sendMap(senderId);
        }
    }

    public Reply createMapReply(Request.FetchMap request) {
        if (request.knownChunkHashes().isEmpty()) {
            return new Reply.CurrentMap(request.id(), node.getMap());
        }
        if (chunkedMap == null || chunkedEpoch != node.getMap().getEpoch()) {
            chunkedMap = ChunkedMap.encodeMap(node.getMap());
            chunkedEpoch = node.getMap().getEpoch();
        }
        return chunkedMap.createReply(request);
    }

    public void sendMap(int nodeId) {
        node.sendMessage(nodeId, new PeerMessage.MapUpdate(node.getMap()));
    }

    private boolean tryStartExchange() {
        if (node.getMonotonicMicros() < nextExchangeMicros) {
            return false;
        }
        nextExchangeMicros = node.getMonotonicMicros() + node.getTimeoutMicros() / 3;
        return true;
    }
}
