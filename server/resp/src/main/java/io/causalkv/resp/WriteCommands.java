package io.causalkv.resp;

import io.causalkv.client.model.Mutation;
import io.causalkv.core.Key;
import io.causalkv.core.Limits;
import io.causalkv.core.map.FeatureLevels;
import io.causalkv.core.wire.Fields;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;

/** The commands that write. The fields of one hash are written atomically, and different keys independently. */
final class WriteCommands {
    private WriteCommands() {}

    static void runSet(Execution execution, List<byte[]> arguments) {
        ExpiryCommands.Form form = null;
        int timeIndex = 0;
        boolean keepsExpiry = false;
        for (int index = 3; index < arguments.size(); index++) {
            String option = Arguments.toName(arguments.get(index));
            switch (option) {
                case "KEEPTTL" -> keepsExpiry = true;
                case "EX", "PX", "EXAT", "PXAT" -> {
                    timeIndex = ++index;
                    if (timeIndex == arguments.size()
                            || (form != null && !form.name().equals(option))) {
                        throw Fields.createMalformed(Arguments.SYNTAX_ERROR);
                    }
                    form = ExpiryCommands.Form.valueOf(option);
                }
                case "NX", "XX", "GET", "IFEQ", "IFNE" ->
                    throw Fields.createMalformed("SET with a condition or GET is not supported: an atomic"
                            + " read-modify-write needs agreement between sites");
                default -> throw Fields.createMalformed(Arguments.SYNTAX_ERROR);
            }
        }
        if (form != null && keepsExpiry) {
            throw Fields.createMalformed(Arguments.SYNTAX_ERROR);
        }
        // Below level 5 no key has an expiry to keep.
        if (keepsExpiry
                && FeatureLevels.hasLevel5(
                        Objects.requireNonNull(execution.getEngine().getMap()))) {
            throw Fields.createMalformed("SET with KEEPTTL is not supported: " + ExpiryCommands.NEEDS_TRANSACTION);
        }
        if (form != null) {
            ExpiryCommands.setString(execution, arguments, arguments.get(2), form, arguments.get(timeIndex));
            return;
        }
        applyMutations(
                execution,
                List.of(new Mutation(RedisKeys.toStringKey(arguments.get(1)), arguments.get(2))),
                RespValue.Status.OK);
    }

    static void runMset(Execution execution, List<byte[]> arguments) {
        applyMutations(execution, listPuts(arguments, 1, RedisKeys::toStringKey), RespValue.Status.OK);
    }

    static void runHmset(Execution execution, List<byte[]> arguments) {
        writeFields(execution, listFieldPuts(arguments), RespValue.Status.OK);
    }

    static void runHset(Execution execution, List<byte[]> arguments) {
        List<Mutation> puts = listFieldPuts(arguments);
        writeFields(execution, puts, new RespValue.Numeric(puts.size()));
    }

    static void runHdel(Execution execution, List<byte[]> arguments) {
        List<Mutation> deletes = listDeletes(ReadCommands.listFieldKeys(arguments).stream());
        writeFields(execution, deletes, new RespValue.Numeric(deletes.size()));
    }

    /** Writes the fields independently if no batch can hold them, or if the cluster is below feature level 5. */
    private static void writeFields(Execution execution, List<Mutation> mutations, RespValue successReply) {
        if (FeatureLevels.hasLevel5(Objects.requireNonNull(execution.getEngine().getMap()))
                && Limits.fitsBatch(mutations.size(), Mutation.countBytes(mutations))) {
            MutationWriter.applyAtomically(execution, mutations, () -> execution.finishWith(successReply));
        } else {
            applyMutations(execution, mutations, successReply);
        }
    }

    private static List<Mutation> listFieldPuts(List<byte[]> arguments) {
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

    private static List<Mutation> listDeletes(Stream<Key> keys) {
        return keys.distinct().map(key -> new Mutation(key, null)).toList();
    }

    private static void applyMutations(Execution execution, List<Mutation> mutations, RespValue successReply) {
        MutationWriter.applyMutations(execution, mutations, () -> execution.finishWith(successReply));
    }
}
