package io.causalkv.client.engine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TimerThrottleTest {
    private static final int TICK_COUNT = 100;
    private static final long LATE_INTERVAL_MICROS = 50_000;

    private final TimerThrottle throttle = new TimerThrottle(5_000_000);

    @Test
    void runsExpensiveTimersAtEachPunctualTick() {
        assertThat(countRuns(ClientEngine.TICK_MICROS, 100_000)).isEqualTo(TICK_COUNT);
    }

    @Test
    void runsCheapTimersAtEachLateTick() {
        assertThat(countRuns(LATE_INTERVAL_MICROS, 1000)).isEqualTo(TICK_COUNT);
    }

    @Test
    void postponesExpensiveTimersAtLateTicks() {
        assertThat(countRuns(LATE_INTERVAL_MICROS, 15_000)).isEqualTo(TICK_COUNT / 5);
    }

    @Test
    void postponesTimersByAtMostATenthOfTheTimeout() {
        assertThat(countRuns(LATE_INTERVAL_MICROS, 1_000_000)).isEqualTo(TICK_COUNT / 10);
    }

    /** Each tick starts {@code intervalMicros} after the end of the previous one. */
    private int countRuns(long intervalMicros, long runMicros) {
        int runCount = 0;
        long nowMicros = -1_000_000;
        for (int tick = 0; tick < TICK_COUNT; tick++) {
            nowMicros += intervalMicros;
            if (throttle.tryStartRun(nowMicros)) {
                throttle.recordRun(nowMicros, nowMicros + runMicros);
                nowMicros += runMicros;
                runCount++;
            }
        }
        return runCount;
    }
}
