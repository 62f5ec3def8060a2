package io.causalkv.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CompactionPacerTest {
    @Test
    void allowsOnePassOverTheStoreInAMinute() {
        assertThat(CompactionPacer.computeBytesPerSecond(60L << 30, 8)).isEqualTo(1L << 30);
        assertThat(CompactionPacer.computeBytesPerSecond(0, 0)).isEqualTo(16L << 20);
    }

    @Test
    void exceedsTheSpeedOfADiskBeforeFlushesWait() {
        assertThat(CompactionPacer.computeBytesPerSecond(0, Database.MAX_LEVEL_ZERO_FILES - 4))
                .isGreaterThan(10L << 30);
    }
}
