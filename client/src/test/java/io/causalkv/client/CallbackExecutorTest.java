package io.causalkv.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CallbackExecutorTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void runsACompletionBehindStagesThatWaitForIt(boolean stopped) throws InterruptedException {
        int stageCount = Runtime.getRuntime().availableProcessors() + 300;
        var executor = new CallbackExecutor();
        var permits = new Semaphore(0);
        var finishedStages = new CountDownLatch(stageCount);
        for (int index = 0; index < stageCount; index++) {
            executor.execute(() -> {
                permits.acquireUninterruptibly();
                finishedStages.countDown();
            });
        }

        executor.execute(() -> permits.release(stageCount));
        if (stopped) {
            executor.stopThreads();
        }

        assertThat(finishedStages.await(1, TimeUnit.MINUTES)).isTrue();
        executor.stopThreads();
    }
}
