package io.causalkv.client.engine;

import io.causalkv.client.model.Failure;
import io.causalkv.client.model.Mutation;
import io.causalkv.client.model.VersionedValue;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.Expiration;
import io.causalkv.core.Key;
import io.causalkv.core.Limits;
import io.causalkv.core.Version;
import io.causalkv.core.Versioned;
import io.causalkv.core.WriteItem;
import io.causalkv.core.context.Context;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.FeatureLevels;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Node;
import io.causalkv.core.map.Shard;
import io.causalkv.core.wire.Fields;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Writes one key, or an atomic batch, for a session. Once any attempt may have been stored, all later ones repeat its version, expiry and
 * context, so the write takes effect at most once in the order of versions.
 */
final class WriteOperation extends Operation {
    /** An allowance for the two sequential log writes of a commit. */
    private static final long LOG_MICROS = 10_000;

    /** A low estimate of the throughput of one connection, so that a large write is not hedged early. */
    private static final int BYTES_PER_MICROSECOND = 10;

    private final SessionState session;
    private final List<Mutation> mutations;
    private final int byteCount;
    private final Callback<Version> callback;
    private Context context = Context.EMPTY;
    /** Empty until the first attempt. */
    private List<WriteItem> items = List.of();

    private boolean isImport;
    private boolean mayBeStored;

    /** Whether a replica has refused this pass for the lack of a follower. */
    private boolean lacksFollower;

    /** How long the first byte of the next attempt is expected to take to reach its node, at most. */
    private long transitMicros;

    /** When the latest attempt was sent, and how long an attempt that was refused as late has taken. */
    private long sentMicros;

    private long lateAttemptMicros;

    /** The {@link ArrivalMargin} of the items. */
    private long marginMicros;

    /** The monotonic time at which the items were created. */
    private long createdMicros;

    /** The cluster time from which the items' times to live count, minus the monotonic time of their creation; null if they have none. */
    private @Nullable Long countOffsetMicros;

    WriteOperation(Dispatcher dispatcher, SessionState session, Mutation mutation, Callback<Version> callback) {
        this(dispatcher, session, List.of(mutation), callback);
    }

    private WriteOperation(
            Dispatcher dispatcher, SessionState session, List<Mutation> mutations, Callback<Version> callback) {
        super(dispatcher, mutations.get(0).key());
        this.session = session;
        this.mutations = mutations;
        this.callback = callback;
        byteCount = (int) Mutation.countBytes(mutations);
    }

    /** Returns an atomic batch, or throws {@link InvalidInputException} if {@code mutations} cannot form one. */
    static WriteOperation createBatch(
            Dispatcher dispatcher, SessionState session, List<Mutation> mutations, Callback<Version> callback) {
        if (mutations.isEmpty()) {
            throw Fields.createMalformed("an atomic batch needs at least 1 mutation");
        }
        Limits.checkBatchSize(mutations.size(), Mutation.countBytes(mutations));
        Limits.checkValueSize(getValueSize(mutations.get(0)));
        var sorted = new ArrayList<>(mutations);
        sorted.sort(Comparator.comparing(Mutation::key));
        for (int index = 1; index < sorted.size(); index++) {
            Key previous = sorted.get(index - 1).key();
            Key current = sorted.get(index).key();
            if (!current.isInSamePartition(previous)) {
                throw Fields.createMalformed("an atomic batch must stay in one partition, but has the keys %s and %s"
                        .formatted(previous, current));
            }
            if (current.equals(previous)) {
                throw Fields.createMalformed("the atomic batch has two writes to key " + current);
            }
        }
        return new WriteOperation(dispatcher, session, sorted, callback);
    }

    /** Returns a put outside any session, whose attempts all have the version of {@code item}. */
    static WriteOperation createImport(
            Dispatcher dispatcher, VersionedValue item, Context dependencies, Callback<Version> callback) {
        var operation =
                new WriteOperation(dispatcher, new SessionState(), new Mutation(item.key(), item.value()), callback);
        operation.items = List.of(new WriteItem(item.key(), item.version(), item.value(), item.expiry()));
        operation.context = dependencies;
        operation.isImport = true;
        return operation;
    }

    @Override
    boolean isWrite() {
        return true;
    }

