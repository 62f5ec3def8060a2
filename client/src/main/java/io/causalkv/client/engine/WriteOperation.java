package io.causalkv.client.engine;

import io.causalkv.client.model.Expiration;
import io.causalkv.client.model.Failure;
import io.causalkv.client.model.Mutation;
import io.causalkv.client.model.VersionedValue;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.Version;
import io.causalkv.core.Versioned;
import io.causalkv.core.context.Context;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Node;
import io.causalkv.core.map.Shard;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Puts or deletes one key for a session. Once any attempt may have been stored, all later ones repeat its version, expiry and
 * context, so the write takes effect at most once in the order of versions.
 */
final class WriteOperation extends Operation {
    /** An allowance for the two sequential log writes of a commit. */
    private static final long LOG_MICROS = 10_000;

    /** A low estimate of the throughput of one connection, so that a large write is not hedged early. */
    private static final int BYTES_PER_MICROSECOND = 10;

    private final SessionState session;
    private final byte @Nullable [] value;
    private final Expiration expiration;
    private final Callback<Version> callback;
    private Context context = Context.EMPTY;
    private @Nullable Version version;
    private long expiry = Versioned.NO_EXPIRY;
    private boolean isImport;
    private boolean mayBeStored;

    WriteOperation(Dispatcher dispatcher, SessionState session, Mutation mutation, Callback<Version> callback) {
        super(dispatcher, mutation.key());
        this.session = session;
        this.value = mutation.value();
        this.expiration = mutation.expiration();
        this.callback = callback;
    }

    /** Returns a put outside any session, whose attempts all have the version of {@code item}. */
    static WriteOperation createImport(
            Dispatcher dispatcher, VersionedValue item, Context dependencies, Callback<Version> callback) {
        var operation =
                new WriteOperation(dispatcher, new SessionState(), new Mutation(item.key(), item.value()), callback);
        operation.expiry = item.expiry();
        operation.version = item.version();
        operation.context = dependencies;
        operation.isImport = true;
        return operation;
    }

    @Override
    boolean isWrite() {
        return true;
    }

    @Override
    @Nullable
    String findLevel5Feature() {
        return expiration.equals(Expiration.NEVER) && expiry == Versioned.NO_EXPIRY ? null : "expiry";
    }

    @Override
    int getSessionEpoch() {
        return session.getContext().getEpoch();
    }

    /**
     * An import has thousands of writes in flight at each node, and hedges would repeat them at every garbage collection
     * pause. If the node is dead, the connection timeout of {@link NodeLink} fails the attempts.
     */
    @Override
    boolean allowsHedging() {
        return !isImport;
    }

    @Override
    long getServiceMicros(Shard target, Node origin) {
        ClusterMap map = dispatcher.getMap();
        List<Integer> roundTrips = map.getSites().get(origin.siteId()).roundTripMicros();
        int nearestMicros = Integer.MAX_VALUE;
        int farthestMicros = 0;
        for (int index = 0; index < target.members().size(); index++) {
            Member member = target.members().get(index);
            // The map may have changed while the operation was queued.
            Node node = map.findNode(member.nodeId());
            if (node != null && node.id() != origin.id() && member.isActive()) {
                int roundTripMicros = roundTrips.get(node.siteId());
                farthestMicros = Math.max(farthestMicros, roundTripMicros);
                nearestMicros =
                        dispatcher.view.isLive(node.id()) ? Math.min(nearestMicros, roundTripMicros) : nearestMicros;
            }
        }
        // If no follower is live, any of them may acknowledge: a node whose replicas all lag is not in the live set.
        return Math.min(nearestMicros, farthestMicros) + LOG_MICROS + getValueSize() / BYTES_PER_MICROSECOND;
    }

    @Override
    Request createRequest(long id, boolean lastResort, long nowMicros) {
        if (version == null || !(isImport || isIndeterminate())) {
            context = session.getContext();
            long timeMicros = session.computeVersionTime(dispatcher.view.getClusterTime(nowMicros), context);
            version = new Version(timeMicros, dispatcher.host.getRandom().nextLong());
            expiry = expiration.computeExpiry(dispatcher.view.getMaxClusterTime(nowMicros));
        }
        dispatcher.recordValueSize(key.getLocator(), getValueSize());
        return new Request.Write(
                id, key, value, version, context, !isImport && version.timestamp() <= context.getMaxPosition(), expiry);
    }

    @Override
    void recordAttemptFailure(ErrorCode code, boolean mayHaveRun) {
        mayBeStored |= mayHaveRun;
        if (code == ErrorCode.TOO_MANY_DEPENDENCIES) {
            // The next attempt shows whether this helped.
            new CompactOperation(dispatcher, session, key, Callback.of(compacted -> {}, failure -> {}))
                    .startOperation();
        }
    }

    @Override
    SessionState getSession() {
        return session;
    }

    @Override
    void completeOperation(Reply reply) {
        session.applyReply(context, ((Reply.Done) reply).context());
        callback.handleSuccess(Objects.requireNonNull(version));
    }

    @Override
    void reportFailure(ErrorCode code, String message) {
        Version indeterminateVersion = isIndeterminate() ? version : null;
        if (indeterminateVersion != null) {
            session.raiseVersionFloor(indeterminateVersion.timestamp());
        }
        callback.handleFailure(new Failure(code, message, indeterminateVersion));
    }

    private boolean isIndeterminate() {
        return mayBeStored || hasAttemptInFlight();
    }

    private int getValueSize() {
        return value == null ? 0 : value.length;
    }
}
