package io.causalkv.client.transport;

import java.util.concurrent.TimeUnit;

/** The progress of the latest large frame in one direction of a socket. */
final class TransferProgress {
    private static final long MIN_IDLE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long MAX_IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** A younger transfer may be in TCP's slow start, so its rate predicts nothing. */
    private static final long MIN_RATE_SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final long NO_REQUEST = -1;

    private final int bufferedBytes;
    private final double safetyFactor;

    private long requestId = NO_REQUEST;
    private long startNanos;
    private long progressNanos;
    private int transferredBytes;
    private int remainingBytes;

    /** Tracks frames whose recorded bytes have arrived. */
    TransferProgress() {
        this(0, 1);
    }

    /**
     * Tracks frames whose last {@code bufferedBytes} recorded bytes have not crossed the link yet. The predicted remaining
     * time is multiplied by {@code safetyFactor}.
     */
    TransferProgress(int bufferedBytes, double safetyFactor) {
        this.bufferedBytes = bufferedBytes;
        this.safetyFactor = safetyFactor;
    }

    /** Records that {@code byteCount} of the {@code frameBytes} of the frame for request {@code id} have moved. */
    void recordProgress(long id, int byteCount, int frameBytes, long nowNanos) {
        startNanos = id == requestId ? startNanos : nowNanos;
        requestId = id;
        progressNanos = nowNanos;
        transferredBytes = byteCount;
        remainingBytes = frameBytes - byteCount;
    }

    /**
     * Returns whether the frame for request {@code id} is probably still moving, at a rate that completes it within {@code
     * timeoutMicros}. The idle timeout grows with the duration of the transfer, because a slow link needs longer to drain
     * the buffers that follow the socket.
     */
    boolean isActive(long id, long timeoutMicros, long nowNanos) {
        long durationNanos = progressNanos - startNanos;
        long idleTimeoutNanos = Math.min(
                Math.max(durationNanos, remainingBytes == 0 ? 0 : MIN_IDLE_TIMEOUT_NANOS), MAX_IDLE_TIMEOUT_NANOS);
        return id == requestId
                && nowNanos - progressNanos < idleTimeoutNanos
                && (durationNanos < MIN_RATE_SAMPLE_NANOS || predictRemainingMicros(durationNanos) <= timeoutMicros);
    }

    private double predictRemainingMicros(long durationNanos) {
        int deliveredBytes = Math.max(1, transferredBytes - bufferedBytes);
        int undeliveredBytes = transferredBytes + remainingBytes - deliveredBytes;
        return safetyFactor * durationNanos / 1000 * undeliveredBytes / deliveredBytes;
    }
}
