package io.causalkv.resp;

import io.causalkv.client.model.Failure;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.InvalidInputException;
import io.causalkv.core.Key;
import io.causalkv.core.transaction.Condition;

/**
 * The cluster time that a client has given to a command of {@code SESSION RUN AT}. It replaces the {@link ClientPresence contact
 * time}, so the command loses to later writes however long a network or a proxy delays it.
 *
 * @param isRepeated whether an earlier attempt of the command may have run
 */
record CallTime(long timeMicros, boolean isRepeated) {
    static final Failure KEY_CHANGED = new Failure(
            ErrorCode.VERSION_EXPIRED, "not written, because the key has changed since the time of SESSION RUN AT");

    static final Failure NOT_REPEATABLE =
            new Failure(ErrorCode.TIMEOUT, "a transaction is not repeated, because its first attempt may have run");

    /** Replicas refuse a version that is over 30 s old, and the engine retries for 5 s. */
    private static final long MAX_AGE_MICROS = 25_000_000;

    private static final long MAX_LEAD_MICROS = 1_000_000;

    /** A transaction that arrives within this time is not refused for concurrent writes, so those on a hot key make progress. */
    private static final long TRANSACTION_GRACE_MICROS = 500_000;

    /** A client must not report a call as indeterminate earlier than this after its time. */
    private static final long MIN_ABANDONMENT_MICROS = 1_000_000;

    /** Returns whether the client may have given up the call, and run a transaction since. */
    boolean mayBeAbandoned(long nowMicros) {
        return nowMicros - timeMicros > MIN_ABANDONMENT_MICROS;
    }

    /** Returns the time of the command at {@code index} in the call. */
    CallTime advanceTime(int index) {
        return new CallTime(timeMicros + index, isRepeated);
    }

    /** Returns whether replicas accept a version of this time. {@code nowMicros} is 0 if it is unknown. */
    boolean isInRange(long nowMicros) {
        return nowMicros > 0 && timeMicros >= nowMicros - MAX_AGE_MICROS && timeMicros <= nowMicros + MAX_LEAD_MICROS;
    }

    void checkRange(long nowMicros) {
        if (!isInRange(nowMicros)) {
            throw new InvalidInputException(
                    timeMicros < nowMicros ? ErrorCode.VERSION_EXPIRED : ErrorCode.VERSION_AHEAD,
                    "time=" + timeMicros + " is not between 25 s before and 1 s after the cluster time " + nowMicros);
        }
    }

    /** Returns the condition for a transaction that overwrites, since its result cannot be backdated. */
    Condition createWriteBound(Key key) {
        long boundMicros = timeMicros + TRANSACTION_GRACE_MICROS;
        return new Condition.NotWrittenAfter(key, boundMicros, boundMicros);
    }
}
