package io.causalkv.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.server.config.ServerLimits;
import org.junit.jupiter.api.Test;

class BatchingPolicyTest {
    private static final long SECOND_NANOS = 1_000_000_000;

    private final BatchingPolicy policy = new BatchingPolicy(ServerLimits.DEFAULT);

    @Test
    void delaysOnlyWhileTheLoadLasts() {
        runSecond(1, 500);
        assertThat(policy.getNextBatchNanos()).isEqualTo(SECOND_NANOS);
        assertThat(policy.getPollIntervalNanos()).isZero();

        runSecond(2, 1_000_000);
        assertThat(policy.getNextBatchNanos())
                .isEqualTo(2 * SECOND_NANOS + 1000 * ServerLimits.DEFAULT.groupCommitMicros());
        assertThat(policy.getPollIntervalNanos()).isEqualTo(1000 * ServerLimits.DEFAULT.pollIntervalMicros());

        runSecond(3, 0);
        assertThat(policy.getNextBatchNanos()).isEqualTo(3 * SECOND_NANOS);
        assertThat(policy.getPollIntervalNanos()).isZero();
    }

    private void runSecond(int second, int entryCount) {
        policy.countEntries(entryCount);
        policy.updateIntervals(second * SECOND_NANOS);
        policy.recordBatch(second * SECOND_NANOS);
    }
}
