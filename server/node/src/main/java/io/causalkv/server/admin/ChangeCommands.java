package io.causalkv.server.admin;

import io.causalkv.core.map.LocatorSet;
import io.causalkv.core.wire.Fields;
import io.causalkv.protocol.ProtocolNode;
import io.causalkv.protocol.host.VersionStore;
import io.causalkv.storage.NodeStorage;
import io.netty.channel.EventLoop;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The commands that compare replicas by the digests of a {@link ChangeTable}. A node has at most one table, and only on
 * request, because it costs a checksum for each stored row and about 40 bytes for each changed key. See {@link AdminClient}.
 */
public final class ChangeCommands {
    static final String TRACK = "changes.track";
    static final String DIGEST = "changes.digest";
    static final String LIST = "changes.list";

    private static final int HEAP_SHARE_DIVISOR = 8;

    /** The reply to {@link #TRACK}. */
    public enum TableState {
        /** The table still reads the rows that were stored before the request. */
        LOADING,
        READY,
        /** The table has exceeded its share of the heap, its lease is 0, or the node has another map. */
        UNAVAILABLE
    }

    private final ProtocolNode protocol;
    private final NodeStorage storage;
    private final EventLoop loop;
    private final Executor blockingExecutor;
    private @Nullable ChangeTable table;
    private @Nullable Future<?> expiry;
    private boolean loaded;

    public ChangeCommands(ProtocolNode protocol, NodeStorage storage, EventLoop loop, Executor blockingExecutor) {
        this.protocol = protocol;
        this.storage = storage;
        this.loop = loop;
        this.blockingExecutor = blockingExecutor;
    }

    public void registerCommands(BiConsumer<String, AdminCommand> registry) {
        registry.accept(TRACK, payload -> CompletableFuture.completedFuture(Json.encode(trackChanges(payload))));
        registry.accept(DIGEST, this::listDigests);
        registry.accept(LIST, this::listEntries);
    }

    /** Starts the table of a scope unless it exists, and sets the seconds after which it ends. */
    private TableState trackChanges(byte[] payload) {
        Map.Entry<ChangeScope, Integer> request =
                Fields.decodeFromBytes(payload, input -> Map.entry(ChangeScope.readScope(input), input.readInt()));
        ChangeScope scope = request.getKey();
        int leaseSeconds = request.getValue();
        if (expiry != null) {
            expiry.cancel(false);
        }
        if (leaseSeconds <= 0 || scope.epoch() != protocol.getMap().getEpoch()) {
            closeTable();
            return TableState.UNAVAILABLE;
        }
        expiry = loop.schedule(this::closeTable, leaseSeconds, TimeUnit.SECONDS);
        ChangeTable current = table != null && table.getScope().equals(scope) ? table : openTable(scope);
        if (current.hasOverflowed()) {
            return TableState.UNAVAILABLE;
        }
        return loaded ? TableState.READY : TableState.LOADING;
    }

    private ChangeTable openTable(ChangeScope scope) {
        var opened = new ChangeTable(
                scope, protocol.getMap()::findShard, Runtime.getRuntime().maxMemory() / HEAP_SHARE_DIVISOR);
        table = opened;
        storage.observeChanges(row -> opened.mergeEntry(ReplicaScan.selectNewer(row, null)), scope.sinceTimestamp());
        // The frontier covers every stored row, and a row's position is above its timestamp.
        loaded = protocol.getDiagnostics().frontier().getTimestamp() <= scope.sinceTimestamp();
        if (!loaded) {
            loadRows(opened, storage.getStore().openCursor(LocatorSet.ALL, scope.sinceTimestamp()));
        }
        return opened;
    }

    @SuppressWarnings("ReferenceEquality")
    private void loadRows(ChangeTable target, VersionStore.RowCursor cursor) {
        cursor.readRows(ReplicaScan.PAGE_BYTES, rows -> {
            if (rows.isEmpty() || table != target) {
                loaded |= table == target;
                cursor.close();
            } else {
                rows.forEach(row -> target.mergeEntry(ReplicaScan.selectNewer(row, null)));
                loadRows(target, cursor);
            }
        });
    }

    private void closeTable() {
        table = null;
        storage.observeChanges(null, Long.MAX_VALUE);
    }

    /** Returns the complete table of {@code scope}. */
    private ChangeTable getTable(ChangeScope scope) {
        if (table == null || !table.getScope().equals(scope) || !loaded || table.hasOverflowed()) {
            throw Fields.createMalformed("the node has no complete table of " + scope);
        }
        return table;
    }

    private CompletableFuture<byte[]> listDigests(byte[] payload) {
        ChangeScope scope = Fields.decodeFromBytes(payload, ChangeScope::readScope);
        ChangeTable current = getTable(scope);
        ReplicaScan.selectNewestWrites(protocol.listUnsettled(), _ -> true)
                .values()
                .forEach(write -> current.mergeEntry(ReplicaScan.describeWrite(write)));
        List<Map.Entry<DigestRange, Long>> digests = getTable(scope).listDigests();
        return CompletableFuture.supplyAsync(() -> DigestRange.encodeDigests(digests), blockingExecutor);
    }

    private CompletableFuture<byte[]> listEntries(byte[] payload) {
        Map.Entry<ChangeScope, List<DigestRange>> request = Fields.decodeFromBytes(
                payload,
                input -> Map.entry(ChangeScope.readScope(input), Fields.readList(input, DigestRange::readRange)));
        ChangeTable current = getTable(request.getKey());
        return CompletableFuture.completedFuture(Fields.encodeToBytes(output -> request.getValue()
                .forEach(range -> Fields.writeList(output, current.listEntries(range), ChangeEntry::writeEntry))));
    }
}
