package io.causalkv.resp;

import io.causalkv.client.model.Mutation;
import io.causalkv.core.Expiration;
import io.causalkv.core.Key;
import io.causalkv.core.Limits;
import io.causalkv.core.wire.Fields;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Function;

/** The commands that write. The fields of one hash are written atomically, and different keys independently. */
final class WriteCommands {
    private WriteCommands() {}

    static void runSet(Execution execution, List<byte[]> arguments) {
        SetOptions options = SetOptions.parseSet(arguments);
        execution.queryTime(options.hasUnixTime(), time -> {
            if (!isPlainSet(execution, options)) {
                WritePlans.planSet(arguments, time).runPlan(execution, List.of(), execution::finishWith);
                return;
            }
            // All attempts of a call must write the same put.
            CallTime callTime = execution.findCallTime();
            Expiration expiration = options.computeExpiration(
                    callTime == null ? time.wallOffsetMicros() : callTime.selectWallOffset(time.wallOffsetMicros()));
            Key key = RedisKeys.toStringKey(arguments.get(1));
            boolean hasPassed = callTime == null
                    && options.hasUnixTime()
                    && expiration.micros() <= execution.getEngine().getClusterTimeMicros();
            applyMutations(
                    execution,
                    List.of(hasPassed ? new Mutation(key, null) : new Mutation(key, arguments.get(2), expiration)),
                    RespValue.Status.OK);
        });
    }

    /** Below feature level 5 no key has an expiry to keep. */
    static boolean isPlainSet(Execution execution, SetOptions options) {
        return !options.readsValue() && !(options.keepsExpiry() && execution.hasLevel5());
    }

    /** Runs SETEX or PSETEX. */
    static void runSetex(ExpiryForm form, Execution execution, List<byte[]> arguments) {
        applyMutations(execution, List.of(parseSetex(form, arguments)), RespValue.Status.OK);
    }

    static Mutation parseSetex(ExpiryForm form, List<byte[]> arguments) {
        Expiration expiration = form.parsePositiveTime(arguments, 2, 0);
        return new Mutation(RedisKeys.toStringKey(arguments.get(1)), arguments.get(3), expiration);
    }

    static void runMset(Execution execution, List<byte[]> arguments) {
        applyMutations(execution, listStringPuts(arguments), RespValue.Status.OK);
    }

    static void runHmset(Execution execution, List<byte[]> arguments) {
        writeFields(execution, listFieldPuts(arguments), () -> execution.finishWith(RespValue.Status.OK));
    }

    static void runHset(Execution execution, List<byte[]> arguments) {
        List<Mutation> puts = listFieldPuts(arguments);
        FieldCounter.countChangedFields(
                execution,
                puts,
                count -> writeFields(execution, puts, () -> execution.finishWith(new RespValue.Numeric(count))));
    }

    static void runHdel(Execution execution, List<byte[]> arguments) {
        List<Mutation> deletes = listFieldDeletes(arguments);
        FieldCounter.countChangedFields(
                execution,
                deletes,
                count -> ExpiryCommands.deleteFields(
                        execution,
                        deletes.getFirst().key(),
                        onDone -> writeFields(execution, deletes, onDone),
                        () -> execution.finishWith(new RespValue.Numeric(count))));
    }

    /** Writes the fields independently if no batch can hold them, or if the cluster is below feature level 5. */
    private static void writeFields(Execution execution, List<Mutation> mutations, Runnable continuation) {
        if (execution.hasLevel5() && Limits.fitsBatch(mutations.size(), Mutation.countBytes(mutations))) {
            MutationWriter.applyAtomically(execution, mutations, continuation);
        } else {
            MutationWriter.applyMutations(execution, mutations, continuation);
        }
    }

    static List<Mutation> listStringPuts(List<byte[]> arguments) {
        return listPuts(arguments, 1, RedisKeys::toStringKey);
    }

    static List<Mutation> listFieldPuts(List<byte[]> arguments) {
        return listPuts(arguments, 2, field -> RedisKeys.toFieldKey(arguments.get(1), field));
    }

    /** Keeps the last value of a repeated key, as Redis does. */
    private static List<Mutation> listPuts(List<byte[]> arguments, int firstIndex, Function<byte[], Key> keyMapper) {
        if ((arguments.size() - firstIndex) % 2 != 0) {
            throw Fields.createMalformed(CommandTable.describeWrongCount(Arguments.toName(arguments.getFirst())));
        }
        var puts = new LinkedHashMap<Key, Mutation>();
        for (int index = firstIndex; index < arguments.size(); index += 2) {
            Key key = keyMapper.apply(arguments.get(index));
            puts.put(key, new Mutation(key, arguments.get(index + 1)));
        }
        return List.copyOf(puts.values());
    }

    static List<Mutation> listFieldDeletes(List<byte[]> arguments) {
        return ReadCommands.listFieldKeys(arguments).stream()
                .distinct()
                .map(key -> new Mutation(key, null))
                .toList();
    }

    private static void applyMutations(Execution execution, List<Mutation> mutations, RespValue successReply) {
        MutationWriter.applyMutations(execution, mutations, () -> execution.finishWith(successReply));
    }
}
