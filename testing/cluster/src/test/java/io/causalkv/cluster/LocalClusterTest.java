package io.causalkv.cluster;

import static io.causalkv.cluster.NodeInfo.State.PAUSED;
import static io.causalkv.cluster.NodeInfo.State.POWERED_OFF;
import static io.causalkv.cluster.NodeInfo.State.RUNNING;
import static io.causalkv.cluster.NodeInfo.State.STOPPED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.causalkv.client.CausalKvClient;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.server.admin.AdminClient;
import io.causalkv.server.admin.DumpEntry;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

@Tag("process")
class LocalClusterTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static LocalCluster cluster;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = LocalCluster.startTemporary(TestClusters.createOptions());
    }

    @AfterEach
    void healCluster() throws IOException {
        cluster.healAll();
        cluster.waitUntilReady(TIMEOUT);
    }

    @AfterAll
    static void closeCluster() throws IOException {
        cluster.close();
        assertThat(cluster.getDirectory()).doesNotExist();
    }

    @ParameterizedTest
    @EnumSource(names = {"KILL", "POWER_LOSS", "WIPE", "DISK_ROLLBACK"})
    void restartsNodeWithAWriteFromDuringTheFault(FaultAction action) throws IOException {
        NodeInfo before = getFirstNode();
        long cpuNanos = cluster.readCpuNanos();
        List<Fault> faults = List.of(Fault.of(action, "site:a"));

        cluster.injectFaults(faults);
        if (action == FaultAction.WIPE) {
            assertThat(Path.of(before.dataDirectory())).doesNotExist();
        }
        Key key = Key.of("test", action.getName());
        Version version = writeKey(key);
        cluster.healFaults(faults);

        assertThat(cluster.readCpuNanos()).as("includes the killed process").isGreaterThanOrEqualTo(cpuNanos);
        assertThat(getFirstNode().pid()).isNotNull().isNotEqualTo(before.pid());
        cluster.waitUntilReady(TIMEOUT);
        assertThat(Polling.waitUntil(() -> fetchVersions(key).equals(List.of(version)), TIMEOUT))
                .isTrue();
    }

    @ParameterizedTest
    @EnumSource(names = {"KILL", "POWER_LOSS"})
    void rebootsTheMachineOnlyAfterAPowerLoss(FaultAction action) throws IOException {
        Path logFile = Path.of(getFirstNode().logFile());
        cluster.injectFaults(List.of(Fault.of(action, "site:a")));
        int logLength = Files.readString(logFile).length();

        healCluster();

        assertThat(Files.readString(logFile).substring(logLength).contains("event=batch_counter_unverified"))
                .isEqualTo(action == FaultAction.POWER_LOSS);
    }

    /** A write needs two log writes in sequence, and its value of 20,000 incompressible bytes takes 400 ms at 400 kbit/s. */
    @ParameterizedTest
    @CsvSource({"SLOW_DISK,200,", "BANDWIDTH_LIMIT,,400"})
    void delaysAWriteIfAllNodesAreSlow(FaultAction action, Integer latencyMillis, Integer rateKbitPerSecond)
            throws IOException {
        try (CausalKvClient client = connectClient()) {
            cluster.injectFaults(Stream.of("site:a", "site:b", "site:c")
                    .map(site -> new Fault(
                            action, FaultTarget.parseText(site), List.of(), 0, latencyMillis, rateKbitPerSecond))
                    .toList());
            String expectedLogText = latencyMillis == null ? "bandwidth_limits=6" : "disk_latency_ms=200";
            for (NodeInfo node : cluster.listNodes()) {
                assertThat(Polling.waitUntil(
                                () -> Files.readString(Path.of(node.logFile())).contains(expectedLogText), TIMEOUT))
                        .isTrue();
            }
            for (int index = 0; index < 3; index++) {
                byte[] value = new byte[20_000];
                new Random(index).nextBytes(value);
                long startNanos = System.nanoTime();
                client.openSession().putValue(Key.of("test", action.getName()), value);

                assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(Duration.ofMillis(390));
            }
        }
    }

    @Test
    void keepsNodeDownUntilItsLastFaultIsHealed() throws IOException {
        Fault pause = Fault.of(FaultAction.PAUSE, "node:a/0");
        Fault powerLoss = Fault.of(FaultAction.POWER_LOSS, "site:a");

        cluster.injectFaults(List.of(pause));
        assertThat(getFirstNode().state()).isEqualTo(PAUSED);
        cluster.injectFaults(List.of(powerLoss));
        assertThat(getFirstNode().state()).isEqualTo(POWERED_OFF);
        cluster.healFaults(List.of(powerLoss));
        assertThat(getFirstNode().state()).isEqualTo(STOPPED);
        cluster.healFaults(List.of(pause));
        assertThat(getFirstNode().state()).isEqualTo(RUNNING);
    }

    /** Without the limit, a node's resident memory exceeds the documented sizing by more than 100 MiB. */
    @Test
    void limitsMallocArenasOfNodes() throws IOException {
        Path environment = Path.of("/proc", String.valueOf(getFirstNode().pid()), "environ");

        assertThat(environment).content(StandardCharsets.ISO_8859_1).contains("MALLOC_ARENA_MAX=");
    }

    @Test
    void isolatesAPartitionedNode() throws IOException {
        LocalCluster.open(cluster.getDirectory()).injectFaults(List.of(Fault.of(FaultAction.PARTITION, "site:a")));

        try (AdminClient client = connectToFirstNode()) {
            assertThat(Polling.waitUntil(() -> !client.fetchState().available(), TIMEOUT))
                    .isTrue();
        }
    }

    @Test
    void appliesNoFaultIfOneIsInvalid() throws IOException {
        List<Fault> faults = List.of(Fault.of(FaultAction.KILL, "site:a"), Fault.of(FaultAction.KILL, "site:z"));

        assertThatIllegalArgumentException().isThrownBy(() -> cluster.injectFaults(faults));

        assertThat(cluster.listFaults()).isEmpty();
        assertThat(getFirstNode().state()).isEqualTo(RUNNING);
    }

    @Test
    void refusesAUsedPortOrDirectory() throws IOException {
        ClusterOptions options =
                TestClusters.createOptions().setBasePort(getFirstNode().port());

        assertThatIOException()
                .isThrownBy(() -> LocalCluster.startTemporary(options))
                .withMessageContaining("in use");
        assertThatIllegalArgumentException().isThrownBy(() -> LocalCluster.start(cluster.getDirectory(), options));
        assertThat(cluster.listNodes()).extracting(NodeInfo::state).containsOnly(RUNNING);
    }

    @Test
    void reportsTheLogOfANodeThatCannotStart() {
        ClusterOptions options = TestClusters.createOptions().setJvmOptions(List.of("-XX:+NoSuchOption"));

        assertThatIOException()
                .isThrownBy(() -> LocalCluster.startTemporary(options))
                .withMessageContaining("NoSuchOption");
    }

    private static NodeInfo getFirstNode() throws IOException {
        return cluster.listNodes().getFirst();
    }

    private static AdminClient connectToFirstNode() throws IOException {
        return AdminClient.connect(getFirstNode().host(), getFirstNode().port(), TIMEOUT);
    }

    private static List<Version> fetchVersions(Key key) throws IOException {
        try (AdminClient client = connectToFirstNode()) {
            return client.fetchEntries(List.of(key)).stream()
                    .map(DumpEntry::version)
                    .toList();
        }
    }

    private static CausalKvClient connectClient() throws IOException {
        return CausalKvClient.createBuilder()
                .setSeeds(cluster.getSeedAddresses().getLast())
                .setTimeout(TIMEOUT)
                .connect();
    }

    private static Version writeKey(Key key) throws IOException {
        try (CausalKvClient client = connectClient()) {
            return client.openSession().putText(key, "value");
        }
    }
}
