package io.causalkv.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class DrainTimerTest {
    private final DrainTimer timer = new DrainTimer();

    @Test
    void expiresEarlyAtANodeWithoutTransactions() {
        assertThat(timer.hasExpired(Duration.ofMillis(400), 0)).isFalse();
        assertThat(timer.hasExpired(Duration.ofMillis(600), 0)).isTrue();
    }

    @Test
    void outlastsTheLiveSetsOfClientsAndTheLastTransaction() {
        assertThat(timer.hasExpired(Duration.ZERO, 7)).isFalse();
        assertThat(timer.hasExpired(Duration.ofMillis(2800), 7)).isFalse();
        assertThat(timer.hasExpired(Duration.ofMillis(2900), 8)).isFalse();
        assertThat(timer.hasExpired(Duration.ofMillis(3800), 8)).isFalse();
        assertThat(timer.hasExpired(Duration.ofSeconds(4), 8)).isTrue();
    }
}
