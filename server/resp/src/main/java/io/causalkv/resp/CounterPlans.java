package io.causalkv.resp;

import io.causalkv.core.Key;
import io.causalkv.core.transaction.Counters;
import io.causalkv.core.transaction.Step;
import io.causalkv.core.wire.Fields;
import java.util.List;

/** INCR and its relatives. */
final class CounterPlans {
    private static final String NOT_A_FLOAT = "value is not a valid float";

    private CounterPlans() {}

    /** Plans INCR or INCRBY. */
    static Plan planIncrement(List<byte[]> arguments) {
        return planAddition(RedisKeys.toStringKey(arguments.get(1)), parseDelta(arguments), Arguments.NOT_AN_INTEGER);
    }

    /** Plans DECR or DECRBY. */
    static Plan planDecrement(List<byte[]> arguments) {
        long delta = parseDelta(arguments);
        if (delta == Long.MIN_VALUE) {
            throw Fields.createMalformed("decrement would overflow");
        }
        return planAddition(RedisKeys.toStringKey(arguments.get(1)), -delta, Arguments.NOT_AN_INTEGER);
    }

    static Plan planHincrby(List<byte[]> arguments) {
        return planAddition(
                RedisKeys.toFieldKey(arguments.get(1), arguments.get(2)),
                parseDelta(arguments),
                "hash value is not an integer");
    }

    static Plan planIncrbyfloat(List<byte[]> arguments) {
        return planDecimalAddition(RedisKeys.toStringKey(arguments.get(1)), arguments.get(2), NOT_A_FLOAT);
    }

    static Plan planHincrbyfloat(List<byte[]> arguments) {
        return planDecimalAddition(
                RedisKeys.toFieldKey(arguments.get(1), arguments.get(2)),
                arguments.get(3),
                "hash value is not a float");
    }

    private static long parseDelta(List<byte[]> arguments) {
        return arguments.size() == 2 ? 1 : Arguments.parseInteger(arguments.getLast());
    }

    private static Plan planAddition(Key key, long delta, String typeError) {
        return Plan.of(new Step.Try(List.of(), new Step.Add(key, delta)), result -> switch (result.status()) {
            case DONE -> new RespValue.Numeric(result.number());
            case OVERFLOW -> RespValue.ofError("ERR increment or decrement would overflow");
            default -> RespValue.ofError("ERR " + typeError);
        });
    }

    private static Plan planDecimalAddition(Key key, byte[] delta, String typeError) {
        if (Counters.parseDecimal(delta) == null) {
            throw Fields.createMalformed(NOT_A_FLOAT);
        }
        return Plan.of(new Step.Try(List.of(), new Step.AddDecimal(key, delta)), result -> switch (result.status()) {
            case DONE -> Plan.toValue(result);
            case OVERFLOW -> RespValue.ofError("ERR increment would produce NaN or Infinity");
            default -> RespValue.ofError("ERR " + typeError);
        });
    }
}
