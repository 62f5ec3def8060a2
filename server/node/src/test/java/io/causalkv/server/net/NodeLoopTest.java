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
    void runsATaskThatTheStagePostsBeforeItSleeps() throws InterruptedException {
        var loop = new NodeLoop("loop", LocalIoHandler.newFactory());
        var stageRunsAfterTask = new Semaphore(0);
        var taskHasRun = new AtomicBoolean();
        loop.execute(() -> {
            loop.setPollInterval(HOUR_NANOS);
            loop.setStage(startNanos -> {
                if (taskHasRun.get()) {
                    stageRunsAfterTask.release();
                    return 0;
                }
                loop.createGuardedExecutor().execute(() -> taskHasRun.set(true));
                return startNanos + HOUR_NANOS;
            });
        });

        assertThat(stageRunsAfterTask.tryAcquire(1, TimeUnit.MINUTES)).isTrue();
        loop.stopLoop();
    }
}
