package io.causalkv.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.causalkv.server.net.LoopAffinity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("process")
class LoopAffinityTest {
    @Test
    void reservesTheCpuForTheEventLoop() throws IOException {
        String cpu = readCpuList(Path.of("/proc/self")).split("[-,]", -1)[0];

        try (LocalCluster cluster = startCluster(Integer.parseInt(cpu))) {
            Path process = Path.of(
                    "/proc", String.valueOf(cluster.listNodes().getFirst().pid()));

            assertThat(Polling.waitUntil(
                            () -> listThreadsStartingAt(process, cpu).equals(List.of("causalkv-node-0 " + cpu)),
                            Duration.ofSeconds(60)))
                    .isTrue();
        }
    }

    @Test
    void refusesACpuThatDoesNotExist() {
        assertThatIOException()
                .isThrownBy(() -> startCluster(LoopAffinity.MAX_CPU).close())
                .withMessageContaining("CPU 1023 is not available");
    }

    private static LocalCluster startCluster(int cpu) throws IOException {
        return LocalCluster.startTemporary(TestClusters.createOptions()
                .setConfigCustomizer(config -> config.nodeId() == 0 ? config.withEventLoopCpu(cpu) : config));
    }

    /** Returns the name and the CPU list of each thread whose lowest CPU is {@code cpu}. */
    private static List<String> listThreadsStartingAt(Path process, String cpu) {
        var descriptions = new ArrayList<String>();
        try (Stream<Path> threads = Files.list(process.resolve("task"))) {
            for (Path thread : threads.toList()) {
                String cpuList = readCpuList(thread);
                if (cpuList.matches(cpu + "\\b.*")) {
                    descriptions.add(Files.readString(thread.resolve("comm")).strip() + " " + cpuList);
                }
            }
        } catch (IOException e) {
            return List.of(); // A thread exited, so the caller polls again.
        }
        return descriptions;
    }

    private static String readCpuList(Path task) throws IOException {
        return Files.readString(task.resolve("status")).replaceAll("(?s).*Cpus_allowed_list:\\s*(\\S+).*", "$1");
    }
}
