package io.causalkv.resp;

import io.causalkv.core.Expiration;
import io.causalkv.core.Versioned;
import io.causalkv.core.wire.Fields;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;

/** The forms of an expiry, by their names as options of SET. A Unix time is converted by the time of most wall clocks. */
enum ExpiryForm {
    EX(1000, false),
    PX(1, false),
    EXAT(1000, true),
    PXAT(1, true);

    static final Expiration PAST = new Expiration(1, false);

    private final long unitMillis;
    private final boolean absolute;

    ExpiryForm(long unitMillis, boolean absolute) {
        this.unitMillis = unitMillis;
        this.absolute = absolute;
    }

    boolean isAbsolute() {
        return absolute;
    }

    /** Parses the time of SET or GETEX, which must be positive. */
    Expiration parsePositiveTime(List<byte[]> arguments, int timeIndex, long wallOffsetMicros) {
        return parseTime(arguments, timeIndex, 1, wallOffsetMicros);
    }

    /** Parses the time of EXPIRE. */
    Expiration parseSignedTime(List<byte[]> arguments, int timeIndex, long wallOffsetMicros) {
        return parseTime(arguments, timeIndex, Long.MIN_VALUE / unitMillis, wallOffsetMicros);
    }

    /** Returns the reply of TTL or a relative, rounded as in Redis. A key that is past its expiry and still visible has 0 left. */
    RespValue createReply(OptionalLong expiry, ClusterTime time) {
        if (expiry.isEmpty() || expiry.getAsLong() == Versioned.NO_EXPIRY) {
            return new RespValue.Numeric(expiry.isEmpty() ? -2 : -1);
        }
        long micros = Math.max(
                0,
                expiry.getAsLong()
                        - (absolute ? time.wallOffsetMicros() : time.clock().getAsLong()));
        return new RespValue.Numeric((micros / 1000 + unitMillis / 2) / unitMillis);
    }

    private Expiration parseTime(List<byte[]> arguments, int timeIndex, long minUnitCount, long wallOffsetMicros) {
        long unitCount = Arguments.parseInteger(arguments.get(timeIndex));
        if (unitCount < minUnitCount || unitCount > Expiration.MAX_TIME_TO_LIVE.toMillis() / unitMillis) {
            throw Fields.createMalformed("invalid expire time in '%s' command"
                    .formatted(Arguments.toName(arguments.getFirst()).toLowerCase(Locale.ROOT)));
        }
        long micros = unitCount * unitMillis * 1000 + (absolute ? wallOffsetMicros : 0);
        return unitCount <= 0 || micros <= 0 ? PAST : new Expiration(micros, !absolute);
    }
}
