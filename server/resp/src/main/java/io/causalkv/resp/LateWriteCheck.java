package io.causalkv.resp;

import io.causalkv.client.engine.SessionState;
import io.causalkv.client.model.Failure;
import io.causalkv.client.model.Mutation;
import io.causalkv.client.model.ReadResult;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.PartitionHeader;
import io.causalkv.core.Version;
import io.causalkv.core.transaction.Condition;
import io.causalkv.core.transaction.Step;
import io.causalkv.core.transaction.Transaction;
import io.causalkv.core.transaction.TransactionOutcome;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Checks that no transaction has written the keys of a plain write since its client may have given up. Backdating does not make
 * the write lose to such a result, which keeps the timestamp of its base. The check is a linearizable read, because the node's own
 * replica lacks the results from a pause or a partition.
 *
 * <p>The count of a repetition stays {@link CallTime#isCountTrusted trusted} only if the check proves that no key has the version of the first attempt, or a later one.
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
            distrustCount();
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
        boolean isRepeated = callTime != null && callTime.isRepeated();
        long maxBaseTimestamp = callTime != null && isRepeated ? callTime.timeMicros() - 1 : Long.MAX_VALUE;
        long maxRevision = callTime == null
                ? presence.computeMaxRevision()
                : Math.max(callTime.timeMicros(), execution.getInitialTimestamp());
        // The conditions also cover the reserved rows of a field's hash, so only a read can show the version of the key
        // itself.
        List<Condition> conditions = List.of(
                new Condition.NotWrittenAfter(key, Long.MAX_VALUE, maxRevision),
                new Condition.NotWrittenAfter(key, maxBaseTimestamp, Long.MAX_VALUE));
        // A partition tombstone also deletes fields that it does not name, so the conditions must cover the whole hash.
        List<Step> steps = PartitionHeader.isTombstoneKey(key) ? List.of(new Step.DigestPartition(key)) : List.of();
        var reader = new SessionState();
        Consumer<TransactionOutcome> onOutcome = outcome -> {
            if (!outcome.isApplied()) {
                distrustCount();
            }
            if (outcome.falseConditionIndex() != 0) {
                onDone.run();
            } else if (isRepeated) {
                checkVersion(
                        reader,
                        key,
                        version -> version != null && version.timestamp() > maxBaseTimestamp,
                        false,
                        onDone);
            } else {
                hasPassed = false;
                onDone.run();
            }
        };
        Consumer<Failure> onFailure = failure -> {
            distrustCount();
            if (allowsPlainRead(failure)) {
                Predicate<@Nullable Version> isSafe = version ->
                        version == null || version.timestamp() > maxBaseTimestamp || version.revision() <= maxRevision;
                checkVersion(new SessionState(), key, isSafe, true, onDone);
            } else {
                hasPassed = false;
                onDone.run();
            }
        };
        execution
                .getEngine()
                .runTransaction(reader, new Transaction(conditions, steps), execution.handleWith(onOutcome, onFailure));
    }

    private void checkVersion(
            SessionState reader, Key key, Predicate<@Nullable Version> isSafe, boolean passesUnread, Runnable onDone) {
        Consumer<ReadResult> onRow = row -> {
            hasPassed &= isSafe.test(row.version());
            onDone.run();
        };
        execution.getEngine().getUncachedValue(reader, key, execution.handleWith(onRow, _ -> {
            hasPassed &= passesUnread;
            onDone.run();
        }));
    }

    private void distrustCount() {
        CallTime callTime = execution.findCallTime();
        if (callTime != null) {
            callTime.setCountTrusted(false);
        }
    }

    /** A key stays writable without a quorum for transactions, unless its client has closed and accepted no reply since. */
    private boolean allowsPlainRead(Failure failure) {
        return failure.code() == ErrorCode.NOT_ENOUGH_REPLICAS
                && (execution.findCallTime() != null || presence.mayAwaitReply());
    }
}
