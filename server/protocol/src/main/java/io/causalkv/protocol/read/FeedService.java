package io.causalkv.protocol.read;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.context.Context;
import io.causalkv.core.map.FeedRetention;
import io.causalkv.core.map.Shard;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.core.wire.ShardCursor;
import io.causalkv.protocol.model.Ingestions;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.outage.ContextCompactor;
import io.causalkv.protocol.request.Refusal;
import io.causalkv.protocol.state.Replica;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Serves the change feed of one keyspace in one shard. {@link ChangedKeyLister} finds the keys, and {@link ChangeValueReader} reads
 * them. The node keeps no state for a consumer.
 */
public final class FeedService {
    private final LocalNode node;
    private final ReadAdmission admission;
    private final GetService gets;
    private final ContextCompactor compactor;
    private final ChangeRings rings;
    private final FeedReplyBuffer.Budget budget;

    public FeedService(LocalNode node, ReadAdmission admission, GetService gets, ContextCompactor compactor) {
        this.node = node;
        this.admission = admission;
        this.gets = gets;
        this.compactor = compactor;
        rings = new ChangeRings(node);
        budget = new FeedReplyBuffer.Budget(node.config().maxUnsettledBytes() / 4);
        node.state().getMemoryBudget().registerBuffer(budget::getByteCount);
    }

    public void handleRead(Request.ReadChanges request, Consumer<Reply> onReply) {
        new Attempt(request, onReply).run();
    }

    public void maintainRings() {
        rings.maintainRings();
    }

    private final class Attempt implements Runnable {
        private final Request.ReadChanges request;
        private final Consumer<Reply> onReply;
        private final long deadlineMicros = admission.computeDeadline();

        Attempt(Request.ReadChanges request, Consumer<Reply> onReply) {
            this.request = request;
            this.onReply = onReply;
        }

        @Override
        public void run() {
            Shard shard = node.getMap().findShard(request.key().getLocator());
            if (shard != null && shard.rangeEpoch() > request.epoch()) {
                // The epoch of the reply makes the client fetch the map, and copy the cursor for each part of the
                // shard.
                onReply.accept(new Reply.Changes(request.id(), createContext(), List.of(), request.cursor(), false, 0));
                return;
            }
            Replica replica = node.state().findReplicaByLocator(request.key().getLocator());
            Refusal refusal = replica == null ? Refusal.forMissingReplica(node, request.key()) : checkReplica(replica);
            refusal = refusal != null ? refusal : admission.beginDiskRead(request);
            if (refusal != null) {
                admission.parkOrRefuse(refusal, request, onReply, deadlineMicros, this);
            } else if (replica != null) {
                listKeys(replica);
            }
        }

        private Context createContext() {
            return compactor
                    .compactContext(request.context(), 0)
                    .uniteWith(Context.of(node.getMap().getEpoch(), 0));
        }

        private FeedRetention getRetention() {
            return rings.getRetentions().getRetention(request.key());
        }

