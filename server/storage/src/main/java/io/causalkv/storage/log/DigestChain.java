package io.causalkv.storage.log;

import io.causalkv.protocol.host.DurableLog;
import java.util.ArrayList;
import java.util.List;

/** Chains the checksums of a log's frames, so that two copies of a log that have diverged have different digests. */
final class DigestChain {
    /** That of an empty log, and of a checkpoint from a release without digests. */
    static final long INITIAL_DIGEST = 1;

    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

    /** The digests of the frames before {@link #firstFrameNumber}, and before each later frame. */
    private final List<Long> digests = new ArrayList<>();

    private final long firstFrameNumber;

    DigestChain(long firstFrameNumber, long digest) {
        this.firstFrameNumber = firstFrameNumber;
        digests.add(digest);
    }

    /** For one {@code checksum} this is a bijection, so equal frames never hide an earlier difference. */
    static long extendDigest(long digest, int checksum) {
        return Long.rotateLeft((digest + Integer.toUnsignedLong(checksum)) * MULTIPLIER, Integer.SIZE - 1);
    }

    void addFrame(int checksum) {
        digests.add(extendDigest(digests.getLast(), checksum));
    }

    long getLastDigest() {
        return digests.getLast();
    }

    /** Returns the digest of the frames before {@code frameNumber}, or {@link DurableLog#UNKNOWN_DIGEST}. */
    long findDigest(long frameNumber) {
        return frameNumber >= firstFrameNumber && frameNumber - firstFrameNumber < digests.size()
                ? digests.get((int) (frameNumber - firstFrameNumber))
                : DurableLog.UNKNOWN_DIGEST;
    }
}
