package io.causalkv.client.engine;

/**
 * An estimate of the median by which a node's recent replies were late. Each reply moves it by a small step, so a few slow requests
 * do not raise it. The least delay would miss a node that is cold, since some of its replies are always on time.
 */
final class MedianDelay {
    /** The polls of a busy node delay its replies by up to this much, which must change no route. */
    static final long TOLERANCE_MICROS = 5_000;

    private static final long MIN_STEP_MICROS = 50;
    private static final int STEP_DIVISOR = 64;

    /** Without replies the estimate decays with this time constant, so that a node which has lost its requests is tried again. */
    private static final long DECAY_MICROS = 800_000;

    private long medianMicros;

    /** Returns the part of the median above {@link #TOLERANCE_MICROS}. */
    long getExcessMicros() {
        return Math.max(0, medianMicros - TOLERANCE_MICROS);
    }

    void recordDelay(long delayMicros) {
        long stepMicros = MIN_STEP_MICROS + medianMicros / STEP_DIVISOR;
        medianMicros = Math.max(medianMicros - stepMicros, Math.min(delayMicros, medianMicros + stepMicros));
        medianMicros = Math.max(0, medianMicros);
    }

    void handleTick(long elapsedMicros) {
        medianMicros -= medianMicros * Math.min(elapsedMicros, DECAY_MICROS) / DECAY_MICROS;
    }
}
