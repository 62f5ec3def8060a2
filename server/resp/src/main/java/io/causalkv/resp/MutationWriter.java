package io.causalkv.resp;

import io.causalkv.client.engine.Callback;
import io.causalkv.client.engine.ClientEngine;
import io.causalkv.client.engine.SessionState;
import io.causalkv.client.model.Failure;
import io.causalkv.client.model.Mutation;
import io.causalkv.client.model.ReadResult;
import io.causalkv.client.model.WriteOutcome;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.protocol.site.SiteSession;
import io.causalkv.server.security.Right;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Sends independent writes of a command in parallel, so that they lose to what its client writes after it has left.
 *
 * <p>Their versions are dated at the {@link ClientPresence contact time}. A version must also exceed its causal past.
 * If that is later, as in every pipeline, the keys are read first. Nothing is written if another connection has changed one
 * since the contact time. Otherwise the versions only need to exceed those that were read, and stay at the contact time.
 *
 * <p>A command that arrived after the contact time may itself be the later write of a client, and must then win. It waits
 * until the socket has been read to its end, which shows whether its client is connected. If the socket does not show that,
 * and a pause may have delayed the command, it is refused: nothing orders it with those at other paused nodes.
 *
 * <p>Some versions must be later: any other such command is {@link ClientPresence#computeMinVersionTime dated at its arrival},
 * and one that cannot be backdated exceeds the session's positions. The read then first
 * waits until the frontier covers all writes of the keys with lower versions, which may be in flight or undecided. The
 * writes that wait in the same way at this node find each other in {@link DelayedWrites}.
 *
 * <p>Before it refuses a client that may still be connected, it waits until the socket shows that.
 */
final class MutationWriter {
    /** As many as the writes of a batch, so that the check at most doubles its time. */
    private static final int MAX_PARALLEL_READS = 2048;

    private static final long POLL_MILLIS = 20;

    /** Outlasts the second after one pause. Further pauses must not hold a write until it expires. */
    private static final int MAX_SOCKET_POLLS = 60;

    /** For queueing at a write's client and at its origin. */
    private static final long TRANSIT_MARGIN_MICROS = 20_000;

    /** Lets consecutive writes of a key have ascending versions. Less than a client needs to leave and write elsewhere. */
    private static final long VERSION_RANGE_MICROS = 1000;

    /** For how long past its cap a replica that is cut off or lags may coordinate writes. */
    private static final long MAX_CAP_DELAY_MICROS = 3_000_000;

    private static final Failure EXPIRED = new Failure(
            ErrorCode.TIMEOUT,
            "not written, because the client may have left more than " + ClientPresence.MAX_AGE_NANOS / 1_000_000
                    + " ms ago: it has closed its side of the connection, or the node was paused");

    private static final Failure UNVERIFIED = new Failure(
            ErrorCode.TIMEOUT,
            "not written, because the client may have left, and unreachable replicas may have a later write of the key");

    private static final Failure KEY_CHANGED = new Failure(
            ErrorCode.TIMEOUT,
            "not written, because the key has changed since the client closed its side of the connection, or since the"
                    + " node was paused");

    private static final Failure UNORDERED = new Failure(
            ErrorCode.TIMEOUT,
            "not written, because the node was paused, and the client may have left and written the key at another node");

    /** @param frontier null if it has not reached the requested timestamp */
    private record Coverage(@Nullable Context frontier, boolean isQuorumUnreachable) {}

    private final Execution execution;
    private final ClientEngine engine;
    private final ClientPresence presence;
    private final List<Mutation> mutations;
    private final Runnable continuation;

    /** The command had been read by this time. */
    private final long inputNanos;

    /** The first reason that the reads have found not to write for a client that may have left. */
    private @Nullable Failure objection;

    /** The contact time at the start of the check. A later one makes its objection obsolete. */
    private long checkedContactNanos;

    /** Whether the reads show the versions to exceed. Otherwise those are bounded only by the session's positions. */
    private boolean backdates;

    /** The highest timestamp that the reads have returned, without those of later writes. */
    private long storedTimestamp;

    /** The reads show every later write that could lose to a timestamp up to this one. */
    private long maxCheckedTimestamp;

    /** Whether the last frontier omitted a replica that may have a later write. */
    private boolean awaitsReplica;

    private int socketPollCount;

    private MutationWriter(Execution execution, List<Mutation> mutations, Runnable continuation) {
        this.execution = execution;
        this.mutations = mutations;
        this.continuation = continuation;
        engine = execution.getEngine();
        presence = execution.getPresence();
        inputNanos = execution.getInputNanos();
        backdates = engine.allowsBackdating();
    }

    /** Runs {@code continuation} if all writes succeed, and otherwise ends the command with an error. */
    static void applyMutations(Execution execution, List<Mutation> mutations, Runnable continuation) {
        mutations.forEach(mutation -> execution.checkRight(mutation.key(), Right.WRITE));
        new MutationWriter(execution, mutations, continuation).checkLaterWrites();
    }

    private void checkLaterWrites() {
        presence.detectEndOfInput();
        boolean isExpired = hasObjection();
        checkedContactNanos = presence.getContactNanos();
        long nowMicros = engine.getClusterTimeMicros();
        long contactMicros = presence.limitVersionTime(nowMicros);
        long sessionFloor = execution.getSession().getMaxTimestamp();
        long minMicros = presence.computeMinVersionTime(inputNanos, nowMicros);
        long floor = Math.max(computeVersionFloor(), minMicros);
        if (isExpired) {
            writeUnlessAbandoned();
        } else if (inputNanos > checkedContactNanos
                && presence.isDecidedByReading()
                && socketPollCount++ < MAX_SOCKET_POLLS) {
            execution.scheduleStep(this::checkLaterWrites, POLL_MILLIS);
        } else if (!presence.mayHaveLeft()
                || presence.canDateWrite(Math.max(sessionFloor, minMicros), inputNanos, nowMicros)) {
            sendWrites(sessionFloor);
        } else if (minMicros != 0 && presence.mayBeDelayedByPause(inputNanos) && !presence.isDecidedByReading()) {
            refuseUnlessUndecided();
        } else if (minMicros == 0 && floor < contactMicros + VERSION_RANGE_MICROS) {
            maxCheckedTimestamp = contactMicros + VERSION_RANGE_MICROS;
            checkKeys(Context.EMPTY);
        } else {
            maxCheckedTimestamp = floor + VERSION_RANGE_MICROS;
            // An abandoned write from before the arrival may have a version up to the time when another paused node
            // read it.
            long readMicros = minMicros == 0 ? 0 : presence.toClusterTime(inputNanos, nowMicros);
            long minTimestamp = Math.max(maxCheckedTimestamp, readMicros) + computeTransitMicros();
            execution.queryProtocol(
                    protocol -> {
                        Context frontier = protocol.findCoveringFrontier(Context.EMPTY, minTimestamp);
                        return new Coverage(
                                frontier,
                                frontier != null && frontier.getCapCount() > 0 && protocol.isQuorumUnreachable());
                    },
                    coverage -> checkCoverage(coverage, contactMicros));
        }
    }

    /**
     * Refusals are spaced, so that two of them show that a half-closed client waits for the rest of its pipeline. Only the
     * oldest of concurrent calls is refused, because the error of another would wait in the reply queue.
     */
    private void refuseUnlessUndecided() {
        if (presence.isUndecided() || presence.awaitsProbe() || !presence.mayHaveLeft() || !execution.isNextToReply()) {
            execution.scheduleStep(this::checkLaterWrites, POLL_MILLIS);
        } else {
            presence.recordRefusal();
            execution.finishWithFailure(UNORDERED);
        }
    }

    /**
     * Returns the timestamp that the versions must exceed once the keys have been read. No read shows the session's
     * indeterminate writes, so it includes the session's past up to the command's arrival.
     */
    private long computeVersionFloor() {
        SessionState session = execution.getSession();
        if (!backdates) {
            return session.getMaxTimestamp();
        }
        long arrivalMicros = presence.computeArrivalTime(inputNanos, engine.getClusterTimeMicros());
        return Math.max(
                Math.max(storedTimestamp, session.getVersionFloor()),
                Math.min(session.getMaxTimestamp(), arrivalMicros));
    }

    private void checkCoverage(Coverage coverage, long contactMicros) {
        Context frontier = coverage.frontier();
        awaitsReplica = frontier != null
                && frontier.getCapCount() > 0
                && mutations.stream()
                        .anyMatch(mutation -> mayHideLaterWrite(
                                execution.listReplicaCaps(mutation.key(), frontier),
                                contactMicros,
                                coverage.isQuorumUnreachable()));
        if (frontier == null || awaitsReplica) {
            execution.scheduleStep(this::checkLaterWrites, POLL_MILLIS);
        } else {
            checkKeys(frontier);
        }
    }

    /** Returns whether the replicas with {@code caps} may have acknowledged a write after {@code contactMicros}. */
    static boolean mayHideLaterWrite(long[] caps, long contactMicros, boolean isQuorumUnreachable) {
        return (caps.length > 1 && isQuorumUnreachable)
                || Arrays.stream(caps).anyMatch(cap -> cap + MAX_CAP_DELAY_MICROS >= contactMicros);
    }

    /** Returns the time from the assignment of a version at any site until a replica has admitted its write. */
    private long computeTransitMicros() {
        int maxRoundTripMicros = Objects.requireNonNull(engine.getMap()).getSites().stream()
                .flatMap(site -> site.roundTripMicros().stream())
                .max(Integer::compare)
                .orElse(0);
        return maxRoundTripMicros / 2 + TRANSIT_MARGIN_MICROS;
    }

    private void checkKeys(Context frontier) {
        Context sitePast = Objects.requireNonNullElse(
                execution.getServer().getSiteSession().findPast(SiteSession.Access.WRITE), Context.EMPTY);
        Context sessionPast = execution.getSession().getContext();
        Context context = frontier.uniteWith(sitePast).uniteWith(backdates ? sessionPast : sessionPast.removeDots());
        long checkedFloor = computeVersionFloor();
        execution.runInParallel(
                mutations,
                MAX_PARALLEL_READS,
                (mutation, onDone) -> checkKey(mutation.key(), context, frontier, onDone),
                () -> {
                    long floor = backdates
                            ? Math.max(checkedFloor, storedTimestamp)
                            : execution.getSession().getMaxTimestamp();
                    detectDelayedWrite();
                    long minMicros = presence.computeMinVersionTime(inputNanos, engine.getClusterTimeMicros());
                    if (hasObjection()) {
                        writeUnlessAbandoned();
                    } else if (Math.max(floor, minMicros) >= maxCheckedTimestamp) {
                        checkLaterWrites();
                    } else {
                        if (!frontier.equals(Context.EMPTY)) {
                            recordDelayedWrites();
                        }
                        sendWrites(floor);
                    }
                });
    }

    private void detectDelayedWrite() {
        DelayedWrites delayedWrites = execution.getServer().getDelayedWrites();
        if (mutations.stream().anyMatch(mutation -> delayedWrites.hasLaterWrite(presence, mutation.key()))) {
            objection = KEY_CHANGED;
        }
    }

    /** The record outlasts every contact time that precedes it. */
    private void recordDelayedWrites() {
        RespServer server = execution.getServer();
        Runnable deletion = server.getDelayedWrites()
                .recordWrites(presence, mutations, server.getScheduler().readTime());
        server.scheduleTask(deletion, ClientPresence.MAX_AGE_NANOS / 1_000_000);
    }

    /** The contact time can expire during any wait or read, so each step begins with this. */
    private boolean hasObjection() {
        if (objection == null && presence.hasExpired()) {
            objection = awaitsReplica ? UNVERIFIED : EXPIRED;
        }
        return objection != null;
    }

    /** A write that is unreachable or lost must not keep its key from being overwritten, so the read does without it. */
    private void checkKey(Key key, Context context, Context frontier, Runnable onDone) {
        if (hasObjection()) {
            onDone.run();
            return;
        }
        Callback<ReadResult> callback = execution.handleWith(
                stored -> {
                    Version version = stored.version();
                    if (version != null && presence.isLaterWrite(version, engine.getClusterTimeMicros())) {
                        objection = KEY_CHANGED;
                    } else if (version != null) {
                        storedTimestamp = Math.max(storedTimestamp, version.timestamp());
                    }
                    onDone.run();
                },
                failure -> {
                    backdates = false;
                    if (!canOmitWrite(key, frontier, failure.code())) {
                        objection = failure;
                    } else if (!context.equals(Context.EMPTY)) {
                        checkKey(key, Context.EMPTY, frontier, onDone);
                        return;
                    }
                    onDone.run();
                });
        engine.getUncachedValue(new SessionState(context, 0), key, callback);
    }

    /** Returns whether the write for which a read was refused with {@code code} cannot be a later one that would lose. */
    private boolean canOmitWrite(Key key, Context frontier, ErrorCode code) {
        return code == ErrorCode.DATA_LOST
                || (code == ErrorCode.REPLICA_BEHIND
                        && (frontier.equals(Context.EMPTY) || execution.listReplicaCaps(key, frontier).length > 1));
    }

    /** Handles an objection, which applies only to a client that may have left. */
    private void writeUnlessAbandoned() {
        if (presence.getContactNanos() > checkedContactNanos) {
            objection = null;
            checkLaterWrites();
        } else if (presence.isUndecided()) {
            execution.scheduleStep(this::writeUnlessAbandoned, POLL_MILLIS);
        } else if (presence.mayHaveLeft()) {
            presence.recordRefusal();
            execution.finishWithFailure(Objects.requireNonNull(objection));
        } else {
            sendWrites(execution.getSession().getMaxTimestamp());
        }
    }

    /** The versions exceed {@code floor}. A later compaction of the session does not raise them. */
    private void sendWrites(long floor) {
        SessionState session = execution.getSession();
        LongUnaryOperator limiter = presence.createVersionTimeLimiter(inputNanos);
        session.setVersionTimeMapper(nowMicros -> Math.max(floor + 1, limiter.applyAsLong(nowMicros)));
        if (mutations.size() > 1) {
            engine.writeBatchWithoutDeadline(session, mutations, execution.handleWith(this::handleOutcomes));
            return;
        }
        Mutation mutation = mutations.getFirst();
        Callback<Version> callback = execution.handleWith(
                version -> handleOutcomes(List.of(new WriteOutcome(mutation.key(), version, null))),
                failure -> handleOutcomes(List.of(new WriteOutcome(mutation.key(), null, failure))));
        if (mutation.value() == null) {
            engine.deleteValue(session, mutation.key(), callback);
        } else {
            engine.putValue(session, mutation.key(), mutation.value(), callback);
        }
    }

    private void handleOutcomes(List<WriteOutcome> outcomes) {
        // Either the contact time will not precede these versions, or they are recorded as the connection's own.
        presence.detectEndOfInput();
        Failure firstFailure = null;
        int failedCount = 0;
        for (WriteOutcome outcome : outcomes) {
            Failure failure = outcome.failure();
            if (failure != null && failedCount++ == 0) {
                firstFailure = failure;
            }
            Version possibleVersion = failure == null ? outcome.version() : failure.indeterminateVersion();
            if (possibleVersion != null) {
                execution.recordPossibleWrite();
                presence.recordOwnWrite(possibleVersion);
            }
        }
        if (firstFailure == null) {
            continuation.run();
        } else {
            String prefix = outcomes.size() == 1
                    ? ""
                    : failedCount + " of " + outcomes.size() + " writes failed, the first with: ";
            execution.finishWithFailure(new Failure(firstFailure.code(), prefix + firstFailure.message()));
        }
    }
}
