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
 * so that its client takes a later version. So is a partition tombstone from before an expiry that has passed, which would revive
 * the fields that were written between the two. See journal/partition-mask.md.
 */
public final class HashExpiryCheck {
    private static final byte[] LOWEST_FIELD = {0};

    /** The header and the timer count toward the limit of a page. */
    private static final int LAST_PAGE_LIMIT = 3;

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
        boolean needsCheck = hasFieldWrite(write, true) || deletesHash(write);
        if (!(needsCheck || hasFieldWrite(write, false))
                || !FeatureLevels.hasLevel6(node.getMap())
                || !PartitionHeader.fitsPartition(write.key())
                || node.state().getHolds().admitsVersion(write.version())) {
            writeService.accept(write, onReply);
        } else if (needsCheck) {
            new Attempt(write, onReply).run();
        } else {
            writeService.accept(write, reply -> {
                onReply.accept(reply);
                if (reply instanceof Reply.Done done) {
                    endExpiryIfEmpty(write.key(), done.context());
                }
            });
        }
    }

    /** Follows a delete, because an import's puts cannot end an expiry. A failure is left to the next put. */
    private void endExpiryIfEmpty(Key key, Context context) {
        Replica replica = node.state().findReplicaByLocator(key.getLocator());
        if (replica != null) {
            MaskLookup.findMask(node, replica, key, context, mask -> {
                if (mask.hasPendingExpiry()) {
                    findField(key, context, reply -> {
                        if (reply instanceof Reply.Page page && page.items().isEmpty()) {
                            clientService.accept(createExpiryRemoval(key, page.context()), _ -> {});
                        }
                    });
                }
            });
        }
    }

    /** Reports a page that is empty only if the hash is. One page from the end spares the search all tombstones of a queue. */
    private void findField(Key key, Context context, Consumer<Reply> onReply) {
        var fields = new KeyRange(key.withSortKey(LOWEST_FIELD), null);
        clientService.accept(
                createScan(fields.reverseOrder(), LAST_PAGE_LIMIT, context, Request.ScanMode.MASKED), reply -> {
                    if (reply instanceof Reply.Page page && !page.items().isEmpty()) {
                        onReply.accept(reply);
                    } else {
                        clientService.accept(createScan(fields, 1, context, Request.ScanMode.FIRST_FIELD), onReply);
                    }
                });
    }

    private static Request createScan(KeyRange range, int limit, Context context, Request.ScanMode mode) {
        return new Request.Scan(0, range, limit, context, true, false, Request.Scan.SINGLE_PAGE, mode);
    }

    private static Request createExpiryRemoval(Key key, Context context) {
        return new Request.Transact(0, Transaction.of(new Step.RemoveExpiryIfEmpty(key)), context);
    }

    private static boolean hasFieldWrite(Request.Write write, boolean isPut) {
        for (int index = 0; index < write.items().size(); index++) {
            WriteItem item = write.items().get(index);
            if ((item.value() != null) == isPut && PartitionHeader.isFieldKey(item.key())) {
                return true;
            }
        }
        return false;
    }

    private static boolean deletesHash(Request.Write write) {
        return write.isBatch() && write.items().stream().map(WriteItem::key).anyMatch(PartitionHeader::isTombstoneKey);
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
            long expiry = Math.min(mask.pendingExpiry(), mask.passedExpiry());
            boolean deletesHash = deletesHash(write);
            if ((hasFieldWrite(write, true) && mask.masksByTime(timestamp))
                    || (deletesHash
                            && timestamp < expiry
                            && expiry <= node.clock().getTimeMicros())) {
                refuseVersion();
            } else if (!deletesHash && mask.hasPendingExpiry() && timestamp < expiry) {
                checkFields(expiry);
            } else {
                writeService.accept(write, onReply);
            }
        }

        private void checkFields(long expiry) {
            findField(key, write.context(), reply -> {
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
            clientService.accept(createExpiryRemoval(key, context), reply -> {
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
            var failure = (Reply.Failure) reply;
            onReply.accept(new Reply.Failure(
                    write.id(),
                    failure.code() == ErrorCode.WRITE_ABORTED ? ErrorCode.NOT_ENOUGH_REPLICAS : failure.code(),
                    "the hash may be empty and still has an expiry, which must end before a put: "
                            + failure.message()));
        }
    }
}
