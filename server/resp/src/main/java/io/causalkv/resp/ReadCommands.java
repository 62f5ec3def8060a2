package io.causalkv.resp;

import io.causalkv.client.model.ReadResult;
import io.causalkv.core.Key;
import java.util.Arrays;
import java.util.List;

/** The keys and replies of the commands that read given keys. */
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

    /** Returns the key of GETRANGE, and checks its offsets. */
    static List<Key> listRangeKey(List<byte[]> arguments) {
        arguments.subList(2, 4).forEach(Arguments::parseInteger);
        return listStringKeys(arguments.subList(0, 2));
    }

    static RespValue toValue(List<ReadResult> results) {
        return new RespValue.Bulk(results.getFirst().value());
    }

    static RespValue toValues(List<ReadResult> results) {
        return RespValue.ofArray(results.stream()
                .<RespValue>map(result -> new RespValue.Bulk(result.value()))
                .toList());
    }

    static RespValue toLength(List<ReadResult> results) {
        return new RespValue.Numeric(countValueBytes(results));
    }

    static RespValue toPresence(List<ReadResult> results) {
        return new RespValue.Numeric(results.getFirst().isFound() ? 1 : 0);
    }

    /** Both offsets are inclusive, and a negative one counts from the end. */
    static RespValue toRange(List<byte[]> arguments, List<ReadResult> results) {
        byte[] value = results.getFirst().value();
        long first = Arguments.parseInteger(arguments.get(2));
        long last = Arguments.parseInteger(arguments.get(3));
        if (value == null || (first < 0 && last < first)) {
            return RespValue.ofText("");
        }
        long firstIndex = first < 0 ? Math.max(0, value.length + first) : first;
        long lastIndex = Math.min(last < 0 ? Math.max(0, value.length + last) : last, value.length - 1L);
        return firstIndex > lastIndex
                ? RespValue.ofText("")
                : new RespValue.Bulk(Arrays.copyOfRange(value, (int) firstIndex, (int) lastIndex + 1));
    }

    static long countValueBytes(List<ReadResult> results) {
        long byteCount = 0;
        for (ReadResult result : results) {
            byteCount += result.value() == null ? 0 : result.value().length;
        }
        return byteCount;
    }
}
