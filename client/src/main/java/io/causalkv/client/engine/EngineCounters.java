package io.causalkv.client.engine;

/** Totals since an engine started. Only the engine's thread may read them. */
public final class EngineCounters {
    long attemptCount;
    long hedgeCount;
    long rebindCount;

    /** The timers of operations that have expired. */
    long timerCount;

    EngineCounters() {}

    /** Returns the requests sent for operations, including retries and hedges. */
    public long getAttemptCount() {
        return attemptCount;
    }

    /** Returns the attempts sent while another attempt of the same operation was in flight. */
    public long getHedgeCount() {
        return hedgeCount;
    }

    /** Returns the moves away from an unavailable site. */
    public long getRebindCount() {
        return rebindCount;
    }
}
