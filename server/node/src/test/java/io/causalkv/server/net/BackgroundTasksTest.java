package io.causalkv.server.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BackgroundTasksTest {
    private static final long SECOND_NANOS = 1_000_000_000;

    private long nowNanos;
    private long taskNanos;
    private final BackgroundTasks tasks = new BackgroundTasks(() -> nowNanos);

    @ParameterizedTest
    @CsvSource({"100000, 1000000", "100000, 50000000", "5000000, 1000000", "30000000, 6000000"})
    void getsItsMinimumShareAndNoMoreWhileRequestsWait(long stepNanos, long iterationNanos) {
        addEndlessTask(stepNanos);

        while (nowNanos < 10 * SECOND_NANOS) {
            nowNanos += iterationNanos;
            tasks.runTasks(true);
        }

        assertThat(taskNanos).isCloseTo(nowNanos / BackgroundTasks.MIN_SHARE_DIVISOR, withinPercentage(5));
    }

    @Test
    void usesIdleTimeInShortSlices() {
        addEndlessTask(100_000);

        for (int count = 1; count <= 100; count++) {
            tasks.runTasks(false);

            assertThat(taskNanos).isEqualTo(count * BackgroundTasks.SLICE_NANOS);
        }
    }

    @Test
    void owesNothingForIdleTime() {
        addEndlessTask(1_000_000);
        while (nowNanos < SECOND_NANOS) {
            tasks.runTasks(false);
        }
        taskNanos = 0;

        nowNanos += 1_000_000;
        tasks.runTasks(true);

        assertThat(taskNanos).isEqualTo(1_000_000);
    }

    @Test
    void savesABoundedShareWhileItHasNoTask() {
        nowNanos += SECOND_NANOS;
        addEndlessTask(100_000);

        tasks.runTasks(true);

        assertThat(taskNanos).isEqualTo(BackgroundTasks.MAX_CREDIT_NANOS);
    }

    private void addEndlessTask(long stepNanos) {
        tasks.addTask(() -> {
            nowNanos += stepNanos;
            taskNanos += stepNanos;
            addEndlessTask(stepNanos);
        });
    }
}
