package io.causalkv.client.engine;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.Versioned;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.ReadValidity;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A hot key's newest reply, and the reads that refresh it. They belong to no session, so the reply's context is the causal
 * past of its version alone.
 */
final class CachedKey {
    /** A reply is served for this long after its request was sent. It spans a refresh interval and any round trip. */
    private static final long MAX_AGE_MICROS = 600_000;

    private static final long IDLE_REFRESH_MICROS = 250_000;
    private static final long ACTIVE_REFRESH_MICROS = 100_000;
    private static final long BUSY_REFRESH_MICROS = 40_000;
    private static final int BUSY_HIT_COUNT = 100;
    private static final long REVIEW_INTERVAL_MICROS = 3_000_000;
    /** If more of the refreshes find a new version, they miss too many to count the reads for each change. */
    private static final double MAX_CHANGED_FRACTION = 0.8;

    private static final int MIN_LATE_MISS_COUNT = 4;

    /** Only a node compacts a context, so a hit does not extend one beyond this many dots. */
    private static final int MAX_DOT_COUNT = 8;

    final Key key;
    /** The largest value that the cache has reserved memory for. */
    final int maxValueBytes;

    private final Dispatcher dispatcher;
    private final HotKeyDetector.Threshold threshold;
    private Reply.@Nullable Value reply;
    private long replyRequestedMicros = Long.MIN_VALUE;
    /** Whether {@code reply} is that of a stable read, which takes no version above the frontier. */
    private boolean replyStable;
    /** Whether a stable session has asked for the key. */
    private boolean readByStableSession;
    /** Until when refreshes serve other sessions, for which a stable one would delay each write by the frontier's lag. */
    private long latestRequiredUntilMicros = Long.MIN_VALUE;
    /** False once a node has refused the key permanently, or its value has outgrown {@code maxValueBytes}. */
    private boolean cacheable = true;

    /** Whether so many sessions have been ahead of the reply that the key is refreshed as a busy one. */
    private boolean refreshedEarly;

    /** The reads that have begun since the refresh in flight was sent, if {@code isConfirming}. */
    private final List<Consumer<Boolean>> waitingReads = new ArrayList<>();

    private boolean isConfirming;
    private long refreshMicros;
    private long refreshHitCount;

    // Since the last review.
    private long reviewMicros;
    private long hitCount;
    private long missCount;
    private int replyCount;
    private int changeCount;

    CachedKey(Dispatcher dispatcher, Key key, int maxValueBytes, HotKeyDetector.Threshold threshold, long nowMicros) {
        this.dispatcher = dispatcher;
        this.key = key;
        this.maxValueBytes = maxValueBytes;
        this.threshold = threshold;
        reviewMicros = nowMicros;
        refreshMicros = nowMicros - IDLE_REFRESH_MICROS;
    }

    /**
     * Returns a reply to a snapshot read under {@code context}, or null if the cached one may be wrong for it.
     *
     * @param isConfirmed whether the read has {@link #tryAwaitRefresh awaited} a refresh
     */
    Reply.@Nullable Value findReply(Context context, boolean stableSession, boolean isConfirmed, long nowMicros) {
        readByStableSession |= stableSession;
        if (!stableSession) {
            latestRequiredUntilMicros = nowMicros + REVIEW_INTERVAL_MICROS;
        }
        Reply.Value cached = reply;
        if (cached == null
                || !cacheable
                || (replyStable && !stableSession)
                || (!isConfirmed && needsConfirmation())
                || nowMicros - replyRequestedMicros > MAX_AGE_MICROS) {
            return null;
        }
        Context inherited = cached.context();
        Context united = context.uniteWith(inherited);
        if (needsCheckByNode(united)
                || united.getDotCount() > Math.max(context.getDotCount(), stableSession ? 0 : MAX_DOT_COUNT)
                || !new ReadValidity(inherited, cached.validUntil(), 0, cached.cappedValidity())
                        .holdsForKey(united, key.getLocator())) {
            missCount++;
            return null;
        }
        hitCount++;
        refreshHitCount++;
        byte[] value = cached.value();
        return new Reply.Value(
                0,
                united,
                cached.version(),
                value == null ? null : value.clone(),
                cached.validUntil(),
                inherited,
                cached.cappedValidity(),
                cached.expiry(),
                cached.lossMicros(),
                false);
    }

    /**
     * Returns false unless the reply needs a confirmation. Otherwise tells {@code onEnd} whether a refresh that was sent after this call
     * has succeeded. Concurrent reads share that refresh.
     */
    boolean tryAwaitRefresh(Consumer<Boolean> onEnd) {
        // A waiting read has no timer, and may wait for two refreshes.
        if (!cacheable
                || !needsConfirmation()
                || waitingReads.size() >= dispatcher.config.maxOperations()
                || dispatcher.config.timeoutMicros() < 2 * MAX_AGE_MICROS) {
            return false;
        }
        waitingReads.add(onEnd);
        confirmReply();
        return true;
    }

