package io.causalkv.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.local.LocalIoHandler;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class NodeLoopTest {
    private static final long HOUR_NANOS = TimeUnit.HOURS.toNanos(1);

    @Test
    void runsAGuardedTaskAndTheStageBeforeTheNextPoll() throws InterruptedException {
        var loop = new NodeLoop("loop", LocalIoHandler.newFactory());
        var stageRuns = new Semaphore(0);
        var taskHasRun = new AtomicBoolean();
        loop.execute(() -> {
            loop.setPollInterval(HOUR_NANOS);
            loop.setStage(startNanos -> {
                stageRuns.release();
                return taskHasRun.get() ? 0 : startNanos + HOUR_NANOS;
            });
        });
        stageRuns.acquire();

        loop.createGuardedExecutor().execute(() -> taskHasRun.set(true));

        assertThat(stageRuns.tryAcquire(1, TimeUnit.MINUTES)).isTrue();
        assertThat(taskHasRun).isTrue();
        loop.stopLoop();
    }
}
