package io.causalkv.resp;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.InvalidInputException;
import io.causalkv.core.Key;
import io.causalkv.core.WriteItem;
import io.causalkv.core.transaction.Condition;
import io.causalkv.core.transaction.Step;
import io.causalkv.core.transaction.StepResult;
import io.causalkv.core.transaction.Transaction;
import io.causalkv.core.wire.Fields;
import io.causalkv.server.security.Right;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;

/**
 * One EVAL or EVALSHA. A transaction reads the key's partition, the script runs on that copy, and a second transaction repeats its
 * writes if the partition is unchanged. Otherwise all three are repeated.
 */
final class ScriptRun {
    private static final long TIMEOUT_NANOS = 5_000_000_000L;
    private static final long MAX_BACKOFF_MILLIS = 200;

    private final Execution execution;
    private final Scripts scripts;
    private final byte[] source;
    private final List<byte[]> keys;
    private final List<byte[]> arguments;
    private final long deadlineNanos;
    private long backoffMillis = 5;

    private ScriptRun(
            Execution execution, byte[] source, List<byte[]> keys, List<byte[]> arguments, long deadlineNanos) {
        this.execution = execution;
        scripts = execution.getServer().getScripts();
        this.source = source;
        this.keys = keys;
        this.arguments = arguments;
        this.deadlineNanos = deadlineNanos;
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
        Scripts scripts = execution.getServer().getScripts();
        String digest = scripts.cacheSource(arguments.get(2));
        scripts.runScript(
                execution,
                () -> LuaScript.runScript(arguments.get(2), null, List.of(), _ -> RespValue.Status.OK),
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
        long deadlineNanos = System.nanoTime() + TIMEOUT_NANOS;
        if (keys.isEmpty()) {
            new ScriptRun(execution, source, keys, values, deadlineNanos).evaluateScript(List.of());
            return;
        }
        if (!keys.stream().allMatch(key -> Arrays.equals(key, keys.getFirst()))) {
            throw Fields.createMalformed("a script can use only one key; use the fields of one hash");
        }
        Key key = RedisKeys.toStringKey(keys.getFirst());
        execution.checkRight(key, Right.READ);
        Scripts scripts = execution.getServer().getScripts();
        execution.setEndListener(() -> scripts.releaseKey(key));
        var run = new ScriptRun(execution, source, keys, values, deadlineNanos);
        scripts.acquireKey(key, () -> execution.runStep(run::readPartition));
    }

    private void readPartition() {
        checkDeadline();
        execution.releaseAllMemory();
        TransactionSender.sendTransaction(
                execution,
                ScriptPartition.createRead(RedisKeys.toStringKey(keys.getFirst())),
                outcome -> {
                    execution.reserveMemory(outcome.results().get(1).items().stream()
                            .mapToLong(WriteItem::getByteCount)
                            .sum());
                    evaluateScript(outcome.results());
                },
                execution::finishWithFailure);
    }

    private void evaluateScript(List<StepResult> snapshot) {
        execution.queryTime(true, time -> {
            var partition = new ScriptPartition(keys.isEmpty() ? null : keys.getFirst(), snapshot, time);
            Supplier<RespValue> script = () -> {
                checkDeadline();
                return LuaScript.runScript(source, keys, arguments, partition::runCommand);
            };
            scripts.runScript(execution, script, reply -> {
                execution.reserveMemory(reply.getByteCount());
                if (partition.getWriteSteps().isEmpty()) {
                    execution.finishWith(reply);
                } else {
                    commitWrites(partition.getWriteSteps(), snapshot.getFirst().number(), reply);
                }
            });
        });
    }

    /** As in Redis, the writes before an error of the script stay. */
    private void commitWrites(List<Step> steps, long digest, RespValue reply) {
        var unchanged = new Condition.PartitionUnchanged(steps.getFirst().key(), digest);
        TransactionSender.sendTransaction(
                execution,
                new Transaction(List.of(unchanged), steps),
                outcome -> {
                    if (outcome.isApplied()) {
                        execution.finishWith(reply);
                    } else {
                        execution.scheduleStep(
                                this::readPartition, ThreadLocalRandom.current().nextLong(backoffMillis));
                        backoffMillis = Math.min(2 * backoffMillis, MAX_BACKOFF_MILLIS);
                    }
                },
                execution::finishWithFailure);
    }

    private void checkDeadline() {
        if (System.nanoTime() - deadlineNanos > 0) {
            throw new InvalidInputException(
                    ErrorCode.SNAPSHOT_CONTENDED,
                    "the script has written nothing, because other scripts or writes of its key held it up for 5 s");
        }
    }
}
