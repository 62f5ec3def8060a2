package io.causalkv.client.engine;

/**
 * Decides when to ping the bound site while it is available. Pings add about 1% to a busy client's requests, and an
 * idle client sends almost none. A failure is found no later for that, since a late reply causes a ping at once.
 */
final class PingSchedule {
    static final long MIN_INTERVAL_MICROS = 100_000;
    static final long ACTIVE_INTERVAL_MICROS = 1_000_000;
    static final long IDLE_INTERVAL_MICROS = 30_000_000;

    private static final int OPERATIONS_PER_PING = 100;

    /** The interval is at most this fraction of the time for which the site has been available. */
    private static final int AVAILABLE_TIME_DIVISOR = 4;

    private long operationCount;
    private boolean pingRequested;
    /** The time since the last operation or health check, or since the engine's start. */
    private long idleMicros;

    void recordOperation() {
        operationCount++;
        recordUse();
    }

    void recordUse() {
        idleMicros = 0;
    }

    void recordIdleTime(long elapsedMicros) {
        idleMicros += elapsedMicros;
    }

    /**
     * Returns whether the client is idle. It then probes rarely and does not rebind until its next use, because thousands of
     * idle clients would fill the connections of the surviving nodes, and overload those that return.
     */
    boolean isIdle() {
        return idleMicros >= IDLE_INTERVAL_MICROS;
    }

    void requestPing() {
        pingRequested = true;
    }

    /** Returns whether the caller must send a ping now. */
    boolean tryStartPing(long sinceLastPingMicros, long availableMicros) {
        long intervalMicros = pingRequested || operationCount >= OPERATIONS_PER_PING
                ? 0
                : Math.min(
                        availableMicros / AVAILABLE_TIME_DIVISOR,
                        operationCount > 0 ? ACTIVE_INTERVAL_MICROS : IDLE_INTERVAL_MICROS);
        if (sinceLastPingMicros < Math.max(MIN_INTERVAL_MICROS, intervalMicros)) {
            return false;
        }
        operationCount = 0;
        pingRequested = false;
        return true;
    }
}
