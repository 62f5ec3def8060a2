package io.causalkv.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.local.LocalIoHandler;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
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

    @Test
    void endsItsSleepForAnOverdueTask() throws InterruptedException {
        var loop = new NodeLoop("loop", LocalIoHandler.newFactory());
        var sleeps = new Semaphore(0);
        var taskRuns = new Semaphore(0);
        var taskHasRun = new AtomicBoolean();
        loop.execute(() -> {
            loop.setPollInterval(HOUR_NANOS);
            loop.setStage(new NodeLoop.Stage() {
                @Override
                public long runStage(long startNanos) {
                    return taskHasRun.get() ? 0 : startNanos + HOUR_NANOS;
                }

                @Override
                public boolean awaitsOverdueTask() {
                    sleeps.release();
                    return true;
                }
            });
        });
        sleeps.acquire();

        loop.createGuardedExecutor().execute(() -> {
            taskHasRun.set(true);
            taskRuns.release();
        });

        assertThat(taskRuns.tryAcquire(1, TimeUnit.MINUTES)).isTrue();
        loop.stopLoop();
    }

    @Test
    void queuesABackgroundTaskOfTheLoopForTheSameIteration() throws Exception {
        var loop = new NodeLoop("loop", LocalIoHandler.newFactory());
        var taskHasRun = new AtomicBoolean();

        boolean hasRunAtOnce = loop.callAndWait(() -> {
            loop.createBackgroundExecutor().execute(() -> taskHasRun.set(true));
            loop.runBackgroundTasks(false);
            return taskHasRun.get();
        });

        assertThat(hasRunAtOnce).isTrue();
        loop.stopLoop();
    }

    @Test
    void runsTheStageBetweenSlowTasks() throws Exception {
        var loop = new NodeLoop("loop", LocalIoHandler.newFactory());
        var taskCount = new AtomicInteger();
        var countAtFirstStage = new CompletableFuture<Integer>();
        loop.execute(() -> {
            loop.setStage(startNanos -> {
                if (taskCount.get() > 0) {
                    countAtFirstStage.complete(taskCount.get());
                }
                return startNanos + HOUR_NANOS;
            });
            for (int index = 0; index < 20; index++) {
                loop.createGuardedExecutor().execute(() -> {
                    long endNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(10);
                    while (System.nanoTime() < endNanos) {
                        Thread.onSpinWait();
                    }
                    taskCount.incrementAndGet();
                });
            }
        });

        assertThat(countAtFirstStage.get(1, TimeUnit.MINUTES)).isLessThanOrEqualTo(2);
        loop.stopLoop();
    }
}
