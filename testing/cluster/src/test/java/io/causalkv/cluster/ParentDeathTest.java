package io.causalkv.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("process")
class ParentDeathTest {
    private static final String READY_LINE = "cluster is ready";

    /** Starts a cluster from a thread that then exits, pauses one node, and waits. */
    static final class Parent {
        private Parent() {}

        static void main(String[] arguments) throws Exception {
            var start = new FutureTask<>(() -> LocalCluster.start(Path.of(arguments[0]), TestClusters.createOptions()));
            Thread.ofPlatform().start(start).join();
            start.get().injectFaults(List.of(Fault.of(FaultAction.PAUSE, "site:a")));
            System.out.println(READY_LINE);
            System.in.readAllBytes();
        }
    }

    @Test
    void leavesNoNodeAfterSigkillOfTheParent(@TempDir Path directory) throws IOException {
        Process parent = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        Parent.class.getName(),
                        directory.toString())
                .redirectErrorStream(true)
                .start();
        try {
            assertThat(parent.inputReader().lines().anyMatch(READY_LINE::equals))
                    .isTrue();
            assertThat(listStates(directory))
                    .containsExactly(NodeInfo.State.PAUSED, NodeInfo.State.RUNNING, NodeInfo.State.RUNNING);
        } finally {
            parent.destroyForcibly();
        }

        Polling.waitUntil(
                () -> listStates(directory).stream().allMatch(NodeInfo.State.STOPPED::equals), Duration.ofSeconds(60));
        assertThat(listStates(directory)).containsOnly(NodeInfo.State.STOPPED);
    }

    private static List<NodeInfo.State> listStates(Path directory) throws IOException {
        return LocalCluster.open(directory).listNodes().stream()
                .map(NodeInfo::state)
                .toList();
    }
}
