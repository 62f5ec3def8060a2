package io.causalkv.protocol.request;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DiskReadQueueTest {
    private static final long MAX_DELAY_MICROS = 500_000;

    @Test
    void refusesReadsBehindOldBacklogUntilItsOldReadsComplete() {
        var queue = new DiskReadQueue(16_384, MAX_DELAY_MICROS);
        queue.tryAddRead(0);
        for (int count = 0; count < 2 * DiskReadQueue.GUARANTEED_COUNT; count++) {
            assertThat(queue.tryAddRead(MAX_DELAY_MICROS)).isTrue();
        }
        assertThat(queue.tryAddRead(MAX_DELAY_MICROS + 1)).isFalse();
        queue.removeRead();
        assertThat(queue.tryAddRead(MAX_DELAY_MICROS + 1)).isTrue();
    }

    @Test
    void acceptsReadsBehindOneSlowReadUpToMaxCount() {
        var queue = new DiskReadQueue(2, MAX_DELAY_MICROS);
        queue.tryAddRead(0);
        assertThat(queue.tryAddRead(10 * MAX_DELAY_MICROS)).isTrue();
        assertThat(queue.tryAddRead(10 * MAX_DELAY_MICROS)).isFalse();
    }
}
