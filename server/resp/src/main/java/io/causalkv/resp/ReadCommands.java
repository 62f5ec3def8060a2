package io.causalkv.resp;

import io.causalkv.client.model.ReadResult;
import io.causalkv.core.Key;
import java.util.List;

/** The keys and replies of GET, MGET, STRLEN, HGET, HMGET and HEXISTS. */
final class ReadCommands {
    private ReadCommands() {}

    static List<Key> listStringKeys(List<byte[]> arguments) {
        return arguments.size() == 2
                ? List.of(RedisKeys.toStringKey(arguments.get(1)))
                : arguments.stream().skip(1).map(RedisKeys::toStringKey).toList();
    }

    static List<Key> listFieldKeys(List<byte[]> arguments) {
        return arguments.size() == 3
                ? List.of(RedisKeys.toFieldKey(arguments.get(1), arguments.get(2)))
                : arguments.stream()
                        .skip(2)
                        .map(field -> RedisKeys.toFieldKey(arguments.get(1), field))
                        .toList();
    }

    static void writeValue(RespWriter writer, List<ReadResult> results) {
        writer.writeBulk(results.getFirst().value());
    }

    static void writeValues(RespWriter writer, List<ReadResult> results) {
        writer.startArray(results.size());
        results.forEach(result -> writer.writeBulk(result.value()));
    }

    static void writeLength(RespWriter writer, List<ReadResult> results) {
        writer.writeInteger(countValueBytes(results));
    }

    static void writePresence(RespWriter writer, List<ReadResult> results) {
        writer.writeInteger(results.getFirst().isFound() ? 1 : 0);
    }

    static long countValueBytes(List<ReadResult> results) {
        long byteCount = 0;
        for (ReadResult result : results) {
            byteCount += result.value() == null ? 0 : result.value().length;
        }
        return byteCount;
    }
}
