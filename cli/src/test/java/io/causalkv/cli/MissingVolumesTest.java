package io.causalkv.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.causalkv.backup.source.BackupService;
import io.causalkv.cluster.NodePorts;
import io.causalkv.monitoring.MonitoringService;
import io.causalkv.protocol.node.ConflictingDiskException;
import io.causalkv.server.NodeServer;
import io.causalkv.server.SalvageServer;
import io.causalkv.server.config.NodeConfig;
import io.causalkv.server.config.NodeConfigFile;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster from {@code cluster configure}, all of whose nodes start without their data directories. */
@Tag("process")
class MissingVolumesTest {
    private static final List<String> SITES = List.of("site1", "site2", "site3");
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private final List<NodeServer> nodes = new ArrayList<>();
    private int basePort;

    @TempDir
    Path directory;

    @BeforeEach
    void configureCluster() throws IOException {
        basePort = NodePorts.findFreeRange(SITES.size());
        Path hosts = Files.write(
                directory.resolve("hosts"),
                SITES.stream().map(site -> site + " 127.0.0.1").toList());
        CommandResult result = CommandResult.runCommand(
                "cluster",
                "configure",
                "--hosts=" + hosts,
                "--topology=" + TopologyOptions.getBundledWorkloadFile("three-sites.yaml"),
                "--directory=" + directory.resolve("config"),
                "--data-directory=" + directory.resolve("data"),
                "--base-port=" + basePort,
                "--listen-address=127.0.0.1",
                "--storage-memory=32m",
                "--insecure");
        assertThat(result.exitStatus()).as("%s", result).isZero();
    }

    @AfterEach
    void stopNodes() {
        nodes.parallelStream().forEach(NodeServer::close);
        nodes.clear();
    }

    @Test
    void namesTheShardAndRefusesItUntilTheVolumesReturn() throws Exception {
        startNodes();
        waitUntilHealthy();
        assertThat(runCommand("put", "carts/alice", "book").exitStatus()).isZero();
        stopNodes();
        Files.move(directory.resolve("data"), directory.resolve("volumes"));

        startNodes();

        waitUntilLost();
        assertThat(runCommand("status", "--check").exitStatus()).isEqualTo(1);
        assertThat(fetchMetrics()).contains("causalkv_shard_lost{shard=\"0\"} 1");
        assertThat(runCommand("get", "carts/alice", "--timeout-ms=2000").errors())
                .contains("RECOVERING", "have started without their data");
        remountVolumes("site2-0");
        waitUntilLost();
        assertThat(runCommand("explain", "carts/alice").output())
                .contains("have started without their data")
                .doesNotContain("answers");
        remountVolumes("site1-0", "site3-0");
        waitUntilHealthy();
        assertThat(runCommand("get", "carts/alice").output()).contains("book");
    }

    @Test
    void createsNoShardWithoutAnOperatorIfTheFirstStartCannotBeRecorded() throws Exception {
        Path markers = directory.resolve("config").resolve(NodeConfig.MARKER_DIRECTORY_NAME);
        Files.delete(markers);
        Files.createFile(markers);

        startNodes();

        waitUntilLost();
        assertThat(runCommand("accept-loss").exitStatus()).isEqualTo(2);
        assertThat(runCommand("accept-loss", "--shard=77").errors()).contains("no node reports shard 77 as lost");
        assertThat(runCommand("accept-loss", "--all").output()).contains("Accepted the loss in shards [0");
        waitUntilHealthy();
        assertThat(runCommand("put", "carts/alice", "book").exitStatus()).isZero();
        assertThat(fetchMetrics()).contains("causalkv_shard_lost{shard=\"0\"} 0");
    }

    @Test
    void refusesTheShardIfOneVolumeIsAnOldCopyAndAnotherIsMissing() throws Exception {
        startNodes();
        waitUntilHealthy();
        stopNodes();
        Path volume = directory.resolve("data/site1-0");
        try (Stream<Path> files = Files.walk(volume)) {
            for (Path file : files.toList()) {
                Files.copy(file, directory.resolve("old-copy").resolve(volume.relativize(file)));
            }
        }
        startNodes();
        waitUntilHealthy();
        assertThat(runCommand("put", "carts/alice", "book").exitStatus()).isZero();
        stopNodes();
        Path volumes = Files.createDirectory(directory.resolve("volumes"));
        Files.move(volume, volumes.resolve("site1-0"));
        Files.move(directory.resolve("old-copy"), volume);
        Files.move(directory.resolve("data/site2-0"), volumes.resolve("site2-0"));
        // No peer can prove the rollback while the third node is down.
        startNodes(SITES.subList(0, 2));

        waitUntilLost();
        remountVolumes("site1-0", "site2-0");
        waitUntilHealthy();
        assertThat(runCommand("get", "carts/alice").output()).contains("book");
    }

