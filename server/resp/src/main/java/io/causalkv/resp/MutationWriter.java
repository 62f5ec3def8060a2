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
import io.causalkv.server.security.Right;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Sends independent writes of a command in parallel, so that they lose to what its client writes after it has left.
 *
 * <p>Their versions are dated at the {@link ClientPresence contact time}. A version must also exceed its causal past.
 * If that is later, or the contact time is old, the keys are read first, and nothing is written if one has changed since
 * the contact time. For a version above the contact time, the read first waits until the frontier covers the writes with
 * lower versions, which may still be in flight. Only the first writes of a long pipeline have the time for that.
 *
 * <p>A write that may be acknowledged must also beat the imports that began before it was sent, so its version is at most
 * {@link ClientPresence#computeMinVersionTime a bounded time} before its arrival. If the contact time is earlier, the write
 * waits until the socket has been read to its end, or else checks its keys in the same way.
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

    private static final Failure EXPIRED = new Failure(
            ErrorCode.TIMEOUT,
            "not written, because the client may have left more than " + ClientPresence.MAX_AGE_NANOS / 1_000_000
                    + " ms ago: it has closed its side of the connection, or the node was paused");

    private static final Failure UNVERIFIED = new Failure(
            ErrorCode.TIMEOUT,
            "not written, because the client may have left, and unreachable replicas may have a later write of the key");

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

    /** Whether only the bound for imports lifts the version above the contact time. No replica may then be omitted. */
    private boolean requiresCompleteCheck;

    private boolean awaitsFrontier;
    private int socketPollCount;

    private MutationWriter(Execution execution, List<Mutation> mutations, Runnable continuation) {
        this.execution = execution;
        this.mutations = mutations;
        this.continuation = continuation;
        engine = execution.getEngine();
        presence = execution.getPresence();
        inputNanos = presence.getLastInputNanos();
    }

    /** Runs {@code continuation} if all writes succeed, and otherwise ends the command with an error. */
    static void applyMutations(Execution execution, List<Mutation> mutations, Runnable continuation) {
        mutations.forEach(mutation -> execution.checkRight(mutation.key(), Right.WRITE));
        new MutationWriter(execution, mutations, continuation).checkLaterWrites();
    }

    private void checkLaterWrites() {
        boolean isExpired = hasObjection();
        checkedContactNanos = presence.getContactNanos();
        long nowMicros = engine.getClusterTimeMicros();
        long contactMicros = presence.limitVersionTime(nowMicros);
        long sessionFloor = execution.getSession().getMaxTimestamp();
        long floor = Math.max(sessionFloor, presence.computeMinVersionTime(inputNanos, nowMicros));
        requiresCompleteCheck = sessionFloor < contactMicros && floor >= contactMicros;
        if (isExpired) {
            writeUnlessAbandoned();
        } else if (!presence.mayHaveLeft() || presence.canDateWrite(floor, nowMicros)) {
            sendWrites();
        } else if (floor < contactMicros) {
            checkKeys(Context.EMPTY);
        } else if (floor > sessionFloor && presence.isDecidedByReading() && socketPollCount++ < MAX_SOCKET_POLLS) {
            execution.scheduleStep(this::checkLaterWrites, POLL_MILLIS);
        } else if (!(requiresCompleteCheck || awaitsFrontier || presence.tryBeginFrontierWait())) {
            checkKeys(Context.EMPTY);
        } else {
            awaitsFrontier = true;
            long minTimestamp = floor + computeTransitMicros();
            execution.queryProtocol(
                    protocol -> Optional.ofNullable(protocol.findCoveringFrontier(Context.EMPTY, minTimestamp)),
                    frontier -> frontier.ifPresentOrElse(
                            this::checkKeys, () -> execution.scheduleStep(this::checkLaterWrites, POLL_MILLIS)));
        }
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
        if (requiresCompleteCheck
                && mutations.stream()
                        .anyMatch(mutation -> execution.countUnreachableReplicas(mutation.key(), frontier) > 1)) {
            objection = UNVERIFIED;
        }
        Context sitePast = Objects.requireNonNullElse(
                execution.getServer().getSiteSession().findPast(), Context.EMPTY);
        Context context = frontier.uniteWith(sitePast)
                .uniteWith(execution.getSession().getContext().removeDots());
        execution.runInParallel(
                mutations,
                MAX_PARALLEL_READS,
                (mutation, onDone) -> checkKey(mutation.key(), context, onDone),
                this::writeUnlessAbandoned);
    }

    /** The contact time can expire during any wait or read, so each step begins with this. */
    private boolean hasObjection() {
        if (objection == null && presence.hasExpired()) {
            objection = EXPIRED;
        }
        return objection != null;
    }

    /** A write that is unreachable or lost must not keep its key from being overwritten, so the read does without it. */
    private void checkKey(Key key, Context context, Runnable onDone) {
        if (hasObjection()) {
            onDone.run();
            return;
        }
        Callback<ReadResult> callback = execution.handleWith(
                stored -> {
                    Version version = stored.version();
                    if (version != null && presence.isLaterWrite(version, engine.getClusterTimeMicros())) {
                        objection = new Failure(
                                ErrorCode.TIMEOUT,
                                "not written, because the key has changed since the client closed its side of the"
                                        + " connection, or since the node was paused");
                    }
                    onDone.run();
                },
                failure -> {
                    if (requiresCompleteCheck
                            || (failure.code() != ErrorCode.REPLICA_BEHIND && failure.code() != ErrorCode.DATA_LOST)) {
                        objection = failure;
                    } else if (!context.equals(Context.EMPTY)) {
                        checkKey(key, Context.EMPTY, onDone);
                        return;
                    }
                    onDone.run();
                });
        engine.getUncachedValue(new SessionState(context, 0), key, callback);
    }

    private void writeUnlessAbandoned() {
        if (objection != null && presence.getContactNanos() > checkedContactNanos) {
            objection = null;
            checkLaterWrites();
        } else if (hasObjection() && presence.isUndecided()) {
            execution.scheduleStep(this::writeUnlessAbandoned, POLL_MILLIS);
        } else if (objection != null && presence.mayHaveLeft()) {
            presence.recordRefusal();
            execution.finishWithFailure(objection);
        } else {
            sendWrites();
        }
    }

    private void sendWrites() {
        SessionState session = execution.getSession();
        session.setVersionTimeLimiter(presence.createVersionTimeLimiter(inputNanos));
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
