package io.causalkv.backup.hold;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ClusterHoldsTest {
    private static final long START_MICROS = 100_000_000;
    private static final long CLOCK_ERROR_MICROS = 1_000_000;

    @Test
    void datesAnImportOneClockErrorBeforeItsStartWhateverTheDelaysAndTheFrontier() {
        long startNanos = 5;
        List<ClusterHolds.Response> responses = List.of(300_000L, 2_400_000L).stream()
                .map(delayMicros -> new ClusterHolds.Response(
                        new HoldReport(true, START_MICROS + delayMicros, CLOCK_ERROR_MICROS, 1, List.of()),
                        startNanos + TimeUnit.MICROSECONDS.toNanos(delayMicros)))
                .toList();

        assertThat(ClusterHolds.computeTimestampBefore(responses, startNanos))
                .isEqualTo(START_MICROS - CLOCK_ERROR_MICROS);
    }
}
