package io.causalkv.protocol.request;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.Limits;
import io.causalkv.core.Locator;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.Dot;
import io.causalkv.core.context.ReadValidity;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.host.VersionStore;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.outage.ContextCompactor;
import io.causalkv.protocol.state.Replica;
import io.causalkv.protocol.state.UnsettledWrite;
import io.causalkv.protocol.state.VersionList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Serves scans. A page is one snapshot: if an item depends on a version of another key in the range, the page has that
 * version or a newer one. The range is read again under the grown context until that is certain.
 */
public final class ScanService {
    private static final long PARTITION_MASK = -Locator.SORT_HASH_COUNT;

    private static final int MAX_PAGE_BYTES = 1 << 20;

    private final LocalNode node;
    private final ReadAdmission admission;
    private final ContextCompactor compactor;

    public ScanService(LocalNode node, ReadAdmission admission, ContextCompactor compactor) {
        this.node = node;
        this.admission = admission;
        this.compactor = compactor;
    }

    public void handleScan(Request.Scan request, Consumer<Reply> onReply) {
        if (request.limit() < 1) {
            onReply.accept(Refusal.of(ErrorCode.INVALID_REQUEST, "limit=" + request.limit() + " is below 1")
                    .toReply(request));
        } else {
            new Attempt(request, onReply).run();
        }
    }

    private final class Attempt implements Runnable {
        private final Request.Scan request;
        private final Consumer<Reply> onReply;
        private final long partition;
        private final long deadlineMicros = admission.computeDeadline();
        private final TreeMap<Key, UnsettledWrite> selected = new TreeMap<>();
        private Context context;
        private long validUntil;
        private int round;

        Attempt(Request.Scan request, Consumer<Reply> onReply) {
            this.request = request;
            this.onReply = onReply;
            partition = Locator.toPartition(request.range().start().getLocator());
            context = request.context();
        }

        @Override
        public void run() {
            Replica replica = node.state().findReplicaByLocator(partition);
            Refusal refusal = replica == null
                    ? Refusal.forMissingReplica(node, request.range().start())
                    : checkGuard(replica);
            refusal = refusal != null ? refusal : admission.beginDiskRead(request);
            if (refusal != null) {
                admission.parkOrRefuse(refusal, request, onReply, deadlineMicros, this);
            } else if (replica != null) {
                selectWrites(replica);
                node.host().store().scanRows(request.range(), request.limit(), rows -> {
                    admission.endDiskRead(request);
                    if (replica.isReplaced()) {
                        run();
                    } else {
                        finishPage(replica, rows);
                    }
                });
            }
        }

        private @Nullable Refusal checkGuard(Replica replica) {
            Refusal refusal = admission.checkReplica(replica, request.range().start(), context, request.lastResort());
            refusal = refusal != null ? refusal : admission.checkAbsence(replica);
            return refusal != null ? refusal : Guard.checkDots(node, replica, context, partition, PARTITION_MASK);
        }

        /** Runs the gate for every key of the range that has an unsettled write. */
        private void selectWrites(Replica replica) {
            var gate = new Gate(replica, context, node.state().getFrontier());
            selected.clear();
            validUntil = replica.getMinComplete();
            int optionalCount =
                    round == 0 && !request.stable() ? node.config().shortContextDots() - context.getDotCount() : 0;
            for (Key key : listUnsettledKeys(replica, gate)) {
                UnsettledWrite write = gate.selectWrite(key, optionalCount > 0);
                validUntil = Math.min(validUntil, gate.findValidUntil(key, write));
                if (write != null) {
                    selected.put(key, write);
                    optionalCount -=
                            write.getPosition() > node.state().getFrontier().getTimestamp() ? 1 : 0;
                }
            }
        }

        private Set<Key> listUnsettledKeys(Replica replica, Gate gate) {
            var keys = new TreeSet<Key>();
            for (int sortHash = 0; sortHash < Locator.SORT_HASH_COUNT; sortHash++) {
                VersionList versions = replica.getTable().findVersions(partition | sortHash);
                for (int index = 0; versions != null && index < versions.size(); index++) {
                    keys.add(versions.get(index).getEntry().key());
                }
            }
            for (Dot dot : context.getDots()) {
                UnsettledWrite named =
                        Locator.toPartition(dot.locator()) == partition ? gate.findNamedWrite(dot) : null;
                if (named != null) {
                    keys.add(named.getEntry().key());
                }
            }
            keys.removeIf(key -> !request.range().containsKey(key));
            return keys;
        }

        private void finishPage(Replica replica, VersionStore.RowPage stored) {
            var result = new ReadResult(context, request.stable());
            result.observeAbsence(replica);
            var items = new ArrayList<Reply.Item>();
            var shownDots = new ArrayList<Dot>();
            Key nextKey = mergePage(replica, stored, result, items, shownDots);
            Context united = result.toContext(compactor);
            var validity = new ReadValidity(context.addDots(shownDots.toArray(Dot[]::new)), validUntil);
            if (validity.holdsUnder(united, locator -> Locator.toPartition(locator) == partition)) {
                onReply.accept(new Reply.Page(
                        request.id(),
                        united,
                        items,
                        nextKey == null ? null : nextKey.getSortKey(),
                        result.toInherited(compactor)));
            } else if (++round < ReadAdmission.MAX_SNAPSHOT_ROUNDS) {
                admission.recordSnapshotRead();
                context = united.uniteWith(node.state().getFrontier());
                run();
            } else {
                onReply.accept(Refusal.forContendedSnapshot().toReply(request));
            }
        }

        /**
         * Merges the selected writes with the stored rows in key order, and returns the first key left out, or null.
         */
        private @Nullable Key mergePage(
                Replica replica,
                VersionStore.RowPage stored,
                ReadResult result,
                List<Reply.Item> items,
                List<Dot> shownDots) {
            Key storedEnd = stored.nextKey();
            var writes = new ArrayDeque<>((storedEnd == null ? selected : selected.headMap(storedEnd)).values());
            var rows = new ArrayDeque<>(stored.rows());
            long byteCount = 0;
            while (!writes.isEmpty() || !rows.isEmpty()) {
                int order = writes.isEmpty()
                        ? 1
                        : rows.isEmpty()
                                ? -1
                                : writes.getFirst()
                                        .getEntry()
                                        .key()
                                        .compareTo(rows.getFirst().key());
                Key key = order <= 0
                        ? writes.getFirst().getEntry().key()
                        : rows.getFirst().key();
                if (items.size() == request.limit()
                        || byteCount >= MAX_PAGE_BYTES
                        || result.getDotCount() >= context.getDotCount() + Limits.MAX_WRITE_DOTS) {
                    return key;
                }
                UnsettledWrite write = order <= 0 ? writes.removeFirst() : null;
                result.observeKey(replica, write, order >= 0 ? rows.removeFirst() : null);
                if (write != null) {
                    shownDots.add(write.toDot());
                }
                byte[] value = result.getValue();
                if (value != null) {
                    items.add(new Reply.Item(key.getSortKey(), Objects.requireNonNull(result.getVersion()), value));
                    byteCount += key.getEncoded().length + value.length;
                }
            }
            return storedEnd;
        }
    }
}
