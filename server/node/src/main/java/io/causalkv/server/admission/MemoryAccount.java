package io.causalkv.server.admission;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The memory that the clients of all ports hold: received requests, waiting commands and unsent replies. Only the
 * node's loop may use it.
 *
 * <p>Below the limit, any connection may take what it needs. Above it, the account is <em>exhausted</em>, and each
 * connection may hold only its guaranteed share, so small requests still succeed. The shares add up to at most the
 * limit again.
 *
 * <p>A valid request may need more than the limit. It gets it while all other connections together hold at most half of
 * the limit, which is true for at most one such request at a time.
 */
public final class MemoryAccount {
    private static final int MIN_GUARANTEED_BYTES = 2 << 10;
    private static final int MAX_GUARANTEED_BYTES = 32 << 10;

    /** Replaces the stall timeout while the account is exhausted or refuses requests. */
    private static final long EVICTION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A connection that can hold memory. */
    public interface Holder {
        /**
         * Closes the connection if its client has made no progress for {@code timeoutNanos}, or has left a request
         * incomplete for {@link #getStallTimeoutNanos}.
         */
        void closeIfStalled(long timeoutNanos);
    }

    private final long limitBytes;
    private final long loneRequestBytes;
    private final long stallTimeoutNanos;
    private final ConnectionQuota connections;
    private final boolean usesTls;

    /** The charges that were positive at some time since the last check, so idle connections cost no CPU time. */
    private List<Charge> watchedCharges = new ArrayList<>();

    private long usedBytes;

    /** Whether a request has lacked the memory of other connections since the last check. They may hold just under the limit. */
    private boolean hasRefusedRequest;

    MemoryAccount(
            long limitBytes,
            long loneRequestBytes,
            long stallTimeoutNanos,
            ConnectionQuota connections,
            boolean usesTls) {
        this.usesTls = usesTls;
        this.limitBytes = limitBytes;
        this.loneRequestBytes = loneRequestBytes;
        this.stallTimeoutNanos = stallTimeoutNanos;
        this.connections = connections;
    }

    /** Returns the charge of a new connection, which must set it to 0 when it closes. */
    public Charge createCharge(Holder holder) {
        return new Charge(holder);
    }

    public boolean isExhausted() {
        return usedBytes > limitBytes;
    }

    /** Returns whether there is memory for uses that no request needs. */
    public boolean isMostlyFree() {
        return usedBytes < limitBytes / 4;
    }

    /** Returns what one connection may hold while the account is exhausted. */
    public int getGuaranteedBytes() {
        return Math.clamp(limitBytes / Math.max(1, connections.getCount()), MIN_GUARANTEED_BYTES, MAX_GUARANTEED_BYTES);
    }

    /** Returns the size of one read of a client's socket. An incomplete TLS record retains that buffer without a charge. */
    int getMaxReadBytes() {
        if (isExhausted()) {
            return getGuaranteedBytes();
        }
        return usesTls
                ? Math.clamp(limitBytes / Math.max(1, connections.getCount()), MIN_GUARANTEED_BYTES, Integer.MAX_VALUE)
                : Integer.MAX_VALUE;
    }

    public long getLimitBytes() {
        return limitBytes;
    }

    /** Returns the time that a client has for a whole request, however short of memory the node is. */
    public long getStallTimeoutNanos() {
        return stallTimeoutNanos;
    }

    public long getUsedBytes() {
        return usedBytes;
    }

    /** Lets each connection that holds memory check its client's progress. Call it several times a second. */
    public void closeStalledConnections() {
        List<Charge> charges = watchedCharges;
        watchedCharges = new ArrayList<>();
        boolean isMemoryNeeded = hasRefusedRequest;
        hasRefusedRequest = false;
        for (Charge charge : charges) {
            charge.holder.closeIfStalled(
                    isMemoryNeeded || isExhausted()
                            ? Math.min(EVICTION_TIMEOUT_NANOS, stallTimeoutNanos)
                            : stallTimeoutNanos);
            charge.watched = false;
            charge.watchIfPositive();
        }
    }

    /** The memory that one connection holds. */
    public final class Charge {
        private final Holder holder;
        private long byteCount;
        private boolean watched;

        private Charge(Holder holder) {
            this.holder = holder;
        }

        /** Returns whether the connection may hold {@code additionalBytes} more than it does. */
        public boolean canAdd(long additionalBytes) {
            return usedBytes + additionalBytes <= limitBytes || byteCount + additionalBytes <= getGuaranteedBytes();
        }

        /** Returns whether the connection's oldest request may hold {@code additionalBytes} more beyond the limit. If other connections prevent that, the next check closes the stalled ones. */
        public boolean canAddAlone(long additionalBytes) {
            boolean isAlone = usedBytes - byteCount <= limitBytes / 2;
            hasRefusedRequest |= !isAlone;
            return isAlone && byteCount + additionalBytes <= loneRequestBytes;
        }

        public void addBytes(long additionalBytes) {
            usedBytes += additionalBytes;
            byteCount += additionalBytes;
            watchIfPositive();
        }

        public void setBytes(long newByteCount) {
            addBytes(newByteCount - byteCount);
        }

        private void watchIfPositive() {
            if (byteCount > 0 && !watched) {
                watched = true;
                watchedCharges.add(this);
            }
        }
    }
}
