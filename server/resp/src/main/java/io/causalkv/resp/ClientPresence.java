package io.causalkv.resp;

import io.causalkv.core.Version;
import io.causalkv.server.admission.PauseDetector.Pause;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Tracks the <em>contact time</em> of a connection: the last time at which its client is known to have waited for its
 * replies. From then on the client may have written the same keys elsewhere, and the connection's writes must lose.
 *
 * <p>A closed socket looks like a half-closed one until it answers a reply with a reset, which fails the next write.
 * After a pause of the node, or behind a backlog of input, an open socket proves nothing either, because the end of its input may still be unread.
 */
final class ClientPresence {
    /** For how long after the contact time a write may start. */
    static final long MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** Allows for the longest short pause, the recovery of the site's session after it, and a probe. */
    private static final long MAX_UNDECIDED_NANOS = TimeUnit.SECONDS.toNanos(9);

    /** Exceeds the round trip to a client, after which the reset for a reply has arrived. */
    private static final long PROBE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** Close to {@link #MAX_AGE_NANOS}, because only four bytes of a reply are known before its command ends. */
    private static final long PROBE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(4);

    /** The time of continuous reading after which the node has reached an end of the input that waited behind data. */
    private static final long READ_TO_END_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** For how long a reply stands for a connected client while the end of the input may be hidden. At most the shortest pause. */
    private static final long MAX_SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /**
     * If the contact time precedes its arrival by less than this, a write may be dated at it. At most the shortest pause, and
     * well below the second by which an import's versions precede its start.
     */
    private static final long RECENT_CONTACT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** The shortest pause. Outside one, the node sees an end of the input within this time of its arrival. */
    private static final long MAX_END_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** The longest timer tick of Linux, by which {@link SocketState#inputAgeNanos} can be too high or too low. */
    private static final long KERNEL_TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** For how long an open socket need not be queried again for the versions of one command. */
    private static final long SOCKET_QUERY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** Half of the default receive window of Linux. Less input than this has not waited in the client's kernel. */
    private static final int MIN_RECEIVE_WINDOW_BYTES = 32 << 10;

    /** Below {@link #MAX_AGE_NANOS}, so that a long series of brief pauses does not expire a command that has just arrived. */
    private static final long MAX_BRIEF_BACKLOG_AGE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final long NONE = Long.MAX_VALUE;

    /**
     * The kernel's state of the socket, which is current even if the node has been paused.
     *
     * @param isEstablished false once the end of the input or a reset has arrived
     * @param inputAgeNanos the time since the last data arrived
     */
    record SocketState(boolean isEstablished, long inputAgeNanos) {}

    private final LongSupplier clock;
    private final Supplier<@Nullable Pause> pauseFinder;
    private final Supplier<@Nullable Pause> briefPauseFinder;
    private final BooleanSupplier acknowledgmentCheck;
    private final Supplier<@Nullable SocketState> socketStateReader;

    /** The versions of the connection's own writes that may be above {@link #contactMicros}. */
    private Set<Version> ownVersions = Set.of();

    /** {@link #NONE} while the client is connected. */
    private long contactNanos = NONE;

    /** The contact time as cluster time, once a write has needed it. */
    private long contactMicros = NONE;

    /** The time of a reply for which the reset may not have arrived yet. */
    private long probeNanos = NONE;

    /** The time of the last reply or command that shows that the client was connected. */
    private long evidenceNanos = Long.MIN_VALUE;

    private long lastReplyNanos;
    private long lastInputNanos;

    /** The earliest time of an end of the input that may wait behind the data that the node has left unread. */
    private long backlogStartNanos = NONE;

    /** When the node last resumed reading that data. */
    private long backlogEndNanos = NONE;

    /** Since when the socket has been read without interruption. */
    private long readingSinceNanos;

    /** The connection was established at this time or later, which may be long before the node accepted it. */
    private long connectedNanos = Long.MIN_VALUE;

    /** Whether the contact time is the start of a pause that most clients do not wait for, and that the connection has seen. */
    private boolean afterLongPause;

    /** The start of the earliest pause that may have delayed input since the client last counted as connected. */
    private long pauseStartNanos = NONE;

    /** Whether a brief pause has delayed input, so that the contact time may precede its arrival. */
    private boolean wasReadLate;

    private long bytesSinceBriefPause;

    /** A time by which the kernel had received the last data of the input, which a paused node reads much later. */
    private long lastReceiptNanos = NONE;

    /** The last time at which the kernel had not received the end of the input. */
    private long lastEstablishedNanos = Long.MIN_VALUE;

    private long firstRefusalNanos = NONE;
    private long lastRefusalNanos = Long.MIN_VALUE;
    private boolean inputEnded;
    private boolean closed;
    private boolean acceptsReplies;

    /**
     * @param pauseFinder also refreshes {@code clock}
     * @param acknowledgmentCheck returns true only if the socket is open in both directions, and the client's kernel has acknowledged all that was sent
     * @param socketStateReader returns null once the node has closed the socket
     */
    ClientPresence(
            LongSupplier clock,
            Supplier<@Nullable Pause> pauseFinder,
            Supplier<@Nullable Pause> briefPauseFinder,
            BooleanSupplier acknowledgmentCheck,
            Supplier<@Nullable SocketState> socketStateReader) {
        this.socketStateReader = socketStateReader;
        this.acknowledgmentCheck = acknowledgmentCheck;
        this.clock = clock;
        this.pauseFinder = pauseFinder;
        this.briefPauseFinder = briefPauseFinder;
    }

    /** Records that the connection was established {@code ageNanos} ago. */
    void recordConnectionAge(long ageNanos) {
        connectedNanos = clock.getAsLong() - ageNanos;
    }

    /** Records received bytes. {@code wasIdle} is true if all earlier commands have been answered. */
    void recordInput(boolean wasIdle) {
        if (wasIdle && !inputEnded) {
            setContactTime(NONE);
            evidenceNanos = pauseFinder.get() == null ? clock.getAsLong() : evidenceNanos;
        }
        detectPause();
        lastInputNanos = clock.getAsLong();
    }

    void countInputBytes(int byteCount) {
        bytesSinceBriefPause = briefPauseFinder.get() == null ? 0 : bytesSinceBriefPause + byteCount;
    }

    /**
     * Treats input that may have filled the receive buffer during a brief pause as a backlog that began with the pause.
     * Call it after {@link #countInputBytes}.
     *
     * @param mayHaveUnreadInput whether the last read may have left data in the socket
     */
    void detectBacklogFromBriefPause(boolean mayHaveUnreadInput) {
        if (inputEnded || !(mayHaveUnreadInput || bytesSinceBriefPause >= MIN_RECEIVE_WINDOW_BYTES)) {
            return;
        }
        Pause pause = pauseFinder.get();
        Pause briefPause = briefPauseFinder.get();
        // Both finders report a long pause, which detectBlindPeriod handles.
        if (briefPause == null
                || (pause != null && briefPause.lastEndNanos() <= pause.lastEndNanos() + KERNEL_TICK_NANOS)) {
            return;
        }
        // A closed socket answers a reply from after the pause with a reset, which no backlog delays.
        if (wasConnectedDuring(briefPause) && lastReplyNanos < briefPause.lastEndNanos()) {
            long startNanos = Math.max(briefPause.startNanos(), clock.getAsLong() - MAX_BRIEF_BACKLOG_AGE_NANOS);
            recordBacklog(true);
            limitContactTime(Math.max(startNanos, lastReplyNanos));
            wasReadLate = true;
        }
    }

    void recordReading(boolean isReading) {
        readingSinceNanos = isReading ? Math.min(readingSinceNanos, clock.getAsLong()) : NONE;
    }

    /** Records whether the node leaves input in the socket, where it can hold back the end of the input. */
    void recordBacklog(boolean hasBacklog) {
        if (hasBacklog) {
            endBacklogIfRead();
            backlogStartNanos = Math.min(backlogStartNanos, clock.getAsLong() - READ_TO_END_NANOS);
            backlogEndNanos = NONE;
        } else if (backlogStartNanos != NONE) {
            backlogEndNanos = Math.min(backlogEndNanos, clock.getAsLong());
        }
    }

    private void endBacklogIfRead() {
        if (backlogEndNanos != NONE && clock.getAsLong() - backlogEndNanos >= READ_TO_END_NANOS) {
            backlogStartNanos = NONE;
            backlogEndNanos = NONE;
        }
    }

    /** Queries the kernel for an end of the input that has arrived since the loop last polled the socket. */
    void detectEndOfInput() {
        if (inputEnded) {
            return;
        }
        long queryNanos = clock.getAsLong();
        SocketState socket = socketStateReader.get();
        if (socket != null && socket.isEstablished()) {
            lastEstablishedNanos = queryNanos;
        } else {
            recordEndOfInput();
        }
    }

    /** Sets the contact time to the earliest time at which the end can have arrived, since a pause may be too short to detect. */
    void recordEndOfInput() {
        long queryNanos = clock.getAsLong();
        SocketState socket = socketStateReader.get();
        detectPause();
        Pause pause = pauseFinder.get();
        long nowNanos = clock.getAsLong();
        if (socket != null && !inputEnded) {
            // Rounded up, because the write must beat those that were acknowledged before it was sent.
            lastReceiptNanos = nowNanos - Math.max(0, socket.inputAgeNanos() - KERNEL_TICK_NANOS);
        }
        if (pause != null) {
            limitContactTime(pause.startNanos());
            recordPause(pause);
        } else if (!inputEnded) {
            long minEndNanos = nowNanos - MAX_END_DELAY_NANOS;
            if (socket != null) {
                wasReadLate |= lastInputNanos > lastReceiptNanos;
                long minReceiptNanos = queryNanos - socket.inputAgeNanos() - KERNEL_TICK_NANOS;
                minEndNanos = Math.max(minEndNanos, wasReadLate ? minReceiptNanos : lastReceiptNanos);
            }
            Pause briefPause = briefPauseFinder.get();
            if (briefPause != null && wasConnectedDuring(briefPause)) {
                // The receive time is no bound, because a full receive buffer delays the data of a closed socket.
                wasReadLate = true;
                minEndNanos = Math.min(minEndNanos, briefPause.startNanos());
                if (bytesSinceBriefPause >= MIN_RECEIVE_WINDOW_BYTES) {
                    recordPause(briefPause);
                }
            }
            limitContactTime(Math.max(minEndNanos, lastEstablishedNanos));
        }
        inputEnded = true;
    }

    private boolean wasConnectedDuring(Pause pause) {
        return connectedNanos < pause.lastEndNanos() + KERNEL_TICK_NANOS;
    }

    private void recordPause(@Nullable Pause pause) {
        if (pause != null && wasConnectedDuring(pause)) {
            pauseStartNanos = Math.min(pauseStartNanos, pause.startNanos());
        }
    }

    /** Returns whether a pause may have delayed a command that was read by {@code inputNanos}. */
    boolean mayBeDelayedByPause(long inputNanos) {
        return inputNanos > pauseStartNanos;
    }

    void recordClose() {
        closed = true;
        acceptsReplies = false;
        recordEndOfInput();
        if (backlogStartNanos != NONE) {
            // The client left before the reply that has caused the reset.
            limitContactTime(clock.getAsLong() - MAX_SILENCE_NANOS);
        }
    }

    /** Records that the socket has accepted bytes, so the client had not reset the connection for earlier ones. */
    void recordSentReply() {
        lastReplyNanos = clock.getAsLong();
        detectBlindPeriod();
        if (closed) {
            return;
        }
        if (clock.getAsLong() - probeNanos >= PROBE_NANOS) {
            boolean isDraining = isOpenAfterShortPause() && pauseFinder.get() != null;
            evidenceNanos = probeNanos;
            setContactTime(inputEnded || isDraining ? probeNanos : NONE);
            acceptsReplies = !isDraining;
        }
        if (contactNanos == NONE) {
            evidenceNanos = clock.getAsLong();
            ownVersions = Set.of();
        } else {
            probeNanos = Math.min(probeNanos, clock.getAsLong());
        }
    }

    /** Call it shortly after each pause for a connection that has unanswered commands. */
    void detectPause() {
        if (isOpenAfterShortPause() && probeNanos != NONE && acknowledgmentCheck.getAsBoolean()) {
            evidenceNanos = lastReplyNanos;
            setContactTime(NONE);
        }
        detectBlindPeriod();
    }

    /** While the end of the input may be hidden, the client counts as connected only shortly after a reply. */
    private void detectBlindPeriod() {
        Pause pause = pauseFinder.get();
        long nowNanos = clock.getAsLong();
        endBacklogIfRead();
        long blindSinceNanos =
                Math.min(pause == null ? NONE : pause.startNanos(), inputEnded ? NONE : backlogStartNanos);
        if (blindSinceNanos != NONE) {
            long lastSeenNanos = Math.max(blindSinceNanos, evidenceNanos);
            if (nowNanos - lastSeenNanos >= MAX_SILENCE_NANOS) {
                limitContactTime(lastSeenNanos);
                recordPause(pause);
                afterLongPause |= pause != null
                        && pause.maxDurationNanos() > MAX_AGE_NANOS
                        && connectedNanos < pause.longestEndNanos();
            }
        } else if (isOpenAfterShortPause() && nowNanos - readingSinceNanos >= READ_TO_END_NANOS) {
            setContactTime(NONE);
        }
    }

    /** Returns whether the socket may soon show that the client is still connected. */
    boolean isUndecided() {
        detectPause();
        long nowNanos = clock.getAsLong();
        return isOpenAfterShortPause()
                && (nowNanos - Math.max(contactNanos, connectedNanos) < MAX_UNDECIDED_NANOS
                        || (firstRefusalNanos != NONE && nowNanos - firstRefusalNanos < 2 * PROBE_NANOS));
    }

    /** Records that a write has failed for lack of evidence. Its error is a probe, for which the next writes wait. */
    void recordRefusal() {
        lastRefusalNanos = clock.getAsLong();
        firstRefusalNanos = Math.min(firstRefusalNanos, lastRefusalNanos);
    }

    /** Returns whether it is too early for another reply to show that a half-closed client has accepted the previous one. */
    boolean awaitsProbe() {
        return inputEnded
                && clock.getAsLong() - PROBE_NANOS
                        < (probeNanos == NONE ? lastRefusalNanos : Math.max(probeNanos, lastRefusalNanos));
    }

    /** Returns whether the contact time of an open socket will soon expire unless the node sends something. */
    boolean needsProbe() {
        return isOpenAfterShortPause() && probeNanos == NONE && clock.getAsLong() - contactNanos >= PROBE_DELAY_NANOS;
    }

    /** Returns whether the socket is being read to its end, which decides without a reply. */
    boolean isDecidedByReading() {
        return isUndecided() && readingSinceNanos != NONE && backlogStartNanos == NONE;
    }

    private boolean isOpenAfterShortPause() {
        return contactNanos != NONE && !inputEnded && !afterLongPause;
    }

    /**
     * Returns whether a write that was read by {@code inputNanos} can have a version at the contact time that is above
     * {@code minTimestamp}, and that loses only to concurrent and later writes.
     */
    boolean canDateWrite(long minTimestamp, long inputNanos, long nowMicros) {
        return minTimestamp < limitVersionTime(nowMicros) && hadArrivedByContactTime(inputNanos);
    }

    private boolean hadArrivedByContactTime(long inputNanos) {
        return wasReadLate
                ? Math.min(inputNanos, lastReceiptNanos) <= contactNanos
                : inputNanos - contactNanos < RECENT_CONTACT_NANOS;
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
            contactMicros = toClusterTime(contactNanos, nowMicros);
            ownVersions = new HashSet<>(ownVersions);
            ownVersions.removeIf(version -> version.timestamp() <= contactMicros);
        }
        return Math.min(nowMicros, contactMicros);
    }

    /** Returns a time by which the client had sent every command that the node has read. */
    long getLastInputNanos() {
        return lastInputNanos;
    }

    /**
     * Returns the lowest cluster time for a write that was read by {@code inputNanos}: its arrival, because it must beat
     * the imports and abandoned writes from before it was sent. Returns 0 if the contact time is about as late, or if the
     * write can no longer be acknowledged.
     */
    long computeMinVersionTime(long inputNanos, long nowMicros) {
        return hadArrivedByContactTime(inputNanos) ? 0 : computeArrivalTime(inputNanos, nowMicros);
    }

    /** Returns the cluster time by which a command read by {@code inputNanos} had arrived, or 0 if it can no longer be acknowledged. */
    long computeArrivalTime(long inputNanos, long nowMicros) {
        return closed ? 0 : toClusterTime(Math.min(inputNanos, lastReceiptNanos), nowMicros);
    }

    long toClusterTime(long timeNanos, long nowMicros) {
        return nowMicros - (clock.getAsLong() - timeNanos) / 1000;
    }

    /** Returns the function from cluster time to the version time of a write that was read by {@code inputNanos}. */
    LongUnaryOperator createVersionTimeLimiter(long inputNanos) {
        return nowMicros -> {
            detectPause();
            if (clock.getAsLong() - SOCKET_QUERY_INTERVAL_NANOS > lastEstablishedNanos) {
                detectEndOfInput();
            }
            return Math.max(limitVersionTime(nowMicros), computeMinVersionTime(inputNanos, nowMicros));
        };
    }

    void recordOwnWrite(Version version) {
        if ((contactNanos != NONE || backlogStartNanos != NONE)
                && (contactMicros == NONE || version.timestamp() > contactMicros)) {
            ownVersions = ownVersions.isEmpty() ? new HashSet<>() : ownVersions;
            ownVersions.add(version);
        }
    }

    /** Returns whether another connection wrote {@code version} after the contact time. */
    boolean isLaterWrite(Version version, long nowMicros) {
        return mayHaveLeft() && version.timestamp() > limitVersionTime(nowMicros) && !ownVersions.contains(version);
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
        firstRefusalNanos = NONE;
        acceptsReplies = false;
        afterLongPause &= newNanos != NONE;
        wasReadLate &= newNanos != NONE;
        pauseStartNanos = newNanos == NONE ? NONE : pauseStartNanos;
        ownVersions = newNanos == NONE && backlogStartNanos == NONE ? Set.of() : ownVersions;
    }
}
