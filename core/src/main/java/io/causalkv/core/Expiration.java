package io.causalkv.core;

import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.TimeUnit;

/**
 * When a written value expires: never, after a time to live, or at a given cluster time.
 *
 * @param micros the time to live if {@code isRelative}, and otherwise the cluster time
 */
public record Expiration(long micros, boolean isRelative) {
    public static final Expiration NEVER = new Expiration(Versioned.NO_EXPIRY, false);

    /** About 290,000 years, so that the sum with the cluster time fits 63 bits of microseconds. */
    public static final Duration MAX_TIME_TO_LIVE = Duration.ofDays(106_000_000);

    /** The time to live of a put counts from when it must have reached its node: its expected arrival, plus at least this. */
    public static final long MIN_ARRIVAL_MARGIN_MICROS = 20_000;

    public Expiration {
        if (micros <= 0 || (isRelative && micros > TimeUnit.MICROSECONDS.convert(MAX_TIME_TO_LIVE))) {
            throw new IllegalArgumentException("an expiration of micros=" + micros + " is out of range");
        }
    }

    /**
     * Returns an expiration {@code timeToLive} after the write is sent. It does not depend on the client's wall clock.
     *
     * @throws InvalidInputException unless {@code timeToLive} is positive and at most {@link #MAX_TIME_TO_LIVE}
     */
    public static Expiration ofTimeToLive(Duration timeToLive) {
        return new Expiration(toMicros("time to live", timeToLive), true);
    }

    /**
     * Returns an expiration at {@code clusterTime}, such as the expiry time of another value.
     *
     * @throws InvalidInputException unless {@code clusterTime} is after 1970, by at most {@link #MAX_TIME_TO_LIVE}
     */
    public static Expiration ofTime(Instant clusterTime) {
        return new Expiration(toMicros("expiry time since 1970", Duration.between(Instant.EPOCH, clusterTime)), false);
    }

    /** Returns the {@link Versioned#expiry} of a write that is sent at the cluster time {@code nowMicros}. */
    public long computeExpiry(long nowMicros) {
        return isRelative ? nowMicros + micros : micros;
    }

    private static long toMicros(String name, Duration duration) {
        if (duration.isNegative() || duration.isZero() || duration.compareTo(MAX_TIME_TO_LIVE) > 0) {
            throw new InvalidInputException(
                    ErrorCode.INVALID_REQUEST,
                    "the " + name + " is " + duration + "; it must be positive, and at most "
                            + MAX_TIME_TO_LIVE.toDays() + " days");
        }
        return TimeUnit.MICROSECONDS.convert(duration.plusNanos(999));
    }

    @Override
    public String toString() {
        return equals(NEVER) ? "never" : (isRelative ? "after " : "at ") + micros + " microseconds";
    }
}
