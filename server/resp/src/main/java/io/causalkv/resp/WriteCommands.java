package io.causalkv.resp;

import io.causalkv.client.engine.ClientEngine;
import io.causalkv.client.model.Failure;
import io.causalkv.client.model.Mutation;
import io.causalkv.client.model.ReadResult;
import io.causalkv.client.model.WriteOutcome;
import io.causalkv.core.Key;
import io.causalkv.core.KeyRange;
import io.causalkv.core.Version;
import io.causalkv.core.wire.Fields;
import io.causalkv.server.security.Right;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/** The commands that write. The writes of one command are independent of each other, and are sent in parallel. */
final class WriteCommands {
    private WriteCommands() {}

    static void runSet(RespConnection connection, List<byte[]> arguments) {
        if (arguments.size() > 3) {
            throw Fields.createMalformed(
                    switch (CommandTable.toName(arguments.get(3))) {
                        case "EX", "PX", "EXAT", "PXAT", "KEEPTTL" ->
                            "SET with an expiry is not supported: keys do not expire";
                        case "NX", "XX", "GET", "IFEQ", "IFNE" ->
                            "SET with a condition or GET is not supported: an atomic read-modify-write needs agreement between sites";
                        default -> "syntax error at " + RespErrors.quoteArgument(arguments.get(3));
                    });
        }
        runMset(connection, arguments);
    }

    static void runMset(RespConnection connection, List<byte[]> arguments) {
        applyMutations(connection, listPuts(arguments, 1, RedisKeys::toStringKey), RespWriter::writeOk);
    }

    static void runHmset(RespConnection connection, List<byte[]> arguments) {
        applyMutations(connection, listFieldPuts(arguments), RespWriter::writeOk);
    }

    static void runHset(RespConnection connection, List<byte[]> arguments) {
        List<Mutation> puts = listFieldPuts(arguments);
        applyMutations(connection, puts, writer -> writer.writeInteger(puts.size()));
    }

    static void runHdel(RespConnection connection, List<byte[]> arguments) {
        List<Mutation> deletes = listDeletes(ReadCommands.listFieldKeys(arguments).stream());
        applyMutations(connection, deletes, writer -> writer.writeInteger(deletes.size()));
    }

    /** Deletes the fields that the session can see, and the string even if it cannot: one may be on its way here. */
    static void runDel(RespConnection connection, List<byte[]> arguments) {
        List<KeyRange> partitions = ScanCommands.listPartitions(arguments);
        partitions.forEach(partition -> connection.checkRight(partition.start(), Right.WRITE));
        ScanCommands.collectItems(connection, partitions, Integer.MAX_VALUE, items -> {
            long existingCount = items.stream()
                    .map(item -> item.key().withSortKey(new byte[0]))
                    .distinct()
                    .count();
            Stream<Key> keys = Stream.concat(
                    partitions.stream().map(KeyRange::start), items.stream().map(ReadResult::key));
            applyMutations(connection, listDeletes(keys), writer -> writer.writeInteger(existingCount));
        });
    }

    private static List<Mutation> listFieldPuts(List<byte[]> arguments) {
        return listPuts(arguments, 2, field -> RedisKeys.toFieldKey(arguments.get(1), field));
    }

    /** Keeps the last value of a repeated key, as Redis does. */
    private static List<Mutation> listPuts(List<byte[]> arguments, int firstIndex, Function<byte[], Key> keyMapper) {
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

    private static void applyMutations(
            RespConnection connection, List<Mutation> mutations, Consumer<RespWriter> successWriter) {
        mutations.forEach(mutation -> connection.checkRight(mutation.key(), Right.WRITE));
        ClientEngine engine = connection.getEngine();
        Mutation first = mutations.getFirst();
        if (mutations.size() > 1) {
            engine.writeBatch(
                    connection.getSession(),
                    mutations,
                    connection.replyWith((writer, outcomes) -> writeBatchReply(writer, outcomes, successWriter)));
        } else if (first.value() == null) {
            engine.deleteValue(
                    connection.getSession(),
                    first.key(),
                    connection.replyWith((writer, _) -> successWriter.accept(writer)));
        } else {
            engine.putValue(
                    connection.getSession(),
                    first.key(),
                    first.value(),
                    connection.replyWith((writer, _) -> successWriter.accept(writer)));
        }
    }

    /** A failed command is indeterminate unless all of its writes were rejected. */
    private static void writeBatchReply(
            RespWriter writer, List<WriteOutcome> outcomes, Consumer<RespWriter> successWriter) {
        Failure firstFailure = null;
        Version possibleVersion = null;
        int failedCount = 0;
        for (WriteOutcome outcome : outcomes) {
            Failure failure = outcome.failure();
            if (failure != null && failedCount++ == 0) {
                firstFailure = failure;
            }
            if (possibleVersion == null) {
                possibleVersion = failure == null ? outcome.version() : failure.indeterminateVersion();
            }
        }
        if (firstFailure == null) {
            successWriter.accept(writer);
        } else {
            String message = "%d of %d writes failed, the first with: %s"
                    .formatted(failedCount, outcomes.size(), firstFailure.message());
            writer.writeError(RespErrors.formatError(new Failure(firstFailure.code(), message, possibleVersion)));
        }
    }
}
