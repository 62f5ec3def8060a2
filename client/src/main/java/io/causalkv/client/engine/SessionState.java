package io.causalkv.client.engine;

import io.causalkv.core.context.Context;
import io.causalkv.core.context.Dot;
import io.causalkv.core.wire.Request;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLongFieldUpdater;
import java.util.concurrent.atomic.AtomicReferenceFieldUpdater;
import java.util.function.BooleanSupplier;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The causal past of one session. It belongs to no engine, so a session moves to another site by using that site's
 * engine. Thread-safe.
 */
public final class SessionState {
    /** The start time of a session that has no causal past of its own. */
    public static final long NOT_STARTED = Long.MAX_VALUE;

    private static final AtomicReferenceFieldUpdater<SessionState, Context> CONTEXT =
            AtomicReferenceFieldUpdater.newUpdater(SessionState.class, Context.class, "context");
    private static final AtomicLongFieldUpdater<SessionState> VERSION_FLOOR =
            AtomicLongFieldUpdater.newUpdater(SessionState.class, "versionFloor");
    private static final AtomicLongFieldUpdater<SessionState> START_MICROS =
            AtomicLongFieldUpdater.newUpdater(SessionState.class, "startMicros");

    private volatile Context context;
    private volatile long versionFloor;
    private volatile long startMicros;

    /** What the operations of a stable session have written or read; null for any other session. */
    private @Nullable Context inherited;

    private @Nullable LongUnaryOperator versionTimeMapper;
    private @Nullable BooleanSupplier writeRetryCondition;

    public SessionState() {
        this(Context.EMPTY, 0);
    }

    public SessionState(Context context, long versionFloor) {
        this(context, versionFloor, NOT_STARTED);
    }

    public SessionState(Context context, long versionFloor, long startMicros) {
        this.context = context;
        this.versionFloor = versionFloor;
        this.startMicros = startMicros;
    }

    /**
     * Returns the state for one command of a session that many clients share. Its reads are stable (see {@link
     * Request.Get}). Only one thread may use it.
     */
    public static SessionState createStable(Context context, long versionFloor) {
        var session = new SessionState(context, versionFloor);
        session.inherited = Context.EMPTY;
        return session;
    }

    /** Returns the causal past of the operations' results, which for a stable session may omit its initial context. */
    public Context getInherited() {
        return inherited == null ? context : inherited;
    }

    boolean isStable() {
        return inherited != null;
    }

    /**
     * Replaces the rule for the timestamps of the session's new versions. A proxy uses it to date a write at the time when
     * its own client was last connected. Call it on the engine's thread.
     *
     * @param mapper maps cluster time to a timestamp above every version of the written keys in the session's causal past.
     *     Null restores the default
     */
    public void setVersionTimeMapper(@Nullable LongUnaryOperator mapper) {
        versionTimeMapper = mapper;
    }

    @Nullable
    LongUnaryOperator getVersionTimeMapper() {
        return versionTimeMapper;
    }

    /**
     * Holds back each attempt of a write after its first while {@code condition} is false. A proxy uses it when its own client may
     * have left. Call it on the engine's thread. Null removes the condition.
     */
    public void setWriteRetryCondition(@Nullable BooleanSupplier condition) {
        writeRetryCondition = condition;
    }

    @Nullable
    BooleanSupplier getWriteRetryCondition() {
        return writeRetryCondition;
    }

    /** Returns the timestamp of a version that is assigned at the cluster time {@code nowMicros}. */
    long computeVersionTime(long nowMicros, Context sent) {
        long timeMicros = versionTimeMapper == null ? nowMicros : versionTimeMapper.applyAsLong(nowMicros);
        long floor = versionTimeMapper != null ? 0 : sent.getMaxPosition();
        return Math.max(timeMicros, Math.max(floor, versionFloor) + 1);
    }

    public Context getContext() {
        return context;
    }

    /** Returns the highest timestamp of the session's indeterminate writes, or 0. New versions are above it. */
    public long getVersionFloor() {
        return versionFloor;
    }

    /** Returns the highest position or version timestamp that the session has seen or left in doubt. */
    public long getMaxTimestamp() {
        return Math.max(context.getMaxPosition(), versionFloor);
    }

    /**
     * Returns the cluster time at which the first operation that gave the session a causal past began, 0 if that is unknown, or
     * {@link #NOT_STARTED}. It is no part of the context, which the readers of the session's writes inherit.
     */
    public long getStartMicros() {
        return startMicros;
    }

    public void lowerStartTime(long timeMicros) {
        START_MICROS.accumulateAndGet(this, timeMicros, Math::min);
    }

    /** Returns an ordinary session with the context, the version floor and the start time of this one. */
    public SessionState copyState() {
        return new SessionState(context, versionFloor, startMicros);
    }

    /** As {@link #copyState}, but the copy of a stable session is stable. */
    public SessionState forkState() {
        SessionState fork = copyState();
        fork.inherited = isStable() ? Context.EMPTY : null;
        return fork;
    }

    /** Adds what {@code fork}, a result of {@link #forkState}, has read. */
    public void joinState(SessionState fork) {
        lowerStartTime(fork.startMicros);
        applyRead(Context.EMPTY, fork.context, fork.inherited);
    }

    /** Adds the causal past of {@code other} to this session's. */
    public void mergeState(SessionState other) {
        // A start time is set before its context and read after it, so that no concurrent copy lacks it.
        Context added = other.context;
        lowerStartTime(other.startMicros);
        applyReply(Context.EMPTY, added);
        raiseVersionFloor(other.versionFloor);
    }

    void raiseVersionFloor(long timestamp) {
        VERSION_FLOOR.accumulateAndGet(this, timestamp, Math::max);
    }

    /** Records {@code received}, the context of the reply to a request that carried {@code sent}. */
    void applyReply(Context sent, Context received) {
        applyRead(sent, received, null);
    }

    /** As {@link #applyReply}, for a reply that may name the causal past of its result alone. */
    void applyRead(Context sent, Context received, @Nullable Context resultPast) {
        if (inherited != null) {
            inherited = inherited.uniteWith(resultPast == null ? received : resultPast);
        }
        while (true) {
            Context current = context;
            Context updated = mergeReply(current, sent, received);
            if (updated == current || CONTEXT.compareAndSet(this, current, updated)) {
                return;
            }
        }
    }

    /**
     * Unites {@code current} with {@code received}, without the dots of {@code sent} that the node replaced. A plain
     * union would restore a dot that a requirement now covers, for as long as the session's requests overlap.
     */
    @SuppressWarnings("ReferenceEquality") // Identity shows that no concurrent operation changed the context.
    static Context mergeReply(Context current, Context sent, Context received) {
        if (current == sent) {
            return received;
        }
        Context union = current.uniteWith(received);
        Context united = union.withProvenance(union.getProvenance().removeCheckedOperands(sent, received));
        if (sent.getDotCount() == 0 || united.getDotCount() == received.getDotCount()) {
            return united;
        }
        Dot[] retained = new Dot[united.getDotCount()];
        int retainedCount = 0;
        for (int index = 0; index < retained.length; index++) {
            Dot dot = united.getDot(index);
            if (!sent.listsDot(dot) || received.listsDot(dot)) {
                retained[retainedCount++] = dot;
            }
        }
        return retainedCount == retained.length
                ? united
                : united.removeDots().addDots(Arrays.copyOf(retained, retainedCount));
    }
}
