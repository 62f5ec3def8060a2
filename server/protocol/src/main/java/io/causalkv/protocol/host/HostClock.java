package io.causalkv.protocol.host;

/** The host's clocks. Both may be cached for one iteration of the event loop. */
public interface HostClock {
    /** Returns a time that never decreases, with an arbitrary nonnegative origin. */
    long getMonotonicMicros();

    /** Makes {@link #getMonotonicMicros} current, if the host caches it. */
    default void refreshMonotonicClock() {}

    /** Returns the time since 1970, which may be wrong by any amount and may jump. */
    long getWallClockMicros();
}