    /** A mapper dates the write at a time of its own, which need not advance while the write waits. */
    @Override
    boolean hasSufficientTimeEstimate(long nowMicros) {
        LongUnaryOperator mapper = session.getVersionTimeMapper();
        return super.hasSufficientTimeEstimate(nowMicros)
                && (isImport
                        || mapper instanceof FixedWriteTime
                        || dispatcher.view.isTimeAccurate(mapper == null ? getAgeMicros(nowMicros) : 0));
    }

    @Override
    @Nullable
    String findLevel5Feature() {
        if (mutations.size() > 1) {
            return "an atomic batch";
        }
        boolean isPermanent = isImport
                ? items.get(0).expiry() == Versioned.NO_EXPIRY
                : mutations.get(0).expiration().equals(Expiration.NEVER);
        return isPermanent ? null : "expiry";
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
    boolean isHeldBack() {
        BooleanSupplier condition = session.getWriteRetryCondition();
        return condition != null && !items.isEmpty() && !condition.getAsBoolean();
    }

    /** A write that is near its deadline is sent in any case, so that only a replica refuses it. */
    @Override
    boolean tryStartPass(Shard target, long nowMicros) {
        return dispatcher.writeProbes.tryStartPass(target.id(), dispatcher.operations.getSize(), nowMicros)
                || getAgeMicros(nowMicros) > dispatcher.config.timeoutMicros() * 3 / 4;
    }

    @Override
    void recordRefusedPass(Shard target, long nowMicros) {
        if (lacksFollower && dispatcher.view.isWarmingUp(nowMicros)) {
            dispatcher.writeProbes.recordRefusal(target.id(), nowMicros);
        }
        lacksFollower = false;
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
        return Math.min(nearestMicros, farthestMicros) + estimateLocalMicros(byteCount);
    }

    /** Returns the time to transfer and log a write of {@code byteCount} bytes. */
    static long estimateLocalMicros(int byteCount) {
        return LOG_MICROS + byteCount / BYTES_PER_MICROSECOND;
    }

    /** A whole round trip also allows for a node whose time is ahead of the one that the client has sampled. */
    @Override
    void prepareAttempt(Attempt attempt) {
        NodeLink link = attempt.link;
        sentMicros = attempt.sentMicros;
        transitMicros = link.getHandshakeMicros() + link.getRoundTripMicros() + link.getDelayMicros();
    }

    @Override
    Request createRequest(long id, boolean lastResort, long nowMicros) {
        boolean isRepetition = !items.isEmpty() && (isImport || isIndeterminate());
        if (!isRepetition) {
            context = session.getContext();
            long timeMicros = session.computeVersionTime(dispatcher.view.getClusterTime(nowMicros), context);
            var version = new Version(timeMicros, dispatcher.host.getRandom().nextLong());
            if (session.getVersionTimeMapper() instanceof FixedWriteTime) {
                long versionId = FixedWriteTime.computeVersionId(createItems(version, timeMicros));
                items = createItems(new Version(timeMicros, versionId), timeMicros);
            } else {
                items = createItems(version, startTimeToLive(nowMicros));
            }
        }
        for (int index = 0; index < mutations.size(); index++) {
            Mutation mutation = mutations.get(index);
            dispatcher.recordValueSize(mutation.key().getLocator(), getValueSize(mutation));
        }
        // A repetition keeps the expiry, so its deadline only proves that the client's time was right.
        // An allowance for its transit could hide a suspension of that length, so it needs another proof.
        long allowanceMicros = isRepetition
                        && countOffsetMicros != null
                        && dispatcher.view.provesMaxOffset(countOffsetMicros, createdMicros)
                ? Math.max(transitMicros, lateAttemptMicros)
                : 0;
        long arrivalDeadlineMicros = countOffsetMicros == null ? 0 : nowMicros + countOffsetMicros + allowanceMicros;
        boolean isBackdated = !isImport && getVersion().timestamp() <= context.getMaxPosition();
        return new Request.Write(id, items, context, isBackdated, arrivalDeadlineMicros);
    }

    /**
     * Returns the cluster time from which a time to live counts. The client's upper bound is wrong after a suspension of its machine, so
     * from feature level 6 the node checks that this time has not passed.
     */
    private long startTimeToLive(long nowMicros) {
        long timeMicros = dispatcher.view.getMaxClusterTime(nowMicros);
        if (!hasTimeToLive() || !FeatureLevels.hasLevel6(dispatcher.getMap())) {
            return timeMicros;
        }
        createdMicros = nowMicros;
        marginMicros = dispatcher.arrivalMargin.getMarginMicros(nowMicros);
        countOffsetMicros = timeMicros + Math.max(transitMicros, estimateRepetitionMicros()) + marginMicros - nowMicros;
        return nowMicros + countOffsetMicros;
    }

    /** Returns the round trip to the farthest replica, which a repetition may have to reach. A node's PTTL must not include it. */
    private long estimateRepetitionMicros() {
        if (dispatcher.host.isInsideNode()) {
            return 0;
        }
        ClusterMap map = dispatcher.getMap();
        List<Integer> roundTrips = map.getSites()
                .get(Objects.requireNonNull(dispatcher.findSelector()).getPreferredSiteId())
                .roundTripMicros();
        long maxMicros = 0;
        for (Member member : Objects.requireNonNull(shard).members()) {
            Node node = map.findNode(member.nodeId());
            maxMicros = node == null ? maxMicros : Math.max(maxMicros, roundTrips.get(node.siteId()));
        }
        return maxMicros;
    }

    private boolean hasTimeToLive() {
        for (int index = 0; index < mutations.size(); index++) {
            if (mutations.get(index).expiration().isRelative()) {
                return true;
            }
        }
        return false;
    }

    private List<WriteItem> createItems(Version version, long clusterTimeMicros) {
        return mutations.size() == 1
                ? List.of(createItem(mutations.get(0), version, clusterTimeMicros))
                : mutations.stream()
                        .map(mutation -> createItem(mutation, version, clusterTimeMicros))
                        .toList();
    }

    private static WriteItem createItem(Mutation mutation, Version version, long clusterTimeMicros) {
        return new WriteItem(
                mutation.key(), version, mutation.value(), mutation.expiration().computeExpiry(clusterTimeMicros));
    }

    private Version getVersion() {
        return items.get(0).version();
    }

    @Override
    void recordAttemptFailure(ErrorCode code, boolean mayHaveRun) {
        mayBeStored |= mayHaveRun;
        lacksFollower |= code == ErrorCode.NOT_ENOUGH_REPLICAS;
        if (code == ErrorCode.DEADLINE_PASSED) {
            long nowMicros = dispatcher.host.getMonotonicMicros();
            lateAttemptMicros = Math.max(lateAttemptMicros, nowMicros - sentMicros);
            dispatcher.arrivalMargin.recordRefusal(
                    Math.max(marginMicros, nowMicros - sentMicros - transitMicros), nowMicros);
        }
        if (isConflictAtFixedTime(code)) {
            stopRetries();
        } else if (isImport && code == ErrorCode.WRITE_CONFLICT) {
            // The expiry of the item's hash is undetermined, which the origin may find after it has stored the item.
            mayBeStored = true;
            stopRetries();
        }
        CompactOperation.compactIfRefused(this, session, code);
    }

    @Override
    SessionState getSession() {
        return session;
    }

    @Override
    void completeOperation(Reply reply) {
        dispatcher.writeProbes.recordSuccess(Objects.requireNonNull(shard).id());
        session.applyReply(context, ((Reply.Done) reply).context());
        callback.handleSuccess(getVersion());
    }

    @Override
    void reportFailure(ErrorCode code, String message) {
        Version indeterminateVersion = isIndeterminate() && !items.isEmpty() ? getVersion() : null;
        if (indeterminateVersion != null) {
            session.raiseVersionFloor(indeterminateVersion.timestamp());
        }
        callback.handleFailure(new Failure(
                isConflictAtFixedTime(code) ? ErrorCode.VERSION_EXPIRED : code, message, indeterminateVersion));
    }

    /** Every attempt would have the same version. Only the caller can take a new time, as it does after {@code VERSION_EXPIRED}. */
    private boolean isConflictAtFixedTime(ErrorCode code) {
        return code == ErrorCode.WRITE_CONFLICT && session.getVersionTimeMapper() instanceof FixedWriteTime;
    }

    private boolean isIndeterminate() {
        return mayBeStored || hasAttemptInFlight();
    }

    private static int getValueSize(Mutation mutation) {
        return mutation.value() == null ? 0 : mutation.value().length;
    }
}
