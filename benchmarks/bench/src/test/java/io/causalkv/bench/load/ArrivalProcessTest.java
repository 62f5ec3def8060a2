package io.causalkv.bench.load;

import static io.causalkv.bench.TestPlans.createPlan;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import org.apache.commons.rng.core.source64.SplitMix64;
import org.junit.jupiter.api.Test;

final class ArrivalProcessTest {
    @Test
    void rampsUpAndThenFollowsThePhases() {
        var arrivals = ArrivalProcess.createForRun(
                createPlan("phases: [{at_s: 30, rate_multiplier: 3}, {at_s: 20, rate_multiplier: 0}]"),
                0.5,
                new SplitMix64(1L));

        assertThat(countArrivalsUntil(arrivals, -10)).isZero();
        assertThat(countArrivalsUntil(arrivals, -4)).isBetween(500, 1500);
        assertThat(countArrivalsUntil(arrivals, 20)).isCloseTo(24 * 500, withinPercentage(3));
        assertThat(countArrivalsUntil(arrivals, 30)).isZero();
        assertThat(countArrivalsUntil(arrivals, 40)).isCloseTo(10 * 1500, withinPercentage(3));
    }

    private static int countArrivalsUntil(ArrivalProcess arrivals, int endSecond) {
        int count = 0;
        for (; arrivals.getNextMicros() < endSecond * 1_000_000L; arrivals.advanceSchedule()) {
            count++;
        }
        return count;
    }
}
