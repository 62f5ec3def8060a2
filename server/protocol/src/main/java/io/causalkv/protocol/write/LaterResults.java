package io.causalkv.protocol.write;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.transaction.SweepVersions;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.model.ReplicaStatus;
import io.causalkv.protocol.model.Watermarks;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.node.PeerMonitor;
import io.causalkv.protocol.node.RebootFlag;
import io.causalkv.protocol.node.WriteConflicts;
import io.causalkv.protocol.read.GetService;
import io.causalkv.protocol.state.Replica;
import io.causalkv.protocol.state.VersionList;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Makes an imported item lose to a transaction that wrote its key after the import's versions were assigned. A result keeps the timestamp
 * of its base, and V4 applies only once the leader knows the hold. The origin therefore reads the key, and skips such an item.
 */
final class LaterResults {
    private final LocalNode node;
    private final PeerMonitor peers;
    private final GetService gets;

    LaterResults(LocalNode node, PeerMonitor peers, GetService gets) {
        this.node = node;
        this.peers = peers;
        this.gets = gets;
    }

    /** Returns whether {@code request}, whose version belongs to an import, is an item for a shard that has run transactions. */
    boolean needsCheck(Request.Write request) {
        Replica replica = node.state().findReplicaByLocator(request.key().getLocator());
        return replica != null
                // A session's write can have such a timestamp by chance.
                && request.context().getMaxPosition() == 0
                && !WriteConflicts.isClientWrite(node, request.items())
                && (replica.getRegisterState().getRegister().isUsed()
                        || replica.listPeers().stream()
                                .map(peer -> peers.findLatestStatus(peer.nodeId(), replica))
                                .anyMatch(status -> status != null && status.hasUsedRegister()));
    }

    /**
     * Returns whether this replica has the result, or the open decision, of every transaction that was chosen by {@code position}. A quorum
     * lacks at most one member, so it includes this one or any one peer, which then has the decision or its committed write.
     */
    boolean knowsAllDecisions(Replica replica, long position) {
        return replica.getRegisterState().isVerified(node.disk().getUnverifiedTimeMicros())
                && replica.listPeers().stream()
                        .anyMatch(peer -> hasAllDecisionsOfPeer(replica, peer.nodeId(), position));
    }

    private boolean hasAllDecisionsOfPeer(Replica replica, int peerId, long position) {
        ReplicaStatus status = peers.findStatus(peerId, replica);
        Watermarks ownStream = status == null ? null : status.findStream(peerId);
        return status != null
                && ownStream != null
                && ownStream.received() >= position
                && status.isWholeCopy()
                && !RebootFlag.isSetIn(status)
                && status.getForgottenThrough() == 0
                && status.getReadPosition() == Long.MAX_VALUE
                && replica.getStreams().stream().allMatch(stream -> {
                    Watermarks reported = status.findStream(stream.getOrigin());
                    return reported != null
                            && stream.getReceived()
                                    >= Math.min(
                                            reported.received(),
                                            node.state().getFrontier().getTimestamp());
                });
    }

    /**
     * Runs {@code onChecked} if the item must be written. Otherwise {@code onReply} gets its acknowledgment, or a refusal.
     *
     * @param context covers the writes from before all leaders knew the hold. A decision of that time may be published later
     * @param isLoss selects the failures of the read after which the item is written, since no transaction runs during a loss
     */
    void checkItem(
            Request.Write request,
            Context context,
            Predicate<Reply.Failure> isLoss,
            Runnable onChecked,
            Consumer<Reply> onReply) {
        Key key = request.key();
        Replica replica = Objects.requireNonNull(node.state().findReplicaByLocator(key.getLocator()));
        var skipped = new Reply.Done(request.id(), request.context());
        if (hasUnsettledResult(replica, request)) {
            onReply.accept(skipped);
        } else if (hasOpenDecision(replica, request)) {
            onReply.accept(new Reply.Failure(
                    request.id(),
                    ErrorCode.REPLICA_BEHIND,
                    "node " + node.id() + " awaits the outcome of a transaction that writes key " + key));
        } else {
            gets.handleGet(new Request.Get(request.id(), key, context, Request.ReadMode.LATEST, true, false), reply -> {
                if (reply instanceof Reply.Failure failure && !isLoss.test(failure)) {
                    onReply.accept(failure);
                } else if (reply instanceof Reply.Value stored && isLaterResult(stored.version(), request)) {
                    onReply.accept(skipped);
                } else {
                    onChecked.run();
                }
            });
        }
    }

    private static boolean hasUnsettledResult(Replica replica, Request.Write request) {
        VersionList versions = replica.getTable().findVersions(request.key());
        return versions != null
                && IntStream.range(0, versions.size())
                        .anyMatch(index -> versions.hasKey(index, request.key())
                                && isLaterResult(versions.get(index).getEntry().version(), request));
    }

    private static boolean hasOpenDecision(Replica replica, Request.Write request) {
        return replica.getRegisterState().getRegister().decisions().stream()
                .filter(decision -> decision.items().getFirst().key().isInSamePartition(request.key()))
                .flatMap(decision -> decision.items().stream())
                .anyMatch(item -> item.key().equals(request.key()) && isLaterResult(item.version(), request));
    }

    /** Returns whether the item would replace {@code version}, although that was written later. */
    private static boolean isLaterResult(@Nullable Version version, Request.Write request) {
        return version != null
                && !SweepVersions.isSweepResult(version)
                && version.revision() > request.version().timestamp()
                && request.version().isNewerThan(version);
    }
}
