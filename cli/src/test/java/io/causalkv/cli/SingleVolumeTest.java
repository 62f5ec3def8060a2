package io.causalkv.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.causalkv.cluster.NodePorts;
import io.causalkv.server.NodeServer;
import io.causalkv.server.config.NodeConfig;
import io.causalkv.server.config.NodeConfigFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster whose nodes keep their state directories in their data directories, as containers do. */
@Tag("process")
class SingleVolumeTest {
    private static final List<String> SITES = List.of("site1", "site2", "site3");
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private final List<NodeServer> nodes = new ArrayList<>();
    private int basePort;

    @TempDir
    Path directory;

    @BeforeEach
    void createClusterAndWriteKey() throws IOException {
        basePort = NodePorts.findFreeRange(SITES.size());
        Path hosts = Files.write(
                directory.resolve("hosts"),
                SITES.stream().map(site -> site + " 127.0.0.1").toList());
        CommandResult.runCommand(
                "cluster",
                "configure",
                "--single-volume",
                "--hosts=" + hosts,
                "--topology=" + TopologyOptions.getBundledWorkloadFile("three-sites.yaml"),
                "--directory=" + directory.resolve("config"),
                "--data-directory=" + directory.resolve("data"),
                "--base-port=" + basePort,
                "--listen-address=127.0.0.1",
                "--storage-memory=32m",
                "--insecure");
        startNodes(SITES.subList(0, 2), false);
        assertThat(runCommand("cluster", "create").errors()).contains("all nodes must run", "site3/0");
        startNodes(SITES.subList(2, 3), false);
        assertThat(runCommand("cluster", "create").output()).contains("Created");
        await().atMost(TIMEOUT)
                .until(() -> runCommand("put", "carts/alice", "book", getTokenOption())
                                .exitStatus()
                        == 0);
        assertThat(runCommand("cluster", "create").output()).contains("exists already");
        stopNodes();
    }

    @AfterEach
    void stopNodes() {
        nodes.parallelStream().forEach(NodeServer::close);
        nodes.clear();
    }

    @Test
    void waitsForAnOperatorAfterAllVolumesAreLostAndThenRefusesOldTokens() throws IOException {
        Files.move(directory.resolve("data"), directory.resolve("lost"));
        startNodes(SITES, false);
        assertThat(runCommand("get", "carts/alice", "--timeout-ms=4000").errors())
                .containsAnyOf("RECOVERING", "UNAVAILABLE");

        assertThat(runCommand("cluster", "create").output()).contains("Created");

        awaitRefusal("FOREIGN_CLUSTER");
    }

    @Test
    void countsNodesThatAreDeclaredRestoredAsLostCopies() throws IOException {
        startNodes(SITES.subList(0, 2), true);
        stopNodes();
        startNodes(SITES, false);

        awaitRefusal("have started without their data");
        await().atMost(TIMEOUT)
                .until(() -> runCommand("cluster", "create").errors().contains("has lost shards"));
    }

    private void awaitRefusal(String expectedCause) {
        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(runCommand("get", "carts/alice", "--timeout-ms=1000", getTokenOption())
                                .errors())
                        .contains(expectedCause));
    }

    private void startNodes(List<String> sites, boolean isRestored) throws IOException {
        for (String site : sites) {
            NodeConfig config = NodeConfigFile.readConfig(directory.resolve("config/" + site + "-0.yaml"));
            nodes.add(NodeServer.start(config.withHostState(config.hostState().withRestored(isRestored)), List.of()));
        }
    }

    private String getTokenOption() {
        return "--token-file=" + directory.resolve("token");
    }

    private CommandResult runCommand(String... arguments) {
        return CommandResult.runCommand(Stream.concat(Stream.of(arguments), Stream.of("--seed=127.0.0.1:" + basePort))
                .toArray(String[]::new));
    }
}
