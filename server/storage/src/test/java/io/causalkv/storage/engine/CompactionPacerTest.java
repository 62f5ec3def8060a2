package io.causalkv.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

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
    void exceedsTheSpeedOfADiskBeforeFlushesWait() {
        assertThat(CompactionPacer.computeBytesPerSecond(0, DatabaseOptions.MIN_STALL_FILE_COUNT - 4, Long.MAX_VALUE))
                .isGreaterThan(10L << 30);
    }
}
