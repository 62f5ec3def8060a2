package io.causalkv.protocol.request;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.KeyRange;
import io.causalkv.core.Limits;
import io.causalkv.core.Locator;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.Dot;
import io.causalkv.core.context.ReadValidity;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.host.VersionStore;
import io.causalkv.protocol.message.Row;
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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Serves scans of a page or of a whole range. The result is one snapshot: if an item depends on a version of another
 * key in the range, the result has that version or a newer one.
 *
 * <p>A scan first reads the {@link StoredRange}. Then, within one event, it merges in the unsettled writes that the
 * session may see, and repeats that merge under the grown context until the result is closed under dependencies. No
 * write arrives between those rounds, so concurrent writers cannot make a scan fail.
 */
public final class ScanService {
    private static final long PARTITION_MASK = -Locator.SORT_HASH_COUNT;

    static final int MAX_PAGE_BYTES = 1 << 20;

    /** Bounds the pages of the store that one scan reads to find the key of a missing write. */
    private static final int MAX_KEY_PAGE_COUNT = 16;

    private final LocalNode node;
    private final ReadAdmission admission;
    private final ContextCompactor compactor;
    private final RangeSnapshots snapshots;

    public ScanService(LocalNode node, ReadAdmission admission, ContextCompactor compactor) {
        this.node = node;
        this.admission = admission;
        this.compactor = compactor;
        snapshots = new RangeSnapshots(node);
    }

    public void handleScan(Request.Scan request, Consumer<Reply> onReply) {
        if (request.limit() < 1) {
            onReply.accept(Refusal.of(ErrorCode.INVALID_REQUEST, "limit=" + request.limit() + " is below 1")
                    .toReply(request));
        } else if (request.snapshotId() == Request.Scan.SINGLE_PAGE
                || request.snapshotId() == Request.Scan.NEW_SNAPSHOT) {
            new Attempt(request, onReply).run();
        } else {
            onReply.accept(snapshots.continueSnapshot(request));
        }
    }

    public void removeIdleSnapshots() {
        snapshots.removeIdleSnapshots();
    }

    private final class Attempt implements Runnable {
        private final Request.Scan request;
        private final Consumer<Reply> onReply;
        private final long partition;
        private final boolean wholeRange;
        private final long deadlineMicros = admission.computeDeadline();
        private final TreeMap<Key, UnsettledWrite> selected = new TreeMap<>();
        private Context context;
        private long damageCount;
        private long newestUntil;
        private int round;
        private long reservedBytes;
        private long storedItemBytes;

        /** The partition's first stored keys. They are read only if the range does not account for a missing write. */
        private @Nullable List<Key> partitionKeys;

        Attempt(Request.Scan request, Consumer<Reply> onReply) {
            this.request = request;
            this.onReply = onReply;
            partition = Locator.toPartition(request.range().start().getLocator());
            wholeRange = request.snapshotId() == Request.Scan.NEW_SNAPSHOT;
            context = request.context();
        }

        @Override
        public void run() {
            Replica replica = node.state().findReplicaByLocator(partition);
            Refusal refusal = replica == null
                    ? Refusal.forMissingReplica(node, request.range().start())
                    : checkBeforeRead(replica);
            if (refusal != null) {
                admission.parkOrRefuse(refusal, request, onReply, deadlineMicros, this);
            } else if (replica != null) {
                damageCount = node.state().getDamageCount();
                var stored = new StoredRange(request.range());
                node.state().getRowWatchers().addWatcher(stored);
                readPage(replica, stored, request.range());
            }
        }

        private void readPage(Replica replica, StoredRange stored, KeyRange range) {
            Refusal refusal = admission.beginDiskRead(request);
            if (refusal != null) {
                endRead(stored);
                onReply.accept(refusal.toReply(request));
                return;
            }
            node.host().store().scanRows(range, wholeRange ? Limits.MAX_SCAN_ITEMS : request.limit(), page -> {
                admission.endDiskRead(request);
                handlePage(replica, stored, page);
            });
        }

