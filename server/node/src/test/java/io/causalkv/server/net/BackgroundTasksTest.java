package io.causalkv.server.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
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
    void getsItsInitialShareAndNoMoreWhileRequestsWait(long stepNanos, long iterationNanos) {
        addEndlessTask(stepNanos);

        runSaturatedLoop(BackgroundTasks.RAMP_START_NANOS, iterationNanos);

        assertThat(taskNanos).isCloseTo(nowNanos / 16, within(Math.max(stepNanos, nowNanos / 16 / 20)));
    }

    @ParameterizedTest
    @CsvSource({"100000, 1000000", "1000000, 6000000", "30000000, 6000000"})
    void givesAnOldBacklogHalfOfTheLoopAndNoMore(long stepNanos, long iterationNanos) {
        addEndlessTask(stepNanos);
        runSaturatedLoop(BackgroundTasks.RAMP_END_NANOS, iterationNanos);
        taskNanos = 0;

        runSaturatedLoop(10 * SECOND_NANOS, iterationNanos);

        assertThat(taskNanos).isCloseTo(5 * SECOND_NANOS, withinPercentage(5));
    }

    /** The queue is empty while the next step waits for the disk or a peer. */
    @Test
    void raisesTheShareOfStepsThatArriveOneAtATime() {
        while (nowNanos < BackgroundTasks.RAMP_END_NANOS) {
            tasks.addTask(() -> {});
            runSaturatedLoop(1, 20_000_000);
        }
        addEndlessTask(100_000);

        runSaturatedLoop(SECOND_NANOS, 1_000_000);

        assertThat(taskNanos).isCloseTo(SECOND_NANOS / 2, withinPercentage(5));
    }

    @Test
    void returnsToItsInitialShareAfterTheBacklog() {
        while (nowNanos < 60 * SECOND_NANOS) {
            tasks.addTask(() -> {});
            runSaturatedLoop(1, 20_000_000);
        }
        nowNanos += 8 * SECOND_NANOS;
        addEndlessTask(100_000);
        tasks.runTasks(true);
        taskNanos = 0;

        runSaturatedLoop(2 * SECOND_NANOS, 1_000_000);

        assertThat(taskNanos).isCloseTo(2 * SECOND_NANOS / 16, withinPercentage(5));
    }

    @Test
    void continuesWithinASecondOfAPauseInsideATask() {
        tasks.addTask(() -> nowNanos += 10 * SECOND_NANOS);
        addEndlessTask(100_000);
        runSaturatedLoop(1, 1_000_000);

        runSaturatedLoop(SECOND_NANOS, 1_000_000);

        assertThat(taskNanos).isPositive();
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

    /** {@code iterationNanos} is the time of each iteration without its background tasks. */
    private void runSaturatedLoop(long durationNanos, long iterationNanos) {
        long endNanos = nowNanos + durationNanos;
        while (nowNanos < endNanos) {
            nowNanos += iterationNanos;
            tasks.runTasks(true);
        }
    }

    private void addEndlessTask(long stepNanos) {
        tasks.addTask(() -> {
            nowNanos += stepNanos;
            taskNanos += stepNanos;
            addEndlessTask(stepNanos);
        });
    }
}
