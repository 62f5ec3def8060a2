package io.causalkv.simulator.host;

import io.causalkv.protocol.host.HostClock;
import io.causalkv.simulator.runtime.Environment;
import io.causalkv.simulator.runtime.EventQueue;

/** The clocks of one machine. */
public final class SimulatedClock implements HostClock {
    /** The true wall clock time at simulated time 0. The round value makes positions in a trace easy to read. */
    public static final long EPOCH_MICROS = 1_800_000_000L * EventQueue.SECOND;

    private final Environment environment;
    private long wallOffsetMicros;
    private long monotonicOffsetMicros;
    private double monotonicRate = 1;

    SimulatedClock(Environment environment, long maxOffsetMicros) {
        this.environment = environment;
        wallOffsetMicros = environment.random().drawBetween(-maxOffsetMicros, maxOffsetMicros);
    }

    @Override
    public long getMonotonicMicros() {
        return (long) (environment.getNowMicros() * monotonicRate) + monotonicOffsetMicros;
    }

    @Override
    public long getWallClockMicros() {
        return EPOCH_MICROS + environment.getNowMicros() + wallOffsetMicros;
    }

    public void stepWallClock(long deltaMicros) {
        wallOffsetMicros += deltaMicros;
    }

    /** Sets the ratio of the monotonic clock's rate to the true one, without a step. At {@code rate=0} the clock stops. */
    public void setMonotonicRate(double rate) {
        long previousMicros = getMonotonicMicros();
        monotonicRate = rate;
        setMonotonicMicros(previousMicros);
    }

    /** Restarts the monotonic clock at zero or at an arbitrary value. */
    void resetMonotonicClock() {
        long originMicros =
                environment.random().nextBoolean() ? 0 : environment.random().nextLong(1L << 44);
        setMonotonicMicros(originMicros);
    }

    void setMonotonicMicros(long micros) {
        monotonicOffsetMicros += micros - getMonotonicMicros();
    }
}
