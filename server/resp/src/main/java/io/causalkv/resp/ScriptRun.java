package io.causalkv.resp;

import io.causalkv.client.model.Failure;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.InvalidInputException;
import io.causalkv.core.Key;
import io.causalkv.core.Versioned;
import io.causalkv.core.map.FeatureLevels;
import io.causalkv.core.transaction.Condition;
import io.causalkv.core.transaction.Step;
import io.causalkv.core.transaction.StepResult;
import io.causalkv.core.transaction.Transaction;
import io.causalkv.core.wire.Fields;
import io.causalkv.server.security.Right;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One EVAL or EVALSHA. A transaction reads the key's partition, the script runs on that copy, and a second transaction repeats its
 * writes if the partition is unchanged. Otherwise all three are repeated.
 */
final class ScriptRun {
    private static final long TIMEOUT_MILLIS = 5000;
    private static final int ITEM_OVERHEAD_BYTES = 160;
    private static final long MAX_BACKOFF_MILLIS = 200;
    private static final Failure LATE_IN_QUEUE = new Failure(
            ErrorCode.VERSION_EXPIRED,
            "not written, because the script has waited behind writes of its key since the time of SESSION RUN AT");

    private final Execution execution;
    private final Scripts scripts;
    private final byte[] source;
    private final List<byte[]> keys;
    private final List<byte[]> arguments;
    private @Nullable Key queueKey;
    private long backoffMillis = 5;

    /** A transaction has a timeout of its own, whose error names the cause and whether it may have written. */
    private boolean isInTransaction;

    private volatile boolean hasTimedOut;

    private ScriptRun(Execution execution, byte[] source, List<byte[]> keys, List<byte[]> arguments) {
        this.execution = execution;
        scripts = execution.getServer().getScripts();
        this.source = source;
        this.keys = keys;
        this.arguments = arguments;
        Future<?> timer =
                execution.getServer().scheduleTimer(() -> execution.runStep(this::handleTimeout), TIMEOUT_MILLIS);
        execution.setEndListener(() -> {
            timer.cancel(false);
            leaveQueue();
        });
        // That wait may be for an earlier command of the connection, which may wait for the key.
        execution.setContactWaitListener(this::leaveQueue);
    }

    static void runEval(Execution execution, List<byte[]> arguments) {
        execution.getPrincipal().checkAnyRight();
        execution.getServer().getScripts().cacheSource(arguments.get(1));
        startScript(execution, arguments.get(1), arguments);
    }

    static void runEvalsha(Execution execution, List<byte[]> arguments) {
        execution.getPrincipal().checkAnyRight();
        byte[] source = execution.getServer().getScripts().findSource(arguments.get(1));
        if (source == null) {
            execution.finishWith(RespValue.ofError("NOSCRIPT No matching script. Please use EVAL."));
        } else {
            startScript(execution, source, arguments);
        }
    }

    /** Runs SCRIPT LOAD. */
    static void runLoad(Execution execution, List<byte[]> arguments) {
        execution.getPrincipal().checkAnyRight();
        String digest = execution.getServer().getScripts().cacheSource(arguments.get(2));
        var run = new ScriptRun(execution, arguments.get(2), List.of(), List.of());
        run.scripts.runScript(
                execution,
                () -> run.hasTimedOut,
                process -> process.runScript(run.source, null, List.of(), _ -> RespValue.Status.OK),
                reply ->
                        execution.finishWith(reply instanceof RespValue.ErrorReply ? reply : RespValue.ofText(digest)));
    }

    /** Runs SCRIPT EXISTS. */
    static RespValue runExists(ClientState client, List<byte[]> arguments) {
        return RespValue.ofArray(arguments.stream()
                .skip(2)
                .<RespValue>map(digest ->
                        new RespValue.Numeric(client.getServer().getScripts().findSource(digest) == null ? 0 : 1))
                .toList());
    }

    private static void startScript(Execution execution, byte[] source, List<byte[]> arguments) {
        long keyCount = Arguments.parseInteger(arguments.get(2));
        if (keyCount < 0 || keyCount > arguments.size() - 3) {
            throw Fields.createMalformed(
                    keyCount < 0
                            ? "Number of keys can't be negative"
                            : "Number of keys can't be greater than number of args");
        }
        List<byte[]> keys = arguments.subList(3, 3 + (int) keyCount);
        List<byte[]> values = arguments.subList(3 + keys.size(), arguments.size());
        if (keys.isEmpty()) {
            new ScriptRun(execution, source, keys, values).evaluateScript(List.of());
            return;
        }
        if (!keys.stream().allMatch(key -> Arrays.equals(key, keys.getFirst()))) {
            throw Fields.createMalformed("a script can use only one key; use the fields of one hash");
        }
        Key key = RedisKeys.toStringKey(keys.getFirst());
        execution.checkRight(key, Right.READ);
        new ScriptRun(execution, source, keys, values).joinQueue(key);
    }

