package io.causalkv.resp;

import io.causalkv.core.Version;
import io.causalkv.server.admission.PauseDetector.Pause;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Tracks the <em>contact time</em> of a connection: the last time at which its client is known to have waited for its
 * replies. From then on the client may have written the same keys elsewhere, and the connection's writes must lose.
 *
 * <p>A closed socket looks like a half-closed one until it answers a reply with a reset, which fails the next write.
 * After a pause of the node an open socket proves nothing either, because the end of its input may still be unread.
 */
final class ClientPresence {
    /** For how long after the contact time a write may start. */
    static final long MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** Allows for the longest short pause, the recovery of the site's session after it, and a probe. */
    private static final long MAX_UNDECIDED_NANOS = TimeUnit.SECONDS.toNanos(9);

    /** The part of {@link #MAX_AGE_NANOS} in which writes wait for the frontier. The rest lets a long pipeline finish. */
    private static final long FRONTIER_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

    /** Exceeds the round trip to a client, after which the reset for a reply has arrived. */
    private static final long PROBE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** The time of continuous reading after which the node has reached an end of the input that waited behind data. */
    private static final long READ_TO_END_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** Below this age of the contact time, a write that is dated at it loses only to concurrent ones. */
    private static final long RECENT_CONTACT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final long NONE = Long.MAX_VALUE;

    private final LongSupplier clock;
    private final Supplier<@Nullable Pause> pauseFinder;
    private final BooleanSupplier establishedCheck;

    /** The timestamps of the connection's own writes that may be above {@link #contactMicros}. */
    private Set<Long> ownTimestamps = Set.of();

    /** {@link #NONE} while the client is connected. */
    private long contactNanos = NONE;

    /** The contact time as cluster time, once a write has needed it. */
    private long contactMicros = NONE;

    /** The time of a reply for which the reset may not have arrived yet. */
    private long probeNanos = NONE;

    /** The time of the last reply that the open socket is known to have answered with no reset. */
    private long confirmedProbeNanos = Long.MIN_VALUE;

    /** Since when the socket has been read without interruption. */
    private long readingSinceNanos;

    /** Whether the contact time is the start of a pause that most clients do not wait for. */
    private boolean afterLongPause;

    private long firstWaitNanos = NONE;
    private boolean inputEnded;
    private boolean closed;
    private boolean acceptsReplies;

    /**
     * @param pauseFinder also refreshes {@code clock}
     * @param establishedCheck returns true only if the kernel has received neither a reset nor the end of the input
     */
    ClientPresence(LongSupplier clock, Supplier<@Nullable Pause> pauseFinder, BooleanSupplier establishedCheck) {
        this.establishedCheck = establishedCheck;
        this.clock = clock;
        this.pauseFinder = pauseFinder;
    }

    /** Records received bytes. {@code wasIdle} is true if all earlier commands have been answered. */
    void recordInput(boolean wasIdle) {
        if (wasIdle && !inputEnded) {
            setContactTime(NONE);
        }
        detectPause();
    }

    void recordReading(boolean isReading) {
        readingSinceNanos = isReading ? Math.min(readingSinceNanos, clock.getAsLong()) : NONE;
    }

    void recordEndOfInput() {
        inputEnded = true;
        Pause pause = pauseFinder.get();
        limitContactTime(pause == null ? clock.getAsLong() : pause.startNanos());
    }

    void recordClose() {
        closed = true;
        acceptsReplies = false;
        recordEndOfInput();
    }

    /** Records that the socket has accepted bytes, so the client had not reset the connection for earlier ones. */
    void recordSentReply() {
        detectPause();
        if (contactNanos == NONE || closed) {
            return;
        }
        if (isProbeDue()) {
            confirmProbe();
        }
        probeNanos = Math.min(probeNanos, clock.getAsLong());
    }

    private boolean isProbeDue() {
        return clock.getAsLong() - probeNanos >= PROBE_NANOS;
    }

    private void confirmProbe() {
        boolean isDraining = isOpenAfterShortPause() && pauseFinder.get() != null;
        confirmedProbeNanos = isDraining ? probeNanos : confirmedProbeNanos;
        setContactTime(inputEnded || isDraining ? probeNanos : NONE);
        acceptsReplies = !isDraining;
    }