        private @Nullable Refusal checkReplica(Replica replica) {
            Refusal refusal = admission.checkReplica(replica, request.key(), request.context(), request.lastResort());
            refusal = refusal != null ? refusal : admission.checkLoss(replica, null);
            if (refusal != null && refusal.code() == ErrorCode.DATA_LOST) {
                // A permanent code would fail the other shards' pages, and tell the consumer to replace its session.
                return Refusal.of(ErrorCode.RECOVERING, refusal.message());
            }
            // A peer with a newer map may have purged under a shorter retention before it sent its rows.
            refusal = refusal != null
                    ? refusal
                    : Refusal.checkEpoch(node, node.state().getFrontier());
            if (refusal != null) {
                return refusal;
            }
            if (!replica.hasAllRows()) {
                return ReadPrecondition.refuseMissingRows(node, replica);
            }
            ShardCursor cursor = request.cursor();
            if (!getRetention().isEnabled()) {
                String keyspace = request.key().getKeyspace();
                return Refusal.of(
                        cursor == null ? ErrorCode.INVALID_REQUEST : ErrorCode.FEED_EXPIRED,
                        "keyspace '" + keyspace + "' has no change feed; run 'causalkv topology set-keyspace "
                                + keyspace + " --change-feed-hours 24'");
            }
            long ingestionEnd = node.state().getHolds().getIngestions().findEnd(request.key());
            if (ingestionEnd == Ingestions.UNFINISHED) {
                return Refusal.of(
                        ErrorCode.REPLICA_BEHIND,
                        "a restore into keyspace '" + request.key().getKeyspace()
                                + "' is unfinished; see 'causalkv imports list'");
            }
            if (cursor == null) {
                // The streams of a new cluster begin at positions that are no time, and that no retention reaches.
                long minPosition =
                        Math.max(replica.getPurgeHorizon(), node.clock().getTimeMicros() / 2);
                return ChangedKeyLister.computePosition(node, replica) > Math.max(minPosition, ingestionEnd)
                        ? null
                        : refuseAsBehind("has not settled a recent position yet");
            }
            return cursor.getOldestPosition() <= ingestionEnd
                    ? refuseAsExpired("a backup has been restored into the keyspace")
                    : checkCursor(replica, cursor);
        }

        private @Nullable Refusal checkCursor(Replica replica, ShardCursor cursor) {
            long lastMergeMicros = replica.getLoss().getLastMergeMicros();
            if (lastMergeMicros > cursor.acceptedThrough()) {
                return refuseAsExpired(
                        "an operator has accepted a loss of writes, or a replica has returned lost ones");
            }
            FeedRetention retention = getRetention();
            boolean hasDecreased = retention.generation() != cursor.retention().generation();
            long retainedMicros = hasDecreased
                    ? 0
                    : Math.min(retention.getMicros(), cursor.retention().getMicros());
            if (cursor.getOldestPosition() < replica.getPurgeHorizon() - retainedMicros) {
                long ageSeconds = (node.clock().getTimeMicros() - cursor.getOldestPosition()) / 1_000_000;
                return refuseAsExpired("the cursor is " + ageSeconds + " s old, and "
                        + (hasDecreased
                                ? "change_feed_hours has been lowered since"
                                : "it had a retention of " + retainedMicros / 1_000_000 + " s"));
            }
            // A write up to the position that settled here later could replace what this replica delivers now.
            return lastMergeMicros < cursor.acceptedThrough() || replica.getSettledThrough() < cursor.position()
                    ? refuseAsBehind("has not reached the cursor")
                    : null;
        }

        private Refusal refuseAsBehind(String cause) {
            return new Refusal(ErrorCode.REPLICA_BEHIND, "node " + node.id() + " " + cause, true);
        }

        private static Refusal refuseAsExpired(String cause) {
            return Refusal.of(ErrorCode.FEED_EXPIRED, cause + "; start again from a full copy");
        }

        private void listKeys(Replica replica) {
            ChangeRing ring = rings.getRing(replica);
            ring.publishWrites(node.state().getFrontier(), rings::hasFeed);
            long damageCount = node.state().getDamageCount();
            var lister = new ChangedKeyLister(node, replica, ring, request, page -> {
                admission.endDiskRead(request);
                // The purge horizon may have passed the cursor during a read of the store.
                if (!ring.isCurrent()
                        || node.state().getDamageCount() != damageCount
                        || checkReplica(replica) != null) {
                    run();
                } else if (page == null) {
                    onReply.accept(new Reply.Failure(
                            request.id(),
                            ErrorCode.REPLICA_BEHIND,
                            "the change index of node " + node.id() + " starts after the cursor"));
                } else {
                    new ChangeValueReader(node, gets, budget, request, page, createContext(), onReply).advanceReads();
                }
            });
            ShardCursor cursor = request.cursor();
            if (cursor == null) {
                lister.openCursor(getRetention());
            } else {
                lister.listKeys(cursor.withRetention(getRetention()));
            }
        }
    }
}
