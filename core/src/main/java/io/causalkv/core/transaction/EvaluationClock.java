package io.causalkv.core.transaction;

import io.causalkv.core.Versioned;

/**
 * Decides for one evaluation whether an expiry has passed. As for a get, it has once the frontier has reached it. If the leader's
 * time has reached an expiry and the frontier has not, the evaluation is invalid, and must be repeated after {@link
 * #getAwaitedExpiry}.
 */
public final class EvaluationClock {
    private final long frontierMicros;
    private final long startMicros;
    private final long revision;
    private long passedExpiry;
    private long awaitedExpiry;

    /**
     * Requires that neither of the other times exceeds {@code revision}.
     *
     * @param startMicros the time of the transaction's first evaluation. An item that expires later counts as live unless the
     *     transaction would keep it alive, so that a partition whose items expire continually can still be read
     * @param revision the write time of the results, from which a time to live counts
     */
    public EvaluationClock(long frontierMicros, long startMicros, long revision) {
        this.frontierMicros = frontierMicros;
        this.startMicros = startMicros;
        this.revision = revision;
    }

    /** Returns the latest expiry that was found to have passed, or 0. The outcome depends on the frontier up to it. */
    public long getPassedExpiry() {
        return passedExpiry;
    }

    /** Returns the timestamp that the frontier must reach before another evaluation, or 0 if this one is valid. */
    public long getAwaitedExpiry() {
        return awaitedExpiry;
    }

    long getFrontierMicros() {
        return frontierMicros;
    }

    long getRevision() {
        return revision;
    }

    /** {@code expiry} may be {@link Versioned#NO_EXPIRY}. */
    boolean hasPassed(long expiry) {
        if (expiry <= frontierMicros) {
            passedExpiry = Math.max(passedExpiry, expiry);
            return true;
        }
        if (expiry <= startMicros) {
            awaitedExpiry = Math.max(awaitedExpiry, expiry);
        }
        return false;
    }

    /** Records that the results are valid only if they are written before {@code expiry}, unless that has passed. */
    void requireWriteBefore(long expiry) {
        if (expiry > frontierMicros && expiry <= revision) {
            awaitedExpiry = Math.max(awaitedExpiry, expiry);
        }
    }
}