    /** Call it shortly after each pause for a connection that has unanswered commands. */
    void detectPause() {
        Pause pause = pauseFinder.get();
        if (pause != null) {
            limitContactTime(Math.max(pause.startNanos(), confirmedProbeNanos));
            afterLongPause |= pause.durationNanos() > MAX_AGE_NANOS;
        } else if (isOpenAfterShortPause() && clock.getAsLong() - readingSinceNanos >= READ_TO_END_NANOS) {
            setContactTime(NONE);
        }
        // A write that waits for this evidence holds back the next reply, which would otherwise provide it.
        boolean ranSinceProbe = pause == null || pause.startNanos() < probeNanos;
        if (isOpenAfterShortPause() && ranSinceProbe && isProbeDue() && establishedCheck.getAsBoolean()) {
            confirmProbe();
        }
    }

    /** Returns whether the socket may soon show that the client is still connected. */
    boolean isUndecided() {
        detectPause();
        return isOpenAfterShortPause() && clock.getAsLong() - contactNanos < MAX_UNDECIDED_NANOS;
    }

    private boolean isOpenAfterShortPause() {
        return contactNanos != NONE && !inputEnded && !afterLongPause;
    }

    /** Returns whether the contact time is recent, and a version with that time is above {@code minTimestamp}. */
    boolean canDateWrite(long minTimestamp, long nowMicros) {
        return minTimestamp < limitVersionTime(nowMicros) && clock.getAsLong() - contactNanos < RECENT_CONTACT_NANOS;
    }

    /** Returns whether a write may begin to wait for the frontier, and records the first that does. */
    boolean tryBeginFrontierWait() {
        firstWaitNanos = Math.min(firstWaitNanos, clock.getAsLong());
        return clock.getAsLong() - firstWaitNanos < FRONTIER_WAIT_NANOS;
    }

    /** Returns the contact time, or {@link Long#MAX_VALUE} while the client is connected. */
    long getContactNanos() {
        return contactNanos;
    }

    /** Returns whether the contact time is too old for a write to start. */
    boolean hasExpired() {
        detectPause();
        return clock.getAsLong() - contactNanos > MAX_AGE_NANOS;
    }

    /** Returns false while the client is connected, or is half-closed and has just accepted replies. */
    boolean mayHaveLeft() {
        return contactNanos != NONE && !(acceptsReplies && clock.getAsLong() - contactNanos < 3 * PROBE_NANOS);
    }

    /** Returns the lower of the current cluster time {@code nowMicros} and the contact time. */
    long limitVersionTime(long nowMicros) {
        detectPause();
        if (contactNanos != NONE && contactMicros == NONE && nowMicros > 0) {
            contactMicros = nowMicros - (clock.getAsLong() - contactNanos) / 1000;
            ownTimestamps = new HashSet<>(ownTimestamps);
            ownTimestamps.removeIf(timestamp -> timestamp <= contactMicros);
        }
        return Math.min(nowMicros, contactMicros);
    }

    void recordOwnWrite(Version version) {
        if (contactNanos != NONE && (contactMicros == NONE || version.timestamp() > contactMicros)) {
            ownTimestamps = ownTimestamps.isEmpty() ? new HashSet<>() : ownTimestamps;
            ownTimestamps.add(version.timestamp());
        }
    }

    /** Returns whether another connection wrote {@code version} after the contact time. */
    boolean isLaterWrite(Version version, long nowMicros) {
        return mayHaveLeft()
                && version.timestamp() > limitVersionTime(nowMicros)
                && !ownTimestamps.contains(version.timestamp());
    }

    private void limitContactTime(long maxNanos) {
        if (maxNanos < contactNanos) {
            setContactTime(maxNanos);
        }
    }

    private void setContactTime(long newNanos) {
        contactNanos = newNanos;
        contactMicros = NONE;
        probeNanos = NONE;
        firstWaitNanos = NONE;
        acceptsReplies = false;
        afterLongPause &= newNanos != NONE;
        ownTimestamps = newNanos == NONE ? Set.of() : ownTimestamps;
    }
}
