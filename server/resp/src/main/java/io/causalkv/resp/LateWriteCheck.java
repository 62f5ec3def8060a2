package io.causalkv.resp;

import io.causalkv.client.engine.SessionState;
import io.causalkv.client.model.Failure;
import io.causalkv.client.model.Mutation;
import io.causalkv.client.model.ReadResult;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.transaction.Condition;
import io.causalkv.core.transaction.Transaction;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Checks that no transaction has written the keys of a plain write since its client may have given up. Backdating does not make
 * the write lose to such a result, which keeps the timestamp of its base. The check is a linearizable read, because the node's own
 * replica lacks the results from a pause or a partition.
 */
final class LateWriteCheck {
    private static final int MAX_PARALLEL_READS = 256;

    /** For how long a passed check admits the engine's retries. A failed check is repeated at this interval. */
    private static final long VALIDITY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final Execution execution;
    private final ClientPresence presence;
    private final List<Mutation> mutations;

    private boolean isRunning;
    private boolean hasPassed;
    private long endNanos = Long.MIN_VALUE / 2;

    LateWriteCheck(Execution execution, List<Mutation> mutations) {
        this.execution = execution;
        this.mutations = mutations;
        presence = execution.getPresence();
    }

    /** Passes to {@code onEnd} whether the write may start. */
    void checkKeys(Consumer<Boolean> onEnd) {
        if (!execution.hasLevel5()) {
            onEnd.accept(true);
            return;
        }
        isRunning = true;
        hasPassed = true;
        execution.runInParallel(
                mutations, MAX_PARALLEL_READS, (mutation, onDone) -> checkKey(mutation.key(), onDone), () -> {
                    isRunning = false;
                    endNanos = presence.readTimeNanos();
                    onEnd.accept(hasPassed);
                });
    }

    /** Returns whether the engine may send another attempt now. If not, it starts a check that may admit a later one. */
    boolean admitRetry() {
        if (presence.checkConnected() || !presence.isSilent() || !execution.hasLevel5()) {
            return true;
        }
        if (!isRunning && presence.readTimeNanos() - endNanos > VALIDITY_NANOS) {
            isRunning = true;
            execution.submitStep(() -> checkKeys(_ -> {}));
        }
        return !isRunning && hasPassed;
    }

    private void checkKey(Key key, Runnable onDone) {
        if (!hasPassed) {
            onDone.run();
            return;
        }
        CallTime callTime = execution.findCallTime();
        // A repetition cannot replace a result whose base is its first attempt, or any later write.
        long maxBaseTimestamp = callTime != null && callTime.isRepeated() ? callTime.timeMicros() - 1 : Long.MAX_VALUE;
        long maxRevision = callTime == null
                ? presence.computeMaxRevision(execution.getEngine().getClusterTimeMicros())
                : Math.max(callTime.timeMicros(), execution.getInitialTimestamp());
        List<Condition> conditions = List.of(
                new Condition.NotWrittenAfter(key, maxBaseTimestamp, Long.MAX_VALUE),
                new Condition.NotWrittenAfter(key, Long.MAX_VALUE, maxRevision));
        execution
                .getEngine()
                .runTransaction(
                        new SessionState(),
                        new Transaction(conditions, List.of()),
                        execution.handleWith(
                                outcome -> {
                                    hasPassed &= outcome.falseConditionIndex() != conditions.size() - 1;
                                    onDone.run();
                                },
                                failure -> {
                                    if (allowsPlainRead(failure)) {
                                        checkVisibleVersion(key, maxBaseTimestamp, maxRevision, onDone);
                                    } else {
                                        hasPassed = false;
                                        onDone.run();
                                    }
                                }));
    }

    private void checkVisibleVersion(Key key, long maxBaseTimestamp, long maxRevision, Runnable onDone) {
        Consumer<ReadResult> onRow = row -> {
            Version version = row.version();
            hasPassed &= version == null || version.timestamp() > maxBaseTimestamp || version.revision() <= maxRevision;
            onDone.run();
        };
        execution.getEngine().getUncachedValue(new SessionState(), key, execution.handleWith(onRow, _ -> onDone.run()));
    }

    /** A key stays writable without a quorum for transactions, unless its client has closed and accepted no reply since. */
    private boolean allowsPlainRead(Failure failure) {
        return failure.code() == ErrorCode.NOT_ENOUGH_REPLICAS
                && (execution.findCallTime() != null || presence.mayAwaitReply());
    }
}
