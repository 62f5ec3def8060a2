package io.causalkv.resp;

import io.causalkv.client.model.Mutation;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.InvalidInputException;
import io.causalkv.core.Key;
import io.causalkv.core.Limits;
import io.causalkv.core.PartitionHeader;
import io.causalkv.core.transaction.Condition;
import io.causalkv.core.wire.Fields;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The commands between MULTI and EXEC, which must have one key. If all are plain writes and nothing is watched, EXEC runs
 * each of them against a buffer of mutations, and writes that buffer as one atomic batch. Otherwise it runs their {@link Plan
 * plans} as one transaction. An invalid argument discards all of them.
 */
final class MultiBlock {
    private static final Set<String> PLAIN_NAMES =
            Set.of("SETEX", "PSETEX", "MSET", "HSET", "HMSET", "HDEL", "DEL", "UNLINK");
    private static final Set<String> CONTROL_NAMES = Set.of("MULTI", "EXEC", "DISCARD", "WATCH", "RESET", "QUIT");
    private static final RespValue QUEUED = new RespValue.Status("QUEUED");

    private final List<Call> calls = new ArrayList<>();
    private final List<RespValue> replies = new ArrayList<>();
    private final Map<Key, Mutation> mutationsByKey = new LinkedHashMap<>();

    /** The fields that a DEL has found. Its partition tombstone deletes them, so they join the batch only if it has room. */
    private List<Key> maskedFieldKeys = List.of();

    private boolean hasPartitionTombstone;
    private byte @Nullable [] redisKey;
    private @Nullable Watch watch;
    private long memoryBytes;
    private boolean aborted;

    /** Returns whether {@code call} runs at once, also after MULTI. */
    static boolean isControlCall(Call call) {
        return CONTROL_NAMES.contains(call.name());
    }

    /** Implements MULTI, given the open transaction if there is one. */
    static MultiBlock beginBlock(@Nullable MultiBlock current) {
        if (current != null) {
            throw Fields.createMalformed("MULTI calls can not be nested");
        }
        return new MultiBlock();
    }

    /** Returns {@code current}, which the command {@code name} ends. */
    static MultiBlock requireOpen(@Nullable MultiBlock current, String name) {
        if (current == null) {
            throw Fields.createMalformed(name + " without MULTI");
        }
        return current;
    }

    long getMemoryBytes() {
        return memoryBytes;
    }

    /** Returns the reply to {@code call}. If it throws instead, the caller must {@link #abortBlock abort}. */
    RespValue queueCall(Call call) {
        if (call.command() instanceof Command.Refused refused) {
            abortBlock();
            return refused.error();
        }
        if (getEntry(call).planFactory() == null) {
            throw Fields.createMalformed(call.name().replace('|', ' ')
                    + " is not supported after MULTI; use a pipeline without a transaction");
        }
        checkKeys(call);
        if (!aborted) {
            calls.add(call);
            memoryBytes += CommandRunner.estimateMemory(call);
        }
        if (memoryBytes > Limits.MAX_FRAME_BYTES) {
            throw new InvalidInputException(
                    ErrorCode.BATCH_TOO_LARGE,
                    "the queued commands exceed " + Limits.MAX_FRAME_BYTES + " bytes of memory");
        }
        return QUEUED;
    }

    /** Makes EXEC fail. */
    void abortBlock() {
        aborted = true;
        calls.clear();
        redisKey = null;
        memoryBytes = 0;
    }

    void setWatch(@Nullable Watch watch) {
        this.watch = watch;
    }

    /** Implements EXEC. */
    void runCommands(Execution execution) {
        if (aborted) {
            execution.finishWith(RespValue.ofError("EXECABORT Transaction discarded because of previous errors."));
        } else if (calls.stream().noneMatch(call -> call.name().equals("HDEL"))) {
            startCommands(execution, execution::finishWith);
        } else {
            var reply = new AtomicReference<RespValue>();
            ExpiryCommands.deleteFields(
                    execution,
                    RedisKeys.toStringKey(Objects.requireNonNull(redisKey)),
                    onDone -> startCommands(execution, value -> {
                        reply.set(value);
                        onDone.run();
                    }),
                    () -> execution.finishWith(Objects.requireNonNull(reply.get())));
        }
    }

    private void startCommands(Execution execution, Consumer<RespValue> onReply) {
        Execution planning =
                execution.createPart(this, error -> discardCommands(execution, (RespValue.ErrorReply) error));
        planning.runStep(() -> {
            List<Condition> conditions = watch == null
                    ? List.of()
                    : watch.listConditions(redisKey == null ? null : RedisKeys.toStringKey(redisKey));
            if (conditions == null) {
                onReply.accept(RespValue.Aggregate.NULL_ARRAY);
            } else if (conditions.isEmpty() && calls.stream().allMatch(call -> isPlainWrite(execution, call))) {
                RefillCheck.checkCalls(planning, calls, needsTransaction -> {
                    if (needsTransaction) {
                        runTransaction(execution, planning, conditions, onReply);
                    } else {
                        runPlainWrites(execution, onReply);
                    }
                });
            } else {
                runTransaction(execution, planning, conditions, onReply);
            }
        });
    }

