package io.causalkv.storage.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class TimeSliceTest {
    @Test
    void shortensOnlyTheSliceOfTheCallingThread() throws ExecutionException, InterruptedException {
        long initialNanos = TimeSlice.readSliceNanos();
        assumeTrue(initialNanos > 0, "the kernel has no slice for each thread");
        var task = new FutureTask<>(() -> {
            TimeSlice.shortenSlice();
            return TimeSlice.readSliceNanos();
        });

        Thread.ofPlatform().start(task);

        assertThat(task.get()).isEqualTo(TimeSlice.SHORT_NANOS);
        assertThat(TimeSlice.readSliceNanos()).isEqualTo(initialNanos);
    }
}
