package io.causalkv.simulator.host;

import io.causalkv.simulator.runtime.Environment;

/** The latency and free space of one node's disk. Each degradation lasts until a given time. */
public final class DiskTiming {
    private final Environment environment;
    private final long latencyMicros;
    private long stalledUntilMicros;
    private long reserveUntilMicros;
    private long fullUntilMicros;
    private long slowUntilMicros;
    private long minSlowLatencyMicros;
    private long maxSlowLatencyMicros;

    DiskTiming(Environment environment, long latencyMicros) {
        this.environment = environment;
        this.latencyMicros = latencyMicros;
    }

    /** Blocks every operation that starts before {@code endMicros}. */
    public void stallUntil(long endMicros) {
        stalledUntilMicros = Math.max(stalledUntilMicros, endMicros);
    }

    /** Makes the version store report that it is full. */
    public void fillUntil(long endMicros) {
        fullUntilMicros = Math.max(fullUntilMicros, endMicros);
    }

    /** As {@link #fillUntil}, but logged writes still settle. */
    public void enterReserveUntil(long endMicros) {
        reserveUntilMicros = endMicros;
    }

    boolean isInReserve() {
        return environment.getNowMicros() < reserveUntilMicros;
    }

    public void slowDownUntil(long endMicros, long maxLatencyMicros) {
        slowDownUntil(endMicros, 1, maxLatencyMicros);
    }

    public void slowDownUntil(long endMicros, long minLatencyMicros, long maxLatencyMicros) {
        slowUntilMicros = Math.max(slowUntilMicros, endMicros);
        minSlowLatencyMicros = minLatencyMicros;
        maxSlowLatencyMicros = maxLatencyMicros;
    }

    boolean isFull() {
        return environment.getNowMicros() < fullUntilMicros;
    }

    /** Returns the duration of an operation that starts now. */
    long drawDurationMicros() {
        long nowMicros = environment.getNowMicros();
        boolean isSlow = nowMicros < slowUntilMicros;
        return Math.max(0, stalledUntilMicros - nowMicros)
                + environment
                        .random()
                        .drawBetween(isSlow ? minSlowLatencyMicros : 1, isSlow ? maxSlowLatencyMicros : latencyMicros);
    }
}