    private void runTransaction(
            Execution execution, Execution planning, List<Condition> conditions, Consumer<RespValue> onReply) {
        planning.queryTime(true, time -> createPlan(time).runPlan(execution, conditions, onReply));
    }

    private void runPlainWrites(Execution execution, Consumer<RespValue> onReply) {
        if (calls.isEmpty()) {
            onReply.accept(RespValue.ofArray(List.of()));
        } else if (replies.size() == calls.size()) {
            MutationWriter.applyAtomically(
                    execution, listMutations(), () -> onReply.accept(RespValue.ofArray(replies)));
        } else {
            Call call = calls.get(replies.size());
            Execution part = execution.createPart(this, reply -> {
                if (reply instanceof RespValue.ErrorReply error) {
                    discardCommands(execution, error);
                } else {
                    replies.add(reply);
                    execution.submitStep(() -> runPlainWrites(execution, onReply));
                }
            });
            part.runStep(() -> ((Command.InSession) call.command()).startCommand(part, call.arguments()));
        }
    }

    private List<Mutation> listMutations() {
        var mutations = new ArrayList<>(mutationsByKey.values());
        long byteCount = Mutation.countBytes(mutations);
        for (Key key : maskedFieldKeys) {
            byteCount += Limits.computeBatchItemBytes(key, null);
            if (!mutationsByKey.containsKey(key) && Limits.fitsBatch(mutations.size() + 1, byteCount)) {
                mutations.add(new Mutation(key, null));
            }
        }
        return mutations;
    }

    /** Adds the writes of one command, which replace earlier ones to the same items. */
    void addMutations(List<Mutation> mutations) {
        mutations.forEach(mutation -> mutationsByKey.put(mutation.key(), mutation));
        if (mutationsByKey.size() > Limits.MAX_BATCH_ITEMS) {
            throw new InvalidInputException(
                    ErrorCode.BATCH_TOO_LARGE, "the transaction writes more than " + Limits.MAX_BATCH_ITEMS + " items");
        }
    }

    /** Returns the last write to {@code key} of the earlier commands, or null. */
    @Nullable
    Mutation findMutation(Key key) {
        return mutationsByKey.getOrDefault(key, hasPartitionTombstone ? new Mutation(key, null) : null);
    }

    /** Returns whether the key exists after the earlier commands, if it had the items {@code storedKeys} before them. */
    boolean hasItem(List<Key> storedKeys) {
        return mutationsByKey.values().stream().anyMatch(mutation -> mutation.value() != null)
                || storedKeys.stream().anyMatch(key -> findMutation(key) == null);
    }

    /** Replaces the writes of the earlier commands by a partition tombstone. The later ones share its version, and so survive it. */
    void deletePartition(Key stringKey, List<Key> storedFieldKeys) {
        mutationsByKey.clear();
        addMutations(List.of(
                new Mutation(stringKey, null), new Mutation(PartitionHeader.createTombstoneKey(stringKey), null)));
        maskedFieldKeys = storedFieldKeys;
        hasPartitionTombstone = true;
    }

    /** Applies a {@link KeyDeletion} to the writes of the earlier commands, which its scan cannot see. */
    void deleteBufferedItems() {
        mutationsByKey.replaceAll((key, _) -> new Mutation(key, null));
    }

    private static void discardCommands(Execution execution, RespValue.ErrorReply error) {
        execution.finishWith(
                new RespValue.ErrorReply("EXECABORT Transaction discarded because of: " + error.text(), error.code()));
    }

    private Plan createPlan(ClusterTime time) {
        return Plan.concatenatePlans(calls.stream()
                .map(call ->
                        Objects.requireNonNull(getEntry(call).planFactory()).createPlan(call.arguments(), time))
                .toList());
    }

    private static boolean isPlainWrite(Execution execution, Call call) {
        return PLAIN_NAMES.contains(call.name())
                || (call.name().equals("SET")
                        && WriteCommands.isPlainSet(execution, SetOptions.parseSet(call.arguments())));
    }

    private static CommandTable.Entry getEntry(Call call) {
        return Objects.requireNonNull(CommandTable.findEntry(call.name()));
    }

    private void checkKeys(Call call) {
        CommandTable.Keys keys = getEntry(call).keys();
        if (keys == CommandTable.Keys.NONE) {
            return;
        }
        byte[] expectedKey = redisKey == null ? call.arguments().get(1) : redisKey;
        redisKey = aborted ? null : expectedKey;
        for (byte[] key : keys.selectKeys(call.arguments())) {
            if (!Arrays.equals(key, expectedKey)) {
                throw Fields.createMalformed("a transaction can use only one key, but has "
                        + RespErrors.quoteArgument(expectedKey) + " and " + RespErrors.quoteArgument(key)
                        + "; use the fields of one hash, or a pipeline without a transaction");
            }
        }
    }
}
