package io.causalkv.resp;

import io.causalkv.client.model.Mutation;
import io.causalkv.core.Expiration;
import io.causalkv.core.Key;
import io.causalkv.core.PartitionTombstoneKeys;
import io.causalkv.core.transaction.Condition;
import io.causalkv.core.transaction.Step;
import io.causalkv.core.transaction.StepResult;
import java.util.List;
import java.util.function.Function;

/** The conditional writes, and the plain ones as they run inside a transaction. */
final class WritePlans {
    private WritePlans() {}

    static Plan planSet(List<byte[]> arguments, ClusterTime time) {
        SetOptions options = SetOptions.parseSet(arguments);
        Expiration expiration = options.keepsExpiry() ? null : options.computeExpiration(time.wallOffsetMicros());
        Key key = RedisKeys.toStringKey(arguments.get(1));
        var put = new Step.Try(options.listConditions(key), new Step.Put(key, arguments.get(2), expiration));
        return options.returnsValue()
                ? planExchange(put)
                : Plan.of(put, result -> result.isDone() ? RespValue.Status.OK : new RespValue.Bulk(null));
    }

    /** Plans SETEX or PSETEX. */
    static Plan planSetex(ExpiryForm form, List<byte[]> arguments) {
        return planMutations(List.of(WriteCommands.parseSetex(form, arguments)), _ -> RespValue.Status.OK);
    }

    static Plan planMset(List<byte[]> arguments) {
        return planMutations(WriteCommands.listStringPuts(arguments), _ -> RespValue.Status.OK);
    }

    static Plan planSetnx(List<byte[]> arguments) {
        return planInsertion(RedisKeys.toStringKey(arguments.get(1)), arguments.get(2));
    }

    static Plan planHsetnx(List<byte[]> arguments) {
        return planInsertion(RedisKeys.toFieldKey(arguments.get(1), arguments.get(2)), arguments.get(3));
    }

    static Plan planGetset(List<byte[]> arguments) {
        return planExchange(new Step.Put(RedisKeys.toStringKey(arguments.get(1)), arguments.get(2)));
    }

    static Plan planGetdel(List<byte[]> arguments) {
        return planExchange(new Step.Delete(RedisKeys.toStringKey(arguments.get(1))));
    }

    static Plan planGetex(List<byte[]> arguments, ClusterTime time) {
        Expiration expiration = SetOptions.parseGetex(arguments).computeExpiration(time.wallOffsetMicros());
        Key key = RedisKeys.toStringKey(arguments.get(1));
        return arguments.size() == 2
                ? Plan.of(new Step.Read(key), Plan::toValue)
                : planExchange(new Step.SetExpiry(key, expiration));
    }

    static Plan planHmset(List<byte[]> arguments) {
        return planMutations(WriteCommands.listFieldPuts(arguments), _ -> RespValue.Status.OK);
    }

    static Plan planHset(List<byte[]> arguments) {
        return planMutations(
                WriteCommands.listFieldPuts(arguments),
                results -> new RespValue.Numeric(results.size() - countPresent(results)));
    }

    static Plan planHdel(List<byte[]> arguments) {
        return planMutations(
                WriteCommands.listFieldDeletes(arguments), results -> new RespValue.Numeric(countPresent(results)));
    }

    /** It always writes the partition's tombstone, so that a leader refuses it while an import is unfinished. */
    static Plan planDel(List<byte[]> arguments) {
        Key key = RedisKeys.toStringKey(arguments.get(1));
        return new Plan(
                List.of(new Step.DeletePartition(key), createTombstoneStep(PartitionTombstoneKeys.createKey(key))),
                results -> Plan.toPresence(results.getFirst()));
    }

    /** Returns a step that writes a tombstone even if the item is absent, which {@link Step.Delete} does not. */
    static Step createTombstoneStep(Key key) {
        return new Step.Put(key, new byte[0], ExpiryForm.PAST);
    }

    private static Plan planInsertion(Key key, byte[] value) {
        return Plan.of(
                new Step.Try(List.of(new Condition.Absent(key)), new Step.Put(key, value)),
                result -> new RespValue.Numeric(result.isDone() ? 1 : 0));
    }

    /** Replies with the value from before {@code write}. */
    private static Plan planExchange(Step write) {
        return new Plan(List.of(new Step.Read(write.key()), write), results -> Plan.toValue(results.getFirst()));
    }

    private static Plan planMutations(List<Mutation> mutations, Function<List<StepResult>, RespValue> replyBuilder) {
        return new Plan(
                mutations.stream()
                        .<Step>map(mutation -> mutation.value() == null
                                ? new Step.Delete(mutation.key())
                                : new Step.Put(mutation.key(), mutation.value(), mutation.expiration()))
                        .toList(),
                replyBuilder);
    }

    private static long countPresent(List<StepResult> results) {
        return results.stream().mapToLong(StepResult::number).sum();
    }
}
