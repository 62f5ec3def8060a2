package io.causalkv.protocol.read;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.PartitionHeader;
import io.causalkv.core.context.Context;
import io.causalkv.core.map.LocatorRanges;
import io.causalkv.core.map.LocatorSet;
import io.causalkv.core.wire.PartitionSlice;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.host.VersionStore;
import io.causalkv.protocol.model.Decision;
import io.causalkv.protocol.model.Row;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.outage.ContextCompactor;
import io.causalkv.protocol.request.Refusal;
import io.causalkv.protocol.state.OriginStream;
import io.causalkv.protocol.state.Replica;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Lists the partitions of one shard. The result is a causal read of each partition, and no snapshot of them all.
 *
 * <p>A partition whose stored rows decide whether it has an item is answered here. One that has unsettled writes, a masked
 * first field, or more tombstones than fit the page, is reported as undetermined, and the client scans it.
 */
public final class PartitionLister {
    /** As the mask of {@link ReadPrecondition#findMissingWrites}, matches every locator. */
    private static final long ANY_LOCATOR = 0;

    private final LocalNode node;
    private final ReadAdmission admission;
    private final ContextCompactor compactor;

    /** The attempts that are reading the store. */
    private final List<Attempt> readingAttempts = new ArrayList<>();

    public PartitionLister(LocalNode node, ReadAdmission admission, ContextCompactor compactor) {
        this.node = node;
        this.admission = admission;
        this.compactor = compactor;
        node.state().getRowWatchers().addListener(row -> {
            for (int index = 0; index < readingAttempts.size(); index++) {
                readingAttempts.get(index).handleMergedRow(row);
            }
        });
    }

    public void handleListing(Request.ListPartitions request, Consumer<Reply> onReply) {
        new Attempt(request, onReply).run();
    }

    private final class Attempt implements Runnable {
        private final Request.ListPartitions request;
        private final Consumer<Reply> onReply;
        private final long deadlineMicros = admission.computeDeadline();
        private final Key start;
        private final String keyspace;
        private final LocatorRanges ranges;

        /** The partitions whose masks have changed during the read, or in which a sweep may have deleted fields. */
        private final Set<Key> changedPartitions = new HashSet<>();

        Attempt(Request.ListPartitions request, Consumer<Reply> onReply) {
            this.request = request;
            this.onReply = onReply;
            start = request.start().toPartition();
            keyspace = request.key().getKeyspace();
            ranges = LocatorRanges.between(start.getLocator(), request.lastLocator());
        }

        @Override
        public void run() {
            Replica replica = node.state().findReplicaByLocator(request.key().getLocator());
            Refusal refusal = replica == null ? Refusal.forMissingReplica(node, request.key()) : checkGuard(replica);
            refusal = refusal != null ? refusal : admission.beginDiskRead(request);
            if (refusal != null) {
                admission.parkOrRefuse(refusal, request, onReply, deadlineMicros, this);
            } else if (replica != null) {
                readPage(replica);
            }
        }

        private @Nullable Refusal checkGuard(Replica replica) {
            Context context = request.context();
            Refusal refusal = admission.checkReplica(replica, request.key(), context, request.lastResort());
            refusal = refusal != null ? refusal : admission.checkLoss(replica, null);
            refusal = refusal != null ? refusal : admission.checkAbsence(replica);
            refusal = refusal != null ? refusal : admission.checkMissedExtension(replica, getViewTimestamp());
            if (refusal != null) {
                return refusal;
            }
            if (!replica.getMissingRows().ranges().intersectWith(ranges).isEmpty()) {
                return ReadPrecondition.refuseMissingRows(node, replica);
            }
            // Witnesses list missed writes by partition, which helps only a read that knows its keys.
            if (replica.findStreamBehind(context.uniteWith(node.state().getFrontier())) != null) {
                return Refusal.of(ErrorCode.REPLICA_BEHIND, "node " + node.id() + " has missed writes of the shard");
            }
            MissingWrites missing = ReadPrecondition.findMissingWrites(
                    node, replica, context, request.key().getLocator(), ANY_LOCATOR, request.lastResort());
            if (missing == null) {
                return null;
            }
            missing.restrictToLocators(getLocators(replica));
            return missing.toRefusal(node);
        }

        private long getViewTimestamp() {
            return Math.max(
                    node.state().getFrontier().getTimestamp(), request.context().getTimestamp());
        }

        private LocatorSet getLocators(Replica replica) {
            return ranges.restrictLocators(node.state().getLocators(replica));
        }