        private void handlePage(Replica replica, StoredRange stored, VersionStore.RowPage page) {
            stored.addPage(page);
            Refusal refusal = wholeRange ? reserveMemory(page) : null;
            if (refusal == null && wholeRange && page.nextKey() != null) {
                readPage(
                        replica,
                        stored,
                        new KeyRange(page.nextKey(), request.range().end()));
                return;
            }
            endRead(stored);
            if (refusal != null) {
                onReply.accept(refusal.toReply(request));
            } else if (replica.isReplaced()
                    || node.state().getDamageCount() != damageCount
                    || replica.getMissingRows().ranges().contains(partition)) {
                run();
            } else {
                takeSnapshot(replica, new VersionStore.RowPage(stored.listRows(), stored.getNextKey()));
            }
        }

        private @Nullable Refusal reserveMemory(VersionStore.RowPage page) {
            long pageBytes = 0;
            for (Row row : page.rows()) {
                pageBytes += row.getByteCount();
                if (row.value() != null) {
                    storedItemBytes += Limits.computeItemBytes(row.key().getSortKey().length, row.value().length);
                }
            }
            if (storedItemBytes > Limits.MAX_RANGE_BYTES) {
                return RangeSnapshots.refuseForSize();
            }
            // The last page is released within this event, so a range of one page never lacks memory.
            if (page.nextKey() != null) {
                if (!snapshots.tryReserve(pageBytes, reservedBytes)) {
                    return snapshots.refuseForMemory();
                }
                reservedBytes += pageBytes;
            }
            return null;
        }

        private void endRead(StoredRange stored) {
            node.state().getRowWatchers().removeWatcher(stored);
            snapshots.releaseBytes(reservedBytes);
            reservedBytes = 0;
            storedItemBytes = 0;
        }

        private @Nullable Refusal checkGuard(Replica replica) {
            if (replica.getSelf().isServing()
                    && replica.getMissingRows().ranges().contains(partition)) {
                return Guard.refuseMissingRows(node, replica);
            }
            Refusal refusal = admission.checkReplica(replica, request.range().start(), context, request.lastResort());
            refusal = refusal != null ? refusal : admission.checkLoss(replica, null);
            return refusal != null ? refusal : admission.checkAbsence(replica);
        }

        /** A missing write that is about to arrive is awaited without a disk read. The rows may supersede any other. */
        private @Nullable Refusal checkBeforeRead(Replica replica) {
            MissingWrites missing = findMissingWrites(replica);
            Refusal refusal = missing == null ? null : missing.toRefusal(node);
            Refusal guardRefusal = checkGuard(replica);
            return guardRefusal == null && refusal != null && refusal.imminent() ? refusal : guardRefusal;
        }

        private @Nullable MissingWrites findMissingWrites(Replica replica) {
            context = Guard.addListedCommits(replica, context, partition, PARTITION_MASK);
            return Guard.findMissingWrites(
                    node.state(), replica, context, partition, PARTITION_MASK, request.lastResort());
        }

        /** Refuses the page unless each missing write is superseded in it, or is to a key outside it. */
        private @Nullable Refusal checkMissingWrites(
                MissingWrites missing, Set<Key> unsettledKeys, VersionStore.RowPage stored) {
            selected.forEach((key, write) ->
                    missing.removeSuperseded(key, write.getEntry().version()));
            stored.rows().forEach(row -> missing.removeSuperseded(row.key(), row.version()));
            KeyRange pageRange = stored.nextKey() == null
                    ? request.range()
                    : new KeyRange(request.range().start(), stored.nextKey());
            Stream.concat(unsettledKeys.stream(), partitionKeys == null ? Stream.empty() : partitionKeys.stream())
                    .filter(key -> key.isInSamePartition(pageRange.start()) && !pageRange.containsKey(key))
                    .forEach(missing::removeKey);
            return missing.toRefusal(node);
        }

