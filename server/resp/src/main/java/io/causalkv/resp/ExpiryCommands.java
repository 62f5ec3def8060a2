package io.causalkv.resp;

import io.causalkv.client.model.Mutation;
import io.causalkv.core.Expiration;
import io.causalkv.core.Key;
import io.causalkv.core.Versioned;
import io.causalkv.core.wire.Fields;
import io.causalkv.server.security.Right;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;

/** The commands that set or report the expiry of a string. A Unix time is converted by the time of most wall clocks. */
final class ExpiryCommands {
    /** Why a command that changes or keeps the expiry of a stored value is refused. */
    static final String NEEDS_TRANSACTION =
            "changing or keeping an expiry is an atomic read-modify-write; write the value again with SET and EX";

    /** The forms of an expiry, by their names as options of SET. */
    enum Form {
        EX(1000, false),
        PX(1, false),
        EXAT(1000, true),
        PXAT(1, true);

        private final long unitMillis;
        private final boolean absolute;

        Form(long unitMillis, boolean absolute) {
            this.unitMillis = unitMillis;
            this.absolute = absolute;
        }
    }

    private ExpiryCommands() {}

    /** Returns SETEX or PSETEX. */
    static Command createSetCommand(Form form) {
        return new Command.Write(
                (execution, arguments) -> setString(execution, arguments, arguments.get(3), form, arguments.get(2)));
    }

    /** Returns TTL, PTTL, EXPIRETIME or PEXPIRETIME. As in Redis, the expiry of a field is not that of its hash. */
    static Command createQueryCommand(Form form) {
        return new Command.Query((execution, arguments) -> ScanCommands.readFirstItems(execution, arguments, items -> {
            if (items.isEmpty()
                    || items.getFirst().expiry() == Versioned.NO_EXPIRY
                    || items.getFirst().key().getSortKey().length > 0) {
                execution.finishWith(new RespValue.Numeric(items.isEmpty() ? -2 : -1));
            } else if (form.absolute) {
                execution.queryProtocol(
                        protocol -> protocol.getClock().getWallOffsetMicros(),
                        offsetMicros ->
                                replyWithTime(execution, form, items.getFirst().expiry() - offsetMicros));
            } else {
                replyWithTime(
                        execution,
                        form,
                        items.getFirst().expiry() - execution.getEngine().getMaxClusterTimeMicros());
            }
        }));
    }

    /** Writes {@code value} under the key of the command {@code arguments}. */
    static void setString(Execution execution, List<byte[]> arguments, byte[] value, Form form, byte[] timeArgument) {
        long unitCount = Arguments.parseInteger(timeArgument);
        if (unitCount <= 0 || unitCount > Expiration.MAX_TIME_TO_LIVE.toMillis() / form.unitMillis) {
            throw Fields.createMalformed("invalid expire time in '%s' command"
                    .formatted(Arguments.toName(arguments.getFirst()).toLowerCase(Locale.ROOT)));
        }
        Key key = RedisKeys.toStringKey(arguments.get(1));
        long millis = unitCount * form.unitMillis;
        if (!form.absolute) {
            writeString(execution, new Mutation(key, value, Expiration.ofTimeToLive(Duration.ofMillis(millis))));
            return;
        }
        execution.queryProtocol(protocol -> protocol.getClock().getWallOffsetMicros(), offsetMicros -> {
            long expiry = millis * 1000 + offsetMicros;
            writeString(
                    execution,
                    expiry <= execution.getEngine().getClusterTimeMicros()
                            ? new Mutation(key, null)
                            : new Mutation(
                                    key, value, Expiration.ofTime(Instant.EPOCH.plus(expiry, ChronoUnit.MICROS))));
        });
    }

    /** Answers only if there is no expiry to remove. */
    static void runPersist(Execution execution, List<byte[]> arguments) {
        Key key = RedisKeys.toStringKey(arguments.get(1));
        execution.checkRight(key, Right.WRITE);
        execution
                .getEngine()
                .getUncachedValue(
                        execution.getSession(),
                        key,
                        execution.replyWith(result -> result.getExpiryTime().isEmpty()
                                ? new RespValue.Numeric(0)
                                : RespValue.ofError(
                                        "ERR PERSIST of a key with an expiry is not supported: " + NEEDS_TRANSACTION)));
    }

    private static void writeString(Execution execution, Mutation mutation) {
        MutationWriter.applyMutations(execution, List.of(mutation), () -> execution.finishWith(RespValue.Status.OK));
    }

    /** Rounds as Redis does. A value that is past its expiry and still visible has 0 left. */
    private static void replyWithTime(Execution execution, Form form, long micros) {
        execution.finishWith(
                new RespValue.Numeric((Math.max(0, micros) / 1000 + form.unitMillis / 2) / form.unitMillis));
    }
}
