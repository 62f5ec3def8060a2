package io.causalkv.server.admission;

import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;

/**
 * Sizes the reads of a socket by its recent reads, and limits them to the guaranteed share while the {@link
 * MemoryAccount} is exhausted. A connection can pause only after a read, so without that limit thousands of connections
 * would each take one buffer of the maximum size. A TLS handshake reads on another thread, which may see an outdated
 * account; that only changes the size of a read.
 */
public final class ReadAllocator extends DefaultMaxMessagesRecvByteBufAllocator {
    private static final int MIN_READ_BYTES = 2 << 10;

    private final MemoryAccount memory;
    private int maxReadBytes;
    private boolean exempt;

    /** {@code maxReadCount} bounds the reads of one socket in one iteration of the loop. */
    public ReadAllocator(MemoryAccount memory, int maxReadBytes, int maxReadCount) {
        super(maxReadCount);
        this.memory = memory;
        this.maxReadBytes = maxReadBytes;
    }

    public void setMaxReadBytes(int value) {
        maxReadBytes = value;
    }

    /** Lifts the limit for the socket of a peer, which clients must not slow down. */
    public void exemptFromAccount() {
        exempt = true;
    }

    @Override
    public ExtendedHandle newHandle() {
        return new MaxMessageHandle() {
            private int readBytes = MIN_READ_BYTES;

            @Override
            public int guess() {
                return exempt ? readBytes : Math.min(readBytes, memory.getMaxReadBytes());
            }

            @Override
            public void lastBytesRead(int byteCount) {
                super.lastBytesRead(byteCount);
                // A decaying maximum with room to spare, so that one read usually empties the socket.
                readBytes = Math.clamp(Math.max(4L * byteCount, readBytes * 3L / 4), MIN_READ_BYTES, maxReadBytes);
            }
        };
    }
}
