package io.causalkv.bench.load;

import io.causalkv.bench.plan.RunClock;
import io.causalkv.bench.plan.RunPlan;
import io.causalkv.bench.workload.Phase;
import java.util.ArrayList;
import java.util.List;
import org.apache.commons.rng.UniformRandomProvider;
import org.apache.commons.rng.sampling.distribution.ZigguratSampler;

/**
 * The scheduled times of an open loop: a Poisson process whose rate changes between phases. The schedule does not
 * depend on when arrivals are consumed, so a backlog needs no queue. Not thread-safe.
 */
final class ArrivalProcess {
    /** The warm-up raises the rate in this many steps, so that code that is not yet compiled builds no backlog. */
    private static final int RAMP_STEPS = 10;
    /** The share of the warm-up after which the rate is the workload's. */
    private static final double RAMP_FRACTION = 0.6;

    private final double baseRate;
    private final List<Phase> phases;
    private final ZigguratSampler.Exponential gaps;
    private int nextPhaseIndex;
    private double rate;
    private double nextSeconds;

    /** Creates a process that begins at {@code startSeconds}. {@code phases} is in ascending order. */
    ArrivalProcess(double baseRate, List<Phase> phases, double startSeconds, UniformRandomProvider random) {
        this.baseRate = baseRate;
        this.phases = phases;
        gaps = ZigguratSampler.Exponential.of(random);
        rate = baseRate;
        nextSeconds = startSeconds;
        advanceSchedule();
    }

    /** Returns the arrivals of {@code loadShare} of a run's sessions, warm-up included. A closed loop has none. */
    static ArrivalProcess createForRun(RunPlan plan, double loadShare, UniformRandomProvider random) {
        int warmUpSeconds = plan.warmUpSeconds();
        List<Phase> phases = new ArrayList<>();
        for (int step = 0; step < RAMP_STEPS; step++) {
            double progress = (step + 1.0) / RAMP_STEPS;
            phases.add(new Phase(warmUpSeconds * (RAMP_FRACTION * step / (RAMP_STEPS - 1) - 1), progress * progress));
        }
        phases.addAll(plan.workload().phases());
        return new ArrivalProcess(plan.workload().rate() * loadShare, phases, -warmUpSeconds, random);
    }

    /** Returns the time of the next arrival relative to time 0, or {@link Long#MAX_VALUE} if there is none. */
    long getNextMicros() {
        return (long) (nextSeconds * RunClock.MICROS_PER_SECOND);
    }

    void advanceSchedule() {
        double candidate = nextSeconds + drawGapSeconds();
        while (nextPhaseIndex < phases.size()
                && candidate >= phases.get(nextPhaseIndex).atSeconds()) {
            // The process is memoryless, so it can start again at the boundary.
            Phase phase = phases.get(nextPhaseIndex++);
            rate = baseRate * phase.rateMultiplier();
            candidate = phase.atSeconds() + drawGapSeconds();
        }
        nextSeconds = candidate;
    }

    private double drawGapSeconds() {
        return rate == 0 ? Double.POSITIVE_INFINITY : gaps.sample() / rate;
    }
}
