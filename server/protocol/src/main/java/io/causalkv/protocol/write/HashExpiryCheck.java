package io.causalkv.protocol.write;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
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
import io.causalkv.protocol.read.ReadAdmission;
import io.causalkv.protocol.request.ParkedRequests;
import io.causalkv.protocol.request.Refusal;
import io.causalkv.protocol.state.Replica;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the expiry of a hash that has ceased to exist from deleting a new field.
 *
 * <p>If the context of a put shows a pending expiry and no field, the origin first runs a transaction that ends the expiry of an
 * empty hash. The put stays a plain write, which depends on that transaction. A put that an expiry has already masked is refused,
 * so that its client takes a later version. So is a partition tombstone from before an expiry that has passed, which would revive
 * the fields that were written between the two. An origin that lacks the header leaves the write to another. See journal/partition-mask.md.
 */
public final class HashExpiryCheck {
    /** Within this many failure timeouts, a write reaches every live replica, unless all its copies are down. */
    private static final int DELIVERY_TIMEOUT_COUNT = 3;

    private final LocalNode node;
    private final ParkedRequests parked;
    private final ReadAdmission admission;
    private final BiConsumer<Request, Consumer<Reply>> clientService;
    private final BiConsumer<Request, Consumer<Reply>> writeService;
    private final LiveFieldFinder finder;

    /**
     * @param clientService serves the scans and transactions of the check as those of a client
     * @param writeService serves the writes that have passed
     */
    public HashExpiryCheck(
            LocalNode node,
            ParkedRequests parked,
            ReadAdmission admission,
            BiConsumer<Request, Consumer<Reply>> clientService,
            BiConsumer<Request, Consumer<Reply>> writeService) {
        this.node = node;
        this.parked = parked;
        this.admission = admission;
        this.clientService = clientService;
        this.writeService = writeService;
        finder = new LiveFieldFinder(clientService);
    }

    /** {@code write} has the context that its client has sent. */
    public void handleWrite(Request.Write write, Consumer<Reply> onReply) {
        boolean needsCheck = findField(write, true) != null || deletesHash(write);
        Key deletedField = needsCheck ? null : findField(write, false);
        if ((!needsCheck && deletedField == null)
                || !FeatureLevels.hasLevel6(node.getMap())
                || !PartitionHeader.fitsPartition(write.key())
                || node.state().getHolds().admitsVersion(write.version())) {
            writeService.accept(write, onReply);
        } else if (deletedField == null) {
            new Attempt(write, onReply).run();
        } else {
            writeService.accept(write, reply -> {
                onReply.accept(reply);
                if (reply instanceof Reply.Done done) {
                    endExpiryIfEmpty(deletedField, done.context());
                }
            });
        }
    }

    /** Follows a delete, so that the next put needs no transaction. A failure is left to that put. */
    private void endExpiryIfEmpty(Key field, Context context) {
        Replica replica = node.state().findReplicaByLocator(field.getLocator());
        if (replica != null) {
            MaskLookup.findMask(node, replica, field, context, mask -> {
                if (mask.hasPendingExpiry()) {
                    finder.findField(field, context, () -> {}, reply -> {
                        if (reply instanceof Reply.Page page) {
                            clientService.accept(createExpiryRemoval(field, page.context()), _ -> {});
                        }
                    });
                }
            });
        }
    }

    private static Request createExpiryRemoval(Key key, Context context) {
        return new Request.Transact(0, Transaction.of(new Step.RemoveExpiryIfEmpty(key)), context);
    }

    /** Returns the last field that {@code write} puts or, unless {@code isPut}, deletes. */
    private static @Nullable Key findField(Request.Write write, boolean isPut) {
        for (int index = write.items().size() - 1; index >= 0; index--) {
            WriteItem item = write.items().get(index);
            if ((item.value() != null) == isPut && PartitionHeader.isFieldKey(item.key())) {
                return item.key();
            }
        }
        return null;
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
            } else if (lacksRows(replica)) {
                refuseAsBehind();
            } else if (!awaitsBatch(replica)) {
                long damageCount = node.state().getDamageCount();
                MaskLookup.findMask(node, replica, key, write.context(), mask -> {
                    if (node.state().getDamageCount() == damageCount) {
                        checkMask(replica, mask);
                    } else {
                        run();
                    }
                });
            } else if (!parked.tryPark(write, deadlineMicros, this)) {
                refuseAsBehind();
            }
        }

        /** Returns whether the header may be among the rows that the replica has yet to copy from another. */
        private boolean lacksRows(Replica replica) {
            return replica.getMissingRows().ranges().contains(key.getLocator())
                    && !admission.isInLostRange(replica, key.getLocator());
        }

        private void refuseAsBehind() {
            onReply.accept(Refusal.of(
                            ErrorCode.REPLICA_BEHIND,
                            "node " + node.id() + " may lack the expiry of the hash, which a write must check")
                    .toReply(write));
        }

        /** Returns whether the context lists a batch of the partition, which may set an expiry, that is about to arrive. */
        private boolean awaitsBatch(Replica replica) {
            for (int index = 0; index < write.context().getDotCount(); index++) {
                Dot dot = write.context().getDot(index);
                if (dot.isPartitionDot()
                        && dot.matchesLocator(key.getLocator())
                        && !replica.holdsDot(dot)
                        && node.clock().getTimeMicros() - dot.position()
                                < DELIVERY_TIMEOUT_COUNT * node.getTimeoutMicros()) {
                    return true;
                }
            }
            return false;
        }

        private void checkMask(Replica replica, PartitionMask mask) {
            long timestamp = write.version().timestamp();
            long expiry = Math.min(mask.pendingExpiry(), mask.passedExpiry());
            Key field = findField(write, true);
            boolean deletesHash = deletesHash(write);
            if ((field != null && mask.masksByTime(timestamp)) || (deletesHash && mayFollowExpiry(replica, expiry))) {
                refuseVersion();
            } else if (field != null && !deletesHash && mask.hasPendingExpiry() && timestamp < expiry) {
                checkFields(field, expiry);
            } else {
                writeService.accept(write, onReply);
            }
        }

        /**
         * Returns whether a session may have seen an expiry that is above the write's timestamp. This node's frontier may not show that header
         * yet, and a replica that lags the frontier may lack it.
         */
        private boolean mayFollowExpiry(Replica replica, long visibleExpiry) {
            long timestamp = write.version().timestamp();
            long timeMicros = node.clock().getTimeMicros();
            Context frontier = node.state().getFrontier();
            return (timestamp < visibleExpiry && visibleExpiry <= timeMicros)
                    || MaskLookup.holdsExpiryBetween(replica, key, timestamp, timeMicros)
                    || (timeMicros - timestamp > node.getTimeoutMicros()
                            && replica.getStreams().stream()
                                    .anyMatch(stream -> replica.getReadablePosition(stream)
                                            < frontier.getLimit(stream.getOrigin())));
        }

        private void checkFields(Key field, long expiry) {
            Runnable onFound = () -> {
                finder.recordPut(field);
                writeService.accept(write, onReply);
            };
            finder.findField(field, write.context(), onFound, reply -> {
                if (reply instanceof Reply.Page page) {
                    endExpiry(page.context(), expiry);
                } else {
                    forwardFailure(reply);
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
