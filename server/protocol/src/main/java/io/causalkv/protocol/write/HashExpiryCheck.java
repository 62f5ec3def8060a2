package io.causalkv.protocol.write;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.KeyRange;
import io.causalkv.core.PartitionHeader;
import io.causalkv.core.PartitionMask;
import io.causalkv.core.WriteItem;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.Dot;
import io.causalkv.core.map.FeatureLevels;
import io.causalkv.core.transaction.Step;
import io.causalkv.core.transaction.Transaction;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.read.MaskLookup;
import io.causalkv.protocol.request.ParkedRequests;
import io.causalkv.protocol.request.Refusal;
import io.causalkv.protocol.state.Replica;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Keeps the expiry of a hash that has ceased to exist from deleting a new field.
 *
 * <p>If the context of a put shows a pending expiry and no field, the origin first runs a transaction that ends the expiry of an
 * empty hash. The put stays a plain write, which depends on that transaction. A put that an expiry has already masked is refused,
 * so that its client takes a later version. See journal/partition-mask.md.
 */
public final class HashExpiryCheck {
    private static final byte[] LOWEST_FIELD = {0};

    private final LocalNode node;
    private final ParkedRequests parked;
    private final BiConsumer<Request, Consumer<Reply>> clientService;
    private final BiConsumer<Request, Consumer<Reply>> writeService;

    /**
     * @param clientService serves the scans and transactions of the check as those of a client
     * @param writeService serves the writes that have passed
     */
    public HashExpiryCheck(
            LocalNode node,
            ParkedRequests parked,
            BiConsumer<Request, Consumer<Reply>> clientService,
            BiConsumer<Request, Consumer<Reply>> writeService) {
        this.node = node;
        this.parked = parked;
        this.clientService = clientService;
        this.writeService = writeService;
    }

    /** {@code write} has the context that its client has sent. */
    public void handleWrite(Request.Write write, Consumer<Reply> onReply) {
        if (addsFieldToHash(write)
                && FeatureLevels.hasLevel6(node.getMap())
                && PartitionHeader.fitsPartition(write.key())
                && !node.state().getHolds().admitsVersion(write.version())) {
            new Attempt(write, onReply).run();
        } else {
            writeService.accept(write, onReply);
        }
    }

    /** A write with a partition tombstone starts a new hash. */
    private static boolean addsFieldToHash(Request.Write write) {
        boolean putsField = false;
        for (int index = 0; index < write.items().size(); index++) {
            WriteItem item = write.items().get(index);
            if (PartitionHeader.isTombstoneKey(item.key())) {
                return false;
            }
            putsField |= item.value() != null && PartitionHeader.isFieldKey(item.key());
        }
        return putsField;
    }

    private final class Attempt implements Runnable {
        private final Request.Write write;
        private final Consumer<Reply> onReply;
        private final Key key;
        private final long deadlineMicros =
                node.getMonotonicMicros() + node.config().readWaitMicros();

        Attempt(Request.Write write, Consumer<Reply> onReply) {
            this.write = write;
            this.onReply = onReply;
            key = write.key();
        }

        @Override
        public void run() {
            Replica replica = node.state().findReplicaByLocator(key.getLocator());
            if (replica == null) {
                writeService.accept(write, onReply);
            } else if (!awaitsBatch(replica) || !parked.tryPark(write, deadlineMicros, this)) {
                MaskLookup.findMask(node, replica, key, write.context(), this::checkMask);
            }
        }

        /** Returns whether the context lists a batch of the partition, which may set an expiry, that is about to arrive. */
        private boolean awaitsBatch(Replica replica) {
            for (int index = 0; index < write.context().getDotCount(); index++) {
                Dot dot = write.context().getDot(index);
                if (dot.isPartitionDot()
                        && dot.matchesLocator(key.getLocator())
                        && !replica.holdsDot(dot)
                        && node.clock().getTimeMicros() - dot.position() < node.getTimeoutMicros()) {
                    return true;
                }
            }
            return false;
        }

        private void checkMask(PartitionMask mask) {
            long timestamp = write.version().timestamp();
            if (mask.clearedThrough() > 0 && timestamp <= mask.clearedThrough()) {
                refuseVersion();
            } else if (mask.hasPendingExpiry() && timestamp < mask.pendingExpiry()) {
                findFirstField(mask.pendingExpiry());
            } else {
                writeService.accept(write, onReply);
            }
        }

        private void findFirstField(long expiry) {
            var scan = new Request.Scan(
                    write.id(),
                    new KeyRange(key.withSortKey(LOWEST_FIELD), null),
                    1,
                    write.context(),
                    true,
                    false,
                    Request.Scan.SINGLE_PAGE,
                    Request.ScanMode.FIRST_FIELD);
            clientService.accept(scan, reply -> {
                if (!(reply instanceof Reply.Page page)) {
                    forwardFailure(reply);
                } else if (page.items().isEmpty()) {
                    endExpiry(page.context(), expiry);
                } else {
                    writeService.accept(write, onReply);
                }
            });
        }

        private void endExpiry(Context context, long expiry) {
            var transact = new Request.Transact(write.id(), Transaction.of(new Step.RemoveExpiryIfEmpty(key)), context);
            clientService.accept(transact, reply -> {
                if (!(reply instanceof Reply.Transacted transacted)) {
                    forwardFailure(reply);
                } else if (transacted.context().getMaxPosition() >= expiry) {
                    // The expiry may have passed before the transaction, and then masks the put's version.
                    refuseVersion();
                } else {
                    writeService.accept(
                            new Request.Write(
                                    write.id(),
                                    write.items(),
                                    write.context().uniteWith(transacted.context()),
                                    true,
                                    write.deadlineMicros()),
                            onReply);
                }
            });
        }

        private void refuseVersion() {
            onReply.accept(Refusal.of(
                            ErrorCode.VERSION_EXPIRED,
                            "the hash has expired since the write's timestamp "
                                    + write.version().timestamp())
                    .toReply(write));
        }

        /** An indeterminate transaction leaves the put unwritten, so the put's failure is determinate. */
        private void forwardFailure(Reply reply) {
            if (!(reply instanceof Reply.Failure failure)) {
                onReply.accept(reply);
                return;
            }
            onReply.accept(new Reply.Failure(
                    write.id(),
                    failure.code() == ErrorCode.WRITE_ABORTED ? ErrorCode.NOT_ENOUGH_REPLICAS : failure.code(),
                    "the hash may be empty and still has an expiry, which must end before a put: "
                            + failure.message()));
        }
    }
}