    /** No clock of a machine need show that it was suspended, so only a node can tell whether a value has expired meanwhile. */
    private boolean needsConfirmation() {
        return reply != null
                && reply.value() != null
                && (reply.expiry() != Versioned.NO_EXPIRY || reply.hasHashExpiry())
                && !dispatcher.host.isInsideNode();
    }

    private void confirmReply() {
        if (!isConfirming && !waitingReads.isEmpty()) {
            isConfirming = true;
            List<Consumer<Boolean>> reads = List.copyOf(waitingReads);
            waitingReads.clear();
            startRefresh(reads, dispatcher.host.getMonotonicMicros());
        }
    }

    /** Only a node can tell whether a shard dot, or a limit with another stamp than the reply's, covers a lost write. */
    private static boolean needsCheckByNode(Context united) {
        for (int index = 0; index < united.getDotCount(); index++) {
            if (united.getDot(index).isShardDot()) {
                return true;
            }
        }
        return !united.getProvenance().operands().isEmpty();
    }

    /** Returns whether the key still has hits at half the rate that admits it. */
    boolean reviewUsage(long nowMicros) {
        long elapsedMicros = nowMicros - reviewMicros;
        if (!cacheable || elapsedMicros < REVIEW_INTERVAL_MICROS) {
            return cacheable;
        }
        long readCount = hitCount + missCount;
        boolean readMostly = changeCount < MAX_CHANGED_FRACTION * replyCount
                && readCount >= threshold.minReadsPerChange * changeCount;
        long admissionRate = readMostly ? threshold.minReadsPerSecond : HotKeyDetector.FLOOD_READS_PER_SECOND;
        // Until early refreshes have been tried, a miss counts as a hit that they may bring.
        boolean hot =
                HotKeyDetector.reachesRate(2 * (refreshedEarly ? hitCount : readCount), elapsedMicros, admissionRate);
        refreshedEarly |= missCount >= Math.max(MIN_LATE_MISS_COUNT, hitCount / 3);
        reviewMicros = nowMicros;
        missCount = 0;
        hitCount = 0;
        replyCount = 0;
        changeCount = 0;
        return hot;
    }

    void refreshIfDue(long nowMicros) {
        long intervalMicros = refreshedEarly || refreshHitCount >= BUSY_HIT_COUNT
                ? BUSY_REFRESH_MICROS
                : refreshHitCount > 0 ? ACTIVE_REFRESH_MICROS : IDLE_REFRESH_MICROS;
        if (nowMicros - refreshMicros >= intervalMicros) {
            startRefresh(List.of(), nowMicros);
        }
    }

    private void startRefresh(List<Consumer<Boolean>> reads, long nowMicros) {
        refreshMicros = Math.max(nowMicros, refreshMicros + 1);
        refreshHitCount = 0;
        new Refresh(reads).startOperation(nowMicros, nowMicros + MAX_AGE_MICROS);
    }

    private final class Refresh extends Operation {
        private final long requestedMicros = refreshMicros;
        private final boolean stable = readByStableSession && requestedMicros > latestRequiredUntilMicros;

        private final List<Consumer<Boolean>> reads;

        Refresh(List<Consumer<Boolean>> reads) {
            super(CachedKey.this.dispatcher, CachedKey.this.key);
            this.reads = reads;
            quota = dispatcher.refreshQuota;
        }

        @Override
        Request createRequest(long id, boolean lastResort, long nowMicros) {
            return new Request.Get(id, key, Context.EMPTY, Request.ReadMode.CACHE_REFRESH, lastResort, stable);
        }

        @Override
        void completeOperation(Reply received) {
            var value = (Reply.Value) received;
            cacheable &= value.getValueSize() <= maxValueBytes;
            if (cacheable && requestedMicros > replyRequestedMicros) {
                replyCount++;
                changeCount += reply == null || Objects.equals(reply.version(), value.version()) ? 0 : 1;
                reply = value;
                replyStable = stable;
                replyRequestedMicros = requestedMicros;
            }
            resumeReads(true);
        }

        @Override
        void reportFailure(ErrorCode code, String message) {
            cacheable &= code.isRetryable();
            resumeReads(false);
        }

        private void resumeReads(boolean isConfirmed) {
            if (!reads.isEmpty()) {
                reads.forEach(read -> read.accept(isConfirmed));
                isConfirming = false;
                confirmReply();
            }
        }
    }
}
