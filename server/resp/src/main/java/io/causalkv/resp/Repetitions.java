package io.causalkv.resp;

import io.causalkv.client.model.Failure;
import io.causalkv.core.ErrorCode;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The rule for a call of {@code SESSION RUN AT time REPEATED}: it writes the same bytes as its first attempt or nothing, and gives no
 * definite reply that depends on state which that attempt may have changed. See journal/repeated-calls.md.
 */
final class Repetitions {
    private static final Set<String> COUNTING_NAMES = Set.of("DEL", "UNLINK", "HSET", "HDEL");

    private static final RespValue COUNT_UNKNOWN = RespValue.ofError(
            "COUNT_UNKNOWN (permanent, indeterminate) the write has taken effect, but its first attempt may have changed the count");

    private static final Failure UNIX_TIME_NOT_REPEATABLE = new Failure(
            ErrorCode.TIMEOUT,
            "EXAT and PXAT are repeated only with the time of SESSION PREPARE, from feature level 6");

    private Repetitions() {}

    /** Returns whether a reply of {@code calls} is a count of what a plain write has changed. */
    static boolean hasCount(List<Call> calls) {
        return calls.stream().anyMatch(call -> COUNTING_NAMES.contains(call.name()));
    }

    static boolean mayWrite(List<Call> calls) {
        return calls.stream().anyMatch(call -> call.command() instanceof Command.Write);
    }

    /** Returns why {@code calls} must not run again, or null. {@link TransactionSender} refuses every transaction that writes. */
    static @Nullable Failure findRefusal(List<Call> calls, CallTime time, boolean hasLevel6) {
        // The first attempt may have been a transaction, whose results a plain write would replace.
        if (hasLevel6 && !time.isPlain() && RefillCheck.mayNeedTransaction(calls)) {
            return CallTime.NOT_REPEATABLE;
        }
        for (Call call : calls) {
            if (!(call.command() instanceof Command.Write)) {
                continue;
            }
            // A script that finds its own write can return without a transaction that writes.
            if (call.name().startsWith("EVAL")
                    && Arguments.parseInteger(call.arguments().get(2)) > 0) {
                return CallTime.NOT_REPEATABLE;
            }
            if (call.name().equals("SET")
                    && !time.isPrepared()
                    && SetOptions.parseSet(call.arguments()).hasUnixTime()) {
                return UNIX_TIME_NOT_REPEATABLE;
            }
        }
        return null;
    }

    /** Returns the reply of the last of {@code calls}, which may write, without any definite answer that may be false. */
    static RespValue convertReply(List<Call> calls, CallTime time, RespValue reply) {
        if (reply instanceof RespValue.ErrorReply error) {
            return error.text().startsWith("EXECABORT")
                    ? RespErrors.createError(
                            Objects.requireNonNullElse(error.code(), ErrorCode.INVALID_REQUEST), error.text(), true)
                    : error;
        }
        return hasCount(calls) && !time.isCountTrusted() ? COUNT_UNKNOWN : reply;
    }
}