    void startAttempt() {
        execution.runStep(this::readPartition);
    }

    private void joinQueue(Key key) {
        queueKey = key;
        scripts.addRun(key, this);
    }

    private void leaveQueue() {
        if (queueKey != null) {
            scripts.removeRun(queueKey, this);
        }
    }

    private void readPartition() {
        isInTransaction = true;
        execution.releaseAllMemory();
        TransactionSender.sendTransaction(
                execution,
                ScriptPartition.createRead(RedisKeys.toStringKey(keys.getFirst())),
                outcome -> {
                    finishTransaction();
                    execution.reserveMemory(outcome.results().get(1).items().stream()
                            .mapToLong(
                                    item -> ITEM_OVERHEAD_BYTES + item.key().getEncoded().length + item.getByteCount())
                            .sum());
                    evaluateScript(outcome.results());
                },
                execution::finishWithFailure);
    }

    private void evaluateScript(List<StepResult> snapshot) {
        execution.queryTime(true, time -> {
            var partition = new ScriptPartition(keys.isEmpty() ? null : keys.getFirst(), snapshot, time);
            Function<LuaProcess, RespValue> script =
                    process -> process.runScript(source, keys, arguments, partition::runCommand);
            scripts.runScript(execution, () -> hasTimedOut, script, reply -> {
                execution.reserveMemory(reply.getByteCount());
                if (partition.getWriteSteps().isEmpty()) {
                    execution.finishWith(reply);
                } else {
                    commitWrites(partition, snapshot.getFirst().number(), reply);
                }
            });
        });
    }

    /** As in Redis, the writes before an error of the script stay. */
    private void commitWrites(ScriptPartition partition, long digest, RespValue reply) {
        isInTransaction = true;
        List<Step> steps = partition.getWriteSteps();
        Key key = steps.getFirst().key();
        var conditions = new ArrayList<Condition>(List.of(new Condition.PartitionUnchanged(key, digest)));
        long expiry = partition.findFirstPendingExpiry();
        if (expiry != Versioned.NO_EXPIRY
                && FeatureLevels.hasLevel6(execution.getServer().getMap())) {
            conditions.add(new Condition.TimeBefore(key, expiry));
        }
        var transaction = new Transaction(conditions, steps);
        TransactionSender.sendTransaction(
                execution,
                transaction,
                outcome -> {
                    if (outcome.isApplied()) {
                        if (TransactionSender.overwritesItems(transaction)) {
                            refuseLateRuns();
                        }
                        execution.finishWith(reply);
                    } else {
                        finishTransaction();
                        execution.scheduleStep(
                                () -> joinQueue(Objects.requireNonNull(queueKey)),
                                ThreadLocalRandom.current().nextLong(backoffMillis));
                        backoffMillis = Math.min(2 * backoffMillis, MAX_BACKOFF_MILLIS);
                    }
                },
                failure -> {
                    if (failure.equals(CallTime.KEY_CHANGED)) {
                        refuseLateRuns();
                    }
                    execution.finishWithFailure(failure);
                });
    }

    /**
     * The key has just been written, so the waiting calls of this script whose {@link CallTime#createWriteBound bound} has passed could
     * not commit. Their clients take new times at once, instead of after a turn that would make the calls behind them late too.
     */
    private void refuseLateRuns() {
        long nowMicros = execution.getEngine().getClusterTimeMicros();
        for (ScriptRun run : scripts.listWaitingRuns(Objects.requireNonNull(queueKey))) {
            CallTime callTime = run.execution.findCallTime();
            if (callTime != null && callTime.hasWriteBoundPassed(nowMicros) && Arrays.equals(run.source, source)) {
                run.execution.runStep(() -> run.execution.finishWithFailure(LATE_IN_QUEUE));
            }
        }
    }

    private void finishTransaction() {
        isInTransaction = false;
        checkTimeout();
    }

    private void handleTimeout() {
        hasTimedOut = true;
        checkTimeout();
    }

    private void checkTimeout() {
        if (hasTimedOut && !isInTransaction) {
            throw new InvalidInputException(
                    ErrorCode.SNAPSHOT_CONTENDED,
                    "the script has written nothing, because for 5 s other scripts or writes of its key held it up, or an expiry"
                            + " that it sets passed before its commit");
        }
    }
}
