package io.causalkv.protocol.transfer;

import io.causalkv.protocol.node.LocalNode;

/**
 * Limits the rate at which a node receives whole ranges, from all peers together, to that of the cluster map. It is a token bucket
 * that may go into debt. In debt the node confirms no chunk and starts no transfer, and the windows bound what still arrives.
 */
final class CopyThrottle {
    /** Unused time up to this much makes up for the round trips in which no chunk arrives. */
    private static final long MAX_CREDIT_MICROS = 500_000;

    /** The fewest transfers reach the rate at round trips of up to 500 ms. */
    private static final int WINDOWS_PER_SECOND = 8;

    /** About half of what one transfer achieves. More transfers than the rate needs would only lose more to an interruption. */
    private static final int MEGABYTES_PER_TRANSFER = 8;

    private static final int MIN_TRANSFER_COUNT = 4;
    private static final int MAX_TRANSFER_COUNT = 32;

    private final LocalNode node;
    private long creditBytes;
    private long refilledAtMicros;

    CopyThrottle(LocalNode node) {
        this.node = node;
        refilledAtMicros = node.getMonotonicMicros();
    }

    /** Returns the unconfirmed bytes at which a source stops one transfer. */
    static long getWindowBytes(LocalNode node) {
        return getBytesPerMicrosecond(node) * 1_000_000 / WINDOWS_PER_SECOND;
    }

    /** Returns the number of pieces that all repairs of the node should copy at once. */
    int getTransferCount() {
        return Math.clamp(
                getBytesPerMicrosecond(node) / MEGABYTES_PER_TRANSFER, MIN_TRANSFER_COUNT, MAX_TRANSFER_COUNT);
    }

    void chargeBytes(long byteCount) {
        refillCredit();
        creditBytes -= byteCount;
    }

    boolean hasCredit() {
        refillCredit();
        return creditBytes >= 0;
    }

    private void refillCredit() {
        long nowMicros = node.getMonotonicMicros();
        long rate = getBytesPerMicrosecond(node);
        long elapsedMicros =
                Math.clamp(nowMicros - refilledAtMicros, 0, Integer.MAX_VALUE); // The product must not overflow.
        creditBytes = Math.min(rate * MAX_CREDIT_MICROS, creditBytes + rate * elapsedMicros);
        refilledAtMicros = nowMicros;
    }

    private static long getBytesPerMicrosecond(LocalNode node) {
        return node.getMap().getProperties().replacementPolicy().copyMegabytesPerSecond();
    }
}