        /** Reads {@link #partitionKeys} and starts again. Returns false if that cannot help. */
        private boolean tryReadPartitionKeys(VersionStore.RowPage stored) {
            var whole = new KeyRange(request.range().start().withSortKey(new byte[0]), null);
            if (partitionKeys != null
                    || (whole.equals(request.range()) && stored.nextKey() == null)
                    || admission.beginDiskRead(request) != null) {
                return false;
            }
            readPartitionKeys(whole, new ArrayList<>(), MAX_KEY_PAGE_COUNT);
            return true;
        }

        private void readPartitionKeys(KeyRange range, List<Key> keys, int maxPageCount) {
            node.host().store().scanRows(range, Limits.MAX_SCAN_ITEMS - keys.size(), page -> {
                page.rows().forEach(row -> keys.add(row.key()));
                Key nextKey = page.nextKey();
                if (nextKey != null && maxPageCount > 1 && keys.size() < Limits.MAX_SCAN_ITEMS) {
                    readPartitionKeys(new KeyRange(nextKey, null), keys, maxPageCount - 1);
                    return;
                }
                admission.endDiskRead(request);
                partitionKeys = keys;
                run();
            });
        }

        /** Runs the gate for those of {@code unsettledKeys} that are in the range. */
        private void selectWrites(Gate gate, Set<Key> unsettledKeys) {
            selected.clear();
            newestUntil = Long.MAX_VALUE;
            int optionalCount =
                    round == 0 && !request.stable() ? node.config().shortContextDots() - context.getDotCount() : 0;
            for (Key key : unsettledKeys) {
                if (!request.range().containsKey(key)) {
                    continue;
                }
                UnsettledWrite write = gate.selectWrite(key, optionalCount > 0);
                newestUntil = Math.min(newestUntil, gate.findNewestUntil(key, write));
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
            return keys;
        }

        private void takeSnapshot(Replica replica, VersionStore.RowPage stored) {
            Refusal refusal = checkGuard(replica);
            if (refusal != null) {
                admission.parkOrRefuse(refusal, request, onReply, deadlineMicros, this);
                return;
            }
            MissingWrites missing = findMissingWrites(replica);
            var gate = new Gate(replica, context, node.state().getFrontier());
            Set<Key> unsettledKeys = listUnsettledKeys(replica, gate);
            selectWrites(gate, unsettledKeys);
            refusal = missing == null ? null : checkMissingWrites(missing, unsettledKeys, stored);
            if (refusal == null) {
                finishRound(replica, stored);
            } else if (refusal.imminent() || !tryReadPartitionKeys(stored)) {
                admission.parkOrRefuse(refusal, request, onReply, deadlineMicros, this);
            }
        }

        private void finishRound(Replica replica, VersionStore.RowPage stored) {
            var result = new ReadResult(node.state(), context, request.stable());
            result.observeAbsence(replica);
            var items = new ArrayList<Reply.Item>();
            var shownDots = new ArrayList<Dot>();
            Key nextKey = mergePage(replica, stored, result, items, shownDots);
            Context united = result.toContext(compactor);
            ReadValidity validity = ValidityBounds.computeBounds(node.state(), replica, newestUntil)
                    .toValidity(context.addDots(shownDots.toArray(Dot[]::new)));
            if (validity.holdsUnder(united, locator -> Locator.toPartition(locator) == partition)) {
                var page = new Reply.Page(
                        request.id(),
                        united,
                        items,
                        nextKey == null ? null : nextKey.getSortKey(),
                        result.toInherited(compactor));
                onReply.accept(wholeRange ? snapshots.openSnapshot(request, page) : page);
            } else if (++round < ReadAdmission.MAX_SNAPSHOT_ROUNDS) {
                context = united.uniteWith(node.state().getFrontier());
                takeSnapshot(replica, stored);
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
            int maxDotCount = context.getDotCount() + Limits.MAX_WRITE_DOTS;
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
                boolean hasManyDots = result.getDotCount() >= maxDotCount;
                if (!wholeRange && (items.size() == request.limit() || byteCount >= MAX_PAGE_BYTES || hasManyDots)) {
                    return key;
                }
                if (hasManyDots) {
                    result.compactDots(compactor);
                    maxDotCount = result.getDotCount() + Limits.MAX_WRITE_DOTS;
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
