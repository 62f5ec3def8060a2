package io.causalkv.resp;

import io.causalkv.client.model.ReadResult;
import io.causalkv.core.Key;
import io.causalkv.core.PartitionHeader;
import io.causalkv.core.WriteItem;
import io.causalkv.core.transaction.Step;
import io.causalkv.core.transaction.StepResult;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/** The reads, as they run inside a transaction. */
final class ReadPlans {
    private ReadPlans() {}

    static Plan planRead(Command.Read read, List<byte[]> arguments) {
        List<Key> keys = read.keyLister().apply(arguments);
        return new Plan(
                keys.stream().<Step>map(Step.Read::new).toList(),
                results -> read.replyBuilder()
                        .apply(
                                arguments,
                                IntStream.range(0, keys.size())
                                        .mapToObj(index -> ReadResult.of(
                                                keys.get(index),
                                                results.get(index).findItem()))
                                        .toList()));
    }

    /** All arguments name the same key. */
    static Plan planExists(List<byte[]> arguments) {
        return planDescription(arguments, result -> new RespValue.Numeric(result.number() * (arguments.size() - 1)));
    }

    static Plan planType(List<byte[]> arguments) {
        return planDescription(
                arguments,
                result -> ScanCommands.describeType(
                        result.items().stream().map(WriteItem::key).toList()));
    }

    /** Plans TTL or a relative. */
    static Plan planTtl(ExpiryForm form, List<byte[]> arguments, ClusterTime time) {
        return planDescription(
                arguments,
                result -> form.createReply(
                        result.items().stream().mapToLong(WriteItem::expiry).findFirst(), time));
    }

    static Plan planHashRead(HashView view, List<byte[]> arguments) {
        return Plan.of(
                new Step.ReadPartition(RedisKeys.toStringKey(arguments.get(1)), view.includesValues()), result -> {
                    List<ReadResult> fields = result.items().stream()
                            .filter(item -> PartitionHeader.isFieldKey(item.key()))
                            .map(item -> ReadResult.of(item.key(), item))
                            .toList();
                    return view.createReply(fields.size(), view.listElements(fields));
                });
    }

    private static Plan planDescription(List<byte[]> arguments, Function<StepResult, RespValue> replyBuilder) {
        return Plan.of(new Step.DescribePartition(RedisKeys.toStringKey(arguments.get(1))), replyBuilder);
    }
}
