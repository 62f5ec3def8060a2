package io.causalkv.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class RetryDeadlineTest {
    @Test
    void countsFromTheFirstFailureAfterTheLastProgress() {
        var deadline = new RetryDeadline(Duration.ofNanos(10));
        deadline.recordFailure(0);
        deadline.recordProgress();
        assertThat(deadline.hasPassed(100)).isFalse();

        deadline.recordFailure(100);
        deadline.recordFailure(105);

        assertThat(deadline.hasPassed(109)).isFalse();
        assertThat(deadline.hasPassed(110)).isTrue();
    }
}