    @Test
    void explainsTheRefusalOfASessionFromBeforeAnAcceptedLoss() throws Exception {
        String tokenFile = "--token-file=" + directory.resolve("token");
        startNodes();
        waitUntilHealthy();
        assertThat(runCommand("put", "carts/alice", "book", tokenFile).exitStatus())
                .isZero();
        stopNodes();
        Files.move(directory.resolve("data"), directory.resolve("volumes"));
        startNodes();
        waitUntilLost();
        assertThat(runCommand("accept-loss", "--all").exitStatus()).isZero();
        waitUntilHealthy();
        assertThat(runCommand("get", "carts/alice", tokenFile).errors()).contains("DATA_LOST");

        CommandResult result = runCommand("explain", "carts/alice", tokenFile);

        assertThat(result.output())
                .contains("DATA_LOST", "the session started before")
                .doesNotContain("answers");
        assertThat(result.exitStatus()).isEqualTo(1);
        assertThat(runCommand("explain", "carts/alice").exitStatus()).isZero();
        assertThat(runCommand("put", "carts/alice", "pen", tokenFile).exitStatus())
                .isZero();
        CommandResult afterRewrite = runCommand("explain", "carts/alice", tokenFile);
        assertThat(afterRewrite.exitStatus()).as(afterRewrite.toString()).isZero();
    }

    @Test
    void acceptsNoLossWhileAMemberIsDown() throws Exception {
        startNodes();
        waitUntilHealthy();
        stopNodes();
        Files.move(directory.resolve("data"), directory.resolve("volumes"));
        startNodes(SITES.subList(0, 2));
        waitUntilLost();

        CommandResult result = runCommand("accept-loss", "--all");

        assertThat(result.errors()).contains("site3/0 does not answer");
        assertThat(result.exitStatus()).isEqualTo(1);
        startNodes(SITES.subList(2, 3));
        waitUntilLost();
        assertThat(runCommand("accept-loss", "--all").exitStatus()).isZero();
        waitUntilHealthy();
    }

    @Test
    void mergesAndExportsASalvagedVolumeAndStopsItsNodeAfterTheAcceptance() throws Exception {
        startNodes();
        waitUntilHealthy();
        assertThat(runCommand("put", "carts/alice", "book", "--site=site1", "--ttl=3600")
                        .exitStatus())
                .isZero();
        Path expiredLine = Files.writeString(
                directory.resolve("expired.jsonl"),
                "{\"key\":\"carts/expired\",\"value\":\"pen\",\"expires_at\":\"2001-01-01T00:00:00Z\"}");
        CommandResult imported = runCommand("import", expiredLine.toString(), "--progress-directory=" + directory);
        assertThat(imported.exitStatus()).as("%s", imported).isZero();
        stopNodes();
        Files.move(directory.resolve("data"), directory.resolve("volumes"));
        startNodes();
        waitUntilLost();
        Path configFile = Files.writeString(
                directory.resolve("config/salvage.yaml"),
                Files.readString(directory.resolve("config/site1-0.yaml")).replace("data/site1-0", "volumes/site1-0"));
        int port = NodePorts.findFreeRange(1);
        String source = "--source=127.0.0.1:" + port;
        Path export = directory.resolve("rows.jsonl");

        try (var _ = SalvageServer.start(NodeConfigFile.readConfig(configFile), port)) {
            assertThat(CommandResult.runCommand("export", export.toString(), source)
                            .output())
                    .contains("Exported 1 items");
            assertThat(runCommand("accept-loss", "--all", source).output()).contains("filled 2 keys");
        }

        assertThat(export).content().contains("carts/alice", "book");
        assertThat(runCommand("get", "carts/alice").output()).contains("book");
        remountVolumes("site1-0");
        assertThat(nodes.getFirst().getFailure()).succeedsWithin(TIMEOUT).isInstanceOf(ConflictingDiskException.class);
    }

    private void remountVolumes(String... names) throws IOException {
        stopNodes();
        for (String name : names) {
            Path mountPoint = directory.resolve("data").resolve(name);
            Files.move(mountPoint, directory.resolve("unused-" + name));
            Files.move(directory.resolve("volumes").resolve(name), mountPoint);
        }
        startNodes();
    }

    private void startNodes() throws IOException {
        startNodes(SITES);
    }

    private void startNodes(List<String> sites) throws IOException {
        for (String site : sites) {
            NodeConfig config = NodeConfigFile.readConfig(directory.resolve("config/" + site + "-0.yaml"));
            nodes.add(NodeServer.start(config, List.of(new MonitoringService(), new BackupService())));
        }
    }

    private void waitUntilHealthy() {
        waitUntil(() -> runCommand("status", "--check").exitStatus() == 0);
    }

    private void waitUntilLost() {
        waitUntil(() -> nodes.stream()
                        .allMatch(node -> node.queryProtocol(protocol -> protocol.listShardConditions()
                                        .getFirst()
                                        .lost())
                                .join())
                && runCommand("status").output().contains("Lost shards: 0"));
    }

    private static void waitUntil(BooleanSupplier condition) {
        await().atMost(TIMEOUT).until(condition::getAsBoolean);
    }

    private String fetchMetrics() throws IOException {
        try (InputStream input = URI.create("http://127.0.0.1:" + (basePort + 2) + "/metrics")
                .toURL()
                .openStream()) {
            return new String(input.readAllBytes(), StandardCharsets.UTF_8);
        }
    }

    private CommandResult runCommand(String... arguments) {
        return CommandResult.runCommand(Stream.concat(Stream.of(arguments), Stream.of("--seed=127.0.0.1:" + basePort))
                .toArray(String[]::new));
    }
}
