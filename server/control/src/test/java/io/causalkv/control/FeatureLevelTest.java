package io.causalkv.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causalkv.core.map.FeatureLevels;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** The nodes report support for the next level without having it, so a map of that level stops them. */
@Tag("process")
@Execution(ExecutionMode.CONCURRENT)
class FeatureLevelTest {
    private static final int NEXT_LEVEL = FeatureLevels.SUPPORTED.max() + 1;

    @Test
    @Timeout(180)
    void risesOnlyWhenEveryNodeSupportsIt(@TempDir Path directory) throws IOException {
        try (var cluster = new InProcessCluster(directory, null)) {
            assertThat(cluster.control.raiseFeatureLevel().getEpoch()).isZero();

            upgradeNode(cluster, 0);
            cluster.stopNode(2);
            assertThatThrownBy(cluster.control::raiseFeatureLevel)
                    .hasMessageContaining("[b/0, c/0] do not answer or run an older release");

            cluster.startNode(2, createSettings());
            upgradeNode(cluster, 1);
            CompletableFuture<Object> firstFailure = cluster.getFirstFailure();
            while (!firstFailure.isDone()) {
                try (ControlClient client = cluster.connectControl(Duration.ofSeconds(1), Duration.ofSeconds(2))) {
                    assertThat(client.raiseFeatureLevel().getProperties().featureLevel())
                            .isEqualTo(NEXT_LEVEL);
                } catch (ControlClient.NoLeaderException expected) {
                    // The election is still in progress, or the leader has stopped.
                }
            }

            assertThat((Throwable) firstFailure.join())
                    .hasMessageContaining("the cluster has feature level " + NEXT_LEVEL);
        }
    }

    private static void upgradeNode(InProcessCluster cluster, int nodeId) throws IOException {
        cluster.stopNode(nodeId);
        cluster.startNode(nodeId, createSettings());
    }

    private static ControlSettings createSettings() {
        return new ControlSettings(NEXT_LEVEL, ControlSettings.DEFAULT.deadVoterTimeout());
    }
}