        /** The unsettled writes are collected before the store is read, so one that settles meanwhile is not lost. */
        private void readPage(Replica replica) {
            LocatorSet locators = getLocators(replica);
            int epoch = node.getMap().getEpoch();
            long damageCount = node.state().getDamageCount();
            long frontierTimestamp = node.state().getFrontier().getTimestamp();
            long viewTimestamp = getViewTimestamp();
            Predicate<Row> isItem = row -> row.isLive(viewTimestamp) && !PartitionHeader.isReservedKey(row.key());
            List<Key> unsettledKeys = listUnsettledKeys(replica, locators);
            changedPartitions.clear();
            readingAttempts.add(this);
            BiConsumer<VersionStore.RowPage, Set<Key>> finishPage = (page, maskedPartitions) -> {
                readingAttempts.remove(this);
                admission.endDiskRead(request);
                if (replica.isReplaced() || node.state().getDamageCount() != damageCount) {
                    run();
                    return;
                }
                var result = new ReadResult(node.state(), request.context(), false, frontierTimestamp);
                result.observeAbsence(replica);
                for (Row row : page.rows()) {
                    result.observeSettled(row.position(), row.residualDots());
                    result.observeState(row);
                }
                Context context = result.toContext(compactor).uniteWith(Context.of(epoch, 0));
                unsettledKeys.addAll(maskedPartitions);
                page.rows().stream()
                        .map(Row::key)
                        .filter(key -> PartitionHeader.isFieldKey(key) && changedPartitions.contains(key.toPartition()))
                        .forEach(unsettledKeys::add);
                onReply.accept(new Reply.Partitions(request.id(), context, mergePage(page, isItem, unsettledKeys), 0));
            };
            new KeyspaceScan(node.host().store(), keyspace, locators, request.limit(), isItem)
                    .readPage(
                            start,
                            page -> FirstFieldCheck.findMaskedPartitions(
                                    node,
                                    page.rows().stream().filter(isItem).toList(),
                                    viewTimestamp,
                                    maskedPartitions -> finishPage.accept(page, maskedPartitions)));
        }

        private void handleMergedRow(Row row) {
            Key key = row.key();
            if (ranges.contains(key.getLocator())
                    && (PartitionHeader.isReservedKey(key)
                            || (row.isTombstone() && row.version().isResult()))) {
                changedPartitions.add(key.toPartition());
            }
        }

        private List<Key> listUnsettledKeys(Replica replica, LocatorSet locators) {
            var keys = new ArrayList<Key>();
            for (OriginStream stream : replica.getStreams()) {
                stream.visitWrites(0, write -> {
                    if (locators.contains(write.getLocator()) && write.getKey().compareTo(start) >= 0) {
                        keys.add(write.getKey());
                    }
                });
            }
            // The client's scan withholds an expiry that an open decision extends.
            for (Decision decision : replica.getRegisterState().getRegister().decisions()) {
                Key key = decision.items().getFirst().key();
                if (decision.extendedExpiry() <= getViewTimestamp()
                        && locators.contains(key.getLocator())
                        && key.compareTo(start) >= 0) {
                    keys.add(key);
                }
            }
            return keys;
        }

        private PartitionSlice mergePage(VersionStore.RowPage page, Predicate<Row> isItem, List<Key> unsettledKeys) {
            var entries = new TreeMap<Key, PartitionSlice.Partition>();
            page.rows().stream()
                    .filter(isItem)
                    .forEach(
                            row -> entries.put(row.key().toPartition(), new PartitionSlice.Partition(row.key(), true)));
            Consumer<Key> addUndetermined =
                    key -> entries.put(key.toPartition(), new PartitionSlice.Partition(key.toPartition(), false));
            Key next = page.nextKey() == null ? null : page.nextKey().toPartition();
            Key lastRead = page.rows().isEmpty() ? start : page.rows().getLast().key();
            if (next != null && next.isInSamePartition(lastRead)) {
                addUndetermined.accept(next);
                next = next.createPartitionSuccessor();
            }
            for (Key key : unsettledKeys) {
                if (next == null || key.compareTo(next) < 0) {
                    addUndetermined.accept(key);
                }
            }
            return PartitionSlice.createSlice(
                    entries.values().stream()
                            .filter(entry -> KeyspaceScan.isInKeyspace(entry.key(), keyspace))
                            .toList(),
                    next,
                    request.limit());
        }
    }
}
