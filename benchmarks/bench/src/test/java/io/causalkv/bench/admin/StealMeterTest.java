package io.causalkv.bench.admin;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StealMeterTest {
    @Test
    void dividesStealTimeByAllTimeAndCountsGuestTimeOnce() {
        assertThat(StealMeter.computeFraction("cpu  100 0 50 800 10 0 5 35 7 0", "cpu  400 0 150 1300 10 0 5 135 90 0"))
                .isEqualTo(0.1);
    }
}
