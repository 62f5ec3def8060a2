package io.causalkv.resp;

import io.causalkv.client.model.Failure;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.InvalidInputException;
import io.causalkv.core.Key;
import io.causalkv.core.transaction.Condition;
import io.causalkv.core.wire.Fields;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The cluster time that a client has given to a command of {@code SESSION RUN AT}. It replaces the {@link ClientPresence contact
 * time}, so the command loses to later writes however long a network or a proxy delays it.
 */
final class CallTime {
    enum Attempt {
        /** {@code SESSION PREPARE}, which computes the command's reply and writes nothing. */
        DRY_RUN,
        FIRST,
        /** An earlier attempt of the command may have run. */
        REPEATED
    }

    static final Failure KEY_CHANGED = new Failure(
            ErrorCode.VERSION_EXPIRED, "not written, because the key has changed since the time of SESSION RUN AT");

    static final Failure NOT_REPEATABLE =
            new Failure(ErrorCode.TIMEOUT, "a transaction is not repeated, because its first attempt may have run");

    /** Replicas refuse a version that is over 30 s old, and the engine retries for 5 s. */
    private static final long MAX_AGE_MICROS = 25_000_000;

    private static final long MAX_LEAD_MICROS = 1_000_000;

    /** The sum with any valid Unix time fits 63 bits. */
    private static final long MAX_WALL_OFFSET_MICROS = 1000L * 365 * 86_400 * 1_000_000;

    /** A transaction that arrives within this time is not refused for concurrent writes, so those on a hot key make progress. */
    private static final long TRANSACTION_GRACE_MICROS = 500_000;

    /** The same for a time of {@code SESSION PREPARE}, whose client waits 2.5 s. A distant, contended leader needs over 0.5 s. */
    private static final long PREPARED_TRANSACTION_GRACE_MICROS = 2_000_000;

    /** No client may report a call as indeterminate earlier than this after its time. */
    private static final long MIN_ABANDONMENT_MICROS = 1_000_000;

    private static final String PLAIN_SUFFIX = ":plain";

    private final long timeMicros;
    private final @Nullable Long wallOffsetMicros;
    private final boolean isPlain;
    private final Attempt attempt;
    private boolean isCountTrusted;

    /** {@code wallOffsetMicros} is null unless {@code SESSION PREPARE} has returned the time, at feature level 6. */
    CallTime(long timeMicros, @Nullable Long wallOffsetMicros, boolean isPlain, Attempt attempt) {
        this.isPlain = isPlain;
        this.timeMicros = timeMicros;
        this.wallOffsetMicros = wallOffsetMicros;
        this.attempt = attempt;
    }

    /** Parses the result of {@link #formatTime}. */
    static CallTime parseTime(byte[] text, Attempt attempt) {
        String characters = new String(text, StandardCharsets.ISO_8859_1);
        int colonIndex = characters.indexOf(':');
        byte[] timeText = colonIndex < 0 ? text : Arrays.copyOf(text, colonIndex);
        long timeMicros = Arguments.parseInteger(timeText, "the time of SESSION RUN AT is not an integer");
        if (colonIndex < 0) {
            return new CallTime(timeMicros, null, false, attempt);
        }
        boolean isPlain = characters.endsWith(PLAIN_SUFFIX) && colonIndex < text.length - PLAIN_SUFFIX.length();
        long offsetMicros = Arguments.parseInteger(
                Arrays.copyOfRange(text, colonIndex + 1, text.length - (isPlain ? PLAIN_SUFFIX.length() : 0)),
                "the wall offset of SESSION RUN AT is not an integer");
        if (offsetMicros < -MAX_WALL_OFFSET_MICROS || offsetMicros > MAX_WALL_OFFSET_MICROS) {
            throw Fields.createMalformed("the wall offset " + offsetMicros + " of SESSION RUN AT exceeds 1,000 years");
        }
        return new CallTime(timeMicros, offsetMicros, isPlain, attempt);
    }

    String formatTime() {
        return timeMicros + (wallOffsetMicros == null ? "" : ":" + wallOffsetMicros + (isPlain ? PLAIN_SUFFIX : ""));
    }

    long timeMicros() {
        return timeMicros;
    }

    boolean isRepeated() {
        return attempt == Attempt.REPEATED;
    }

    boolean isDryRun() {
        return attempt == Attempt.DRY_RUN;
    }

    /** Returns whether the client has the command's counts from a dry run, and all attempts convert a Unix time alike. */
    boolean isPrepared() {
        return wallOffsetMicros != null;
    }

    /** Returns whether the dry run was a plain write, so that no attempt may become a transaction. */
    boolean isPlain() {
        return isPlain;
    }

    long selectWallOffset(long nodeOffsetMicros) {
        return wallOffsetMicros == null ? nodeOffsetMicros : wallOffsetMicros;
    }

    /** A repetition sets it if its client needs the count. {@link LateWriteCheck} clears it unless the first attempt is absent. */
    void setCountTrusted(boolean isTrusted) {
        isCountTrusted = isTrusted;
    }

    boolean isCountTrusted() {
        return isCountTrusted;
    }

    /** Returns whether the client may have given up the call, and run a transaction since. It needs an upper bound on cluster time. */
    boolean mayBeAbandoned(long maxNowMicros) {
        return maxNowMicros - timeMicros > MIN_ABANDONMENT_MICROS;
    }

    /** Returns the time of the command at {@code index} in the call. */
    CallTime advanceTime(int index) {
        return new CallTime(timeMicros + index, wallOffsetMicros, isPlain, attempt);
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

    /** Returns whether a write at {@code nowMicros} makes the condition of {@link #createWriteBound} false. */
    boolean hasWriteBoundPassed(long nowMicros) {
        return nowMicros > getWriteBoundMicros();
    }

    /** Returns the condition for a transaction that overwrites, since its result cannot be backdated. */
    Condition createWriteBound(Key key) {
        return new Condition.NotWrittenAfter(key, getWriteBoundMicros(), getWriteBoundMicros());
    }

    private long getWriteBoundMicros() {
        return timeMicros + (isPrepared() ? PREPARED_TRANSACTION_GRACE_MICROS : TRANSACTION_GRACE_MICROS);
    }
}
