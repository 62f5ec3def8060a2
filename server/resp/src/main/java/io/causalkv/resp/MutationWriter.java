package io.causalkv.resp;

import io.causalkv.client.engine.Callback;
import io.causalkv.client.engine.ClientEngine;
import io.causalkv.client.engine.SessionState;
import io.causalkv.client.model.Failure;
import io.causalkv.client.model.Mutation;
import io.causalkv.client.model.WriteOutcome;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.InvalidInputException;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.server.security.Right;
import java.util.List;
import java.util.Objects;

/**
 * Sends independent writes of a command in parallel, so that they lose to what its client writes after it has left.
 *
 * <p>Their versions are dated at the {@link ClientPresence contact time}. A version must also exceed its causal past.
 * If that is later, the keys are read first, and nothing is written if one has changed since the contact time.
 */
final class MutationWriter {
    private final Execution execution;
    private final ClientEngine engine;
    private final ClientPresence presence;
    private final List<Mutation> mutations;
    private final Runnable continuation;

    private MutationWriter(Execution execution, List<Mutation> mutations, Runnable continuation) {
        this.execution = execution;
        this.mutations = mutations;
        this.continuation = continuation;
        engine = execution.getEngine();
        presence = execution.getPresence();
    }

    /** Runs {@code continuation} if all writes succeed, and otherwise ends the command with an error. */
    static void applyMutations(Execution execution, List<Mutation> mutations, Runnable continuation) {
        mutations.forEach(mutation -> execution.checkRight(mutation.key(), Right.WRITE));
        new MutationWriter(execution, mutations, continuation).checkLaterWrites();
    }

    private void checkLaterWrites() {
        checkContactTime();
        if (!presence.mayHaveLeft()
                || execution.getSession().getMaxTimestamp()
                        < presence.limitVersionTime(engine.getClusterTimeMicros())) {
            sendWrites();
            return;
        }
        Context sitePast = Objects.requireNonNullElse(
                execution.getServer().getSiteSession().findPast(), Context.EMPTY);
        execution.runInParallel(
                mutations,
                (mutation, onDone) ->
                        engine.getValue(new SessionState(sitePast, 0), mutation.key(), execution.handleWith(stored -> {
                            checkContactTime();
                            Version version = stored.version();
                            if (version != null && presence.isLaterWrite(version, engine.getClusterTimeMicros())) {
                                throw new InvalidInputException(
                                        ErrorCode.TIMEOUT,
                                        "not written, because the key has changed since the client closed its side of"
                                                + " the connection");
                            }
                            onDone.run();
                        })),
                this::sendWrites);
    }

    private void checkContactTime() {
        if (presence.hasExpired()) {
            throw new InvalidInputException(
                    ErrorCode.TIMEOUT,
                    "not written, because the client may have left more than "
                            + ClientPresence.MAX_AGE_NANOS / 1_000_000
                            + " ms ago: it has closed its side of the connection, or the node was paused");
        }
    }

    private void sendWrites() {
        SessionState session = execution.getSession();
        session.setVersionTimeLimiter(presence::limitVersionTime);
        if (mutations.size() > 1) {
            engine.writeBatch(session, mutations, execution.handleWith(this::handleOutcomes));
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
