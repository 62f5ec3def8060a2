package io.causalkv.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class CompactionPacerTest {
    @Test
    void readsAndWritesTheBacklogInAMinute() {
        assertThat(CompactionPacer.computeBytesPerSecond(30L << 30, 8, Long.MAX_VALUE))
                .isEqualTo(1L << 30);
        assertThat(CompactionPacer.computeBytesPerSecond(0, 0, Long.MAX_VALUE)).isEqualTo(16L << 20);
    }

    @Test
    void exceedsTheSpeedOfADiskThatTheBacklogCouldFill() {
        assertThat(CompactionPacer.computeBytesPerSecond(2, 0, 1)).isGreaterThan(10L << 30);
    }

    @Test
    void defersCompactionOnlyWhileLevelZeroAndTheDiskHaveRoom() {
        assertThat(CompactionPacer.computeDeferredBytesPerSecond(30L << 30, 55, Long.MAX_VALUE, 64))
                .isEqualTo(16L << 20);
        assertThat(CompactionPacer.computeDeferredBytesPerSecond(0, 56, Long.MAX_VALUE, 64))
                .isGreaterThan(10L << 30);
        assertThat(CompactionPacer.computeDeferredBytesPerSecond(30L << 30, 8, 50L << 30, 64))
                .isEqualTo(1L << 30);
    }

    @Test
    void endsADeferralAfterThirtySecondsOrAPauseOfItsRequests() {
        var deferral = new CompactionDeferral();
        assertThat(deferral.isActive(0)).isFalse();
        for (int second = 1; second <= 60; second++) {
            deferral.recordRequest();
            assertThat(deferral.isActive(TimeUnit.SECONDS.toNanos(second))).isEqualTo(second <= 30);
        }

        deferral.recordRequest();
        assertThat(deferral.isActive(TimeUnit.SECONDS.toNanos(70))).isTrue();
        assertThat(deferral.isActive(TimeUnit.SECONDS.toNanos(72))).isTrue();
        assertThat(deferral.isActive(TimeUnit.SECONDS.toNanos(73))).isFalse();
    }

    @Test
    void exceedsTheSpeedOfADiskBeforeFlushesWait() {
        assertThat(CompactionPacer.computeBytesPerSecond(0, DatabaseOptions.MIN_STALL_FILE_COUNT - 4, Long.MAX_VALUE))
                .isGreaterThan(10L << 30);
    }
}
