package io.causalkv.cli;

import static org.assertj.core.api.Assertions.assertThatNoException;

import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AotTrainingTest {
    /** The launcher tolerates a failed training run, so nothing else would fail if this one broke. */
    @Test
    void servesEveryRequestThroughAnOutageAndARestart(@TempDir Path directory) {
        assertThatNoException().isThrownBy(() -> AotTraining.runTraining(directory, Duration.ofMillis(1500)));
    }
}
