package io.causalkv.protocol.backup;

import io.causalkv.core.map.LocatorRanges;
import io.causalkv.protocol.host.VersionStore;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.model.PurgeHold;
import io.causalkv.protocol.model.Row;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.state.Replica;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * Sends every row that a node has of a restore to the other replicas of its shard. Once all nodes have done so, each replica has the
 * union, and the restore may end unfinished. The hold is active meanwhile, so no tombstone is purged.
 */
public final class RestoredRowSender {
    private static final int MAX_UNACKNOWLEDGED_PAGES = 8;
    private static final int RESEND_TIMEOUTS = 3;

    private record SentPage(int peerId, PeerMessage.RestoredRows message, long sentAtMicros) {}

    private final LocalNode node;
    private final PurgeHold hold;
    private final BooleanSupplier isScopeCurrent;
    private final VersionStore.RowCursor cursor;
    private final Map<Long, SentPage> pagesById = new LinkedHashMap<>();
    private long readRowCount;
    private boolean isReading;
    private boolean isExhausted;
    private boolean isClosed;

    RestoredRowSender(LocalNode node, PurgeHold hold, IngestionScope scope, BooleanSupplier isScopeCurrent) {
        this.node = node;
        this.hold = hold;
        this.isScopeCurrent = isScopeCurrent;
        LocatorRanges ranges = IngestionScope.findKeyspaceRanges(hold.ingestedKeyspaces());
        cursor = node.host().store().openCursor(ranges.restrictLocators(scope.locators()), -1);
    }

    /** Returns whether the peers have logged all rows. */
    public boolean isFinished() {
        return isExhausted && pagesById.isEmpty();
    }

    /** Returns whether it has finished, was closed, or has stopped because the hold or a replica has changed. */
    public boolean isClosed() {
        return isClosed;
    }

    public long getReadRowCount() {
        return readRowCount;
    }

    public List<Integer> listAwaitedPeerIds() {
        return pagesById.values().stream().map(SentPage::peerId).distinct().toList();
    }

    public void close() {
        if (!isClosed) {
            isClosed = true;
            cursor.close();
        }
    }

    void handleAcknowledgment(long pageId) {
        if (!isClosed && pagesById.remove(pageId) != null) {
            sendPages();
        }
    }

    void sendPages() {
        if (isClosed || isFinished() || !isScopeCurrent.getAsBoolean()) {
            close();
            return;
        }
        for (SentPage page : List.copyOf(pagesById.values())) {
            if (node.getMonotonicMicros() - page.sentAtMicros > RESEND_TIMEOUTS * node.getTimeoutMicros()) {
                sendPage(page.peerId, page.message);
            }
        }
        if (!isReading && !isExhausted && pagesById.size() < MAX_UNACKNOWLEDGED_PAGES) {
            isReading = true;
            cursor.readRows(node.config().transferChunkBytes(), this::handleRows);
        }
    }

    private void handleRows(List<Row> rows) {
        isReading = false;
        // A read that has met damage may have exposed replaced rows.
        if (!isClosed && isScopeCurrent.getAsBoolean()) {
            isExhausted = rows.isEmpty();
            readRowCount += rows.size();
            var rowsByReplica = new LinkedHashMap<Replica, List<Row>>();
            for (Row row : rows) {
                Replica replica = node.state().findReplicaByLocator(row.key().getLocator());
                if (replica != null && row.position() <= hold.maxTimestamp() && hold.ingestsKeyspace(row.key())) {
                    rowsByReplica
                            .computeIfAbsent(replica, _ -> new ArrayList<>())
                            .add(row);
                }
            }
            rowsByReplica.forEach(this::sendRows);
        }
        sendPages();
    }

    private void sendRows(Replica replica, List<Row> rows) {
        replica.listPeers()
                .forEach(peer -> sendPage(
                        peer.nodeId(),
                        new PeerMessage.RestoredRows(
                                replica.getShard().id(),
                                replica.getShard().rangeEpoch(),
                                node.host().random().nextLong(),
                                hold.name(),
                                rows)));
    }

    private void sendPage(int peerId, PeerMessage.RestoredRows message) {
        pagesById.put(message.pageId(), new SentPage(peerId, message, node.getMonotonicMicros()));
        node.sendMessage(peerId, message);
    }
}
