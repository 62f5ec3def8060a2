package io.causalkv.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SharedFetchTest {
    private final SharedFetch<String> fetch = new SharedFetch<>();

    @Test
    void sharesARunningFetchThatOneCallerHasGivenUpOn() {
        var source = new CompletableFuture<String>();

        assertThat(fetch.fetchValueOrElse(() -> source, Duration.ZERO, "fallback")
                        .join())
                .isEqualTo("fallback");
        CompletableFuture<String> second = fetch.fetchValue(() -> CompletableFuture.completedFuture("second fetch"));
        source.complete("first fetch");

        assertThat(second).isCompletedWithValue("first fetch");
    }
}
