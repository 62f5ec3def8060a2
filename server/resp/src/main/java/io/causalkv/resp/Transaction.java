package io.causalkv.resp;

import io.causalkv.client.model.Mutation;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.InvalidInputException;
import io.causalkv.core.Key;
import io.causalkv.core.Limits;
import io.causalkv.core.wire.Fields;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The commands between MULTI and EXEC, which must be plain writes to one key. EXEC runs each of them against a buffer of
 * mutations, and writes that buffer as one atomic batch. Any error discards all of them.
 */
final class Transaction {
    private static final Set<String> QUEUED_NAMES =
            Set.of("SET", "SETEX", "PSETEX", "MSET", "HSET", "HMSET", "HDEL", "DEL", "UNLINK");
    private static final Set<String> CONTROL_NAMES = Set.of("MULTI", "EXEC", "DISCARD", "WATCH", "RESET", "QUIT");
    private static final RespValue QUEUED = new RespValue.Status("QUEUED");

    private final List<Call> calls = new ArrayList<>();
    private final List<RespValue> replies = new ArrayList<>();
    private final Map<Key, Mutation> mutationsByKey = new LinkedHashMap<>();
    private long memoryBytes;
    private boolean aborted;

    /** Returns whether {@code call} runs at once, also after MULTI. */
    static boolean isControlCall(Call call) {
        return CONTROL_NAMES.contains(call.name());
    }

    /** Implements MULTI, given the open transaction if there is one. */
    static Transaction beginTransaction(@Nullable Transaction current) {
        if (current != null) {
            throw Fields.createMalformed("MULTI calls can not be nested");
        }
        return new Transaction();
    }

    /** Returns {@code current}, which the command {@code name} ends. */
    static Transaction requireOpen(@Nullable Transaction current, String name) {
        if (current == null) {
            throw Fields.createMalformed(name + " without MULTI");
        }
        return current;
    }

    long getMemoryBytes() {
        return memoryBytes;
    }

    /** Returns the reply to {@code call}. If it throws instead, the caller must {@link #abortTransaction abort}. */
    RespValue queueCall(Call call) {
        if (call.command() instanceof Command.Refused refused) {
            abortTransaction();
            return refused.error();
        }
        if (!QUEUED_NAMES.contains(call.name())) {
            throw Fields.createMalformed(
                    call.name().replace('|', ' ') + " is not supported after MULTI, which takes only plain"
                            + " writes to one key; use a pipeline without a transaction");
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
    void abortTransaction() {
        aborted = true;
        calls.clear();
        memoryBytes = 0;
    }

    /** Implements EXEC. */
    void runCommands(Execution execution) {
        if (aborted) {
            execution.finishWith(RespValue.ofError("EXECABORT Transaction discarded because of previous errors."));
        } else if (calls.isEmpty()) {
            execution.finishWith(RespValue.ofArray(List.of()));
        } else if (replies.size() == calls.size()) {
            MutationWriter.applyAtomically(
                    execution,
                    List.copyOf(mutationsByKey.values()),
                    () -> execution.finishWith(RespValue.ofArray(replies)));
        } else {
            Call call = calls.get(replies.size());
            Execution part = execution.createPart(this, reply -> handleReply(execution, reply));
            part.runStep(() -> ((Command.InSession) call.command()).startCommand(part, call.arguments()));
        }
    }

    /** Adds the writes of one command, which replace earlier ones to the same items. */
    void addMutations(List<Mutation> mutations) {
        mutations.forEach(mutation -> mutationsByKey.put(mutation.key(), mutation));
        if (mutationsByKey.size() > Limits.MAX_BATCH_ITEMS) {
            throw new InvalidInputException(
                    ErrorCode.BATCH_TOO_LARGE, "the transaction writes more than " + Limits.MAX_BATCH_ITEMS + " items");
        }
    }

    /** Applies a DEL to the writes of the earlier commands, which its scan cannot see. */
    void deleteBufferedItems() {
        mutationsByKey.replaceAll((key, _) -> new Mutation(key, null));
    }

    private void handleReply(Execution execution, RespValue reply) {
        if (reply instanceof RespValue.ErrorReply error) {
            execution.finishWith(new RespValue.ErrorReply(
                    "EXECABORT Transaction discarded because of: " + error.text(), error.code()));
        } else {
            replies.add(reply);
            execution.submitStep(() -> runCommands(execution));
        }
    }

    private void checkKeys(Call call) {
        byte[] expectedKey =
                (calls.isEmpty() ? call : calls.getFirst()).arguments().get(1);
        CommandTable.Keys keys =
                Objects.requireNonNull(CommandTable.findEntry(call.name())).keys();
        int lastIndex = keys.lastIndex < 0 ? call.arguments().size() - 1 : keys.lastIndex;
        for (int index = keys.firstIndex; index <= lastIndex; index += keys.step) {
            byte[] key = call.arguments().get(index);
            if (!Arrays.equals(key, expectedKey)) {
                throw Fields.createMalformed("a transaction can write only one key, but has "
                        + RespErrors.quoteArgument(expectedKey) + " and " + RespErrors.quoteArgument(key)
                        + "; use the fields of one hash, or a pipeline without a transaction");
            }
        }
    }
}
