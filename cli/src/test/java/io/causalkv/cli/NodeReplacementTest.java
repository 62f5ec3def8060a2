package io.causalkv.cli;

import static io.causalkv.cli.CommandResult.runCommand;
import static io.causalkv.cli.TopologyCommandsTest.runOn;
import static io.causalkv.cli.TopologyCommandsTest.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.causalkv.client.CausalKvClient;
import io.causalkv.client.Session;
import io.causalkv.cluster.ClusterOptions;
import io.causalkv.cluster.Fault;
import io.causalkv.cluster.FaultAction;
import io.causalkv.cluster.LocalCluster;
import io.causalkv.cluster.NodeInfo;
import io.causalkv.cluster.NodePorts;
import io.causalkv.core.Key;
import io.causalkv.server.NodeMain;
import io.causalkv.topology.TopologyReader;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The replacement of nodes, on node processes. */
@Tag("process")
class NodeReplacementTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(3);
    private static final int KEY_COUNT = 40;

    @Test
    void replacesADeadNodeOnceAnotherSiteHasRebooted() throws IOException {
        try (LocalCluster cluster = startCluster(2);
                CausalKvClient client = connectClient(cluster)) {
            Session session = writeKeys(client);
            assertThat(runOn(cluster, "topology", "set-auto-replace", "30").exitStatus())
                    .isEqualTo(ExitStatus.BAD_INPUT);
            runSuccessfully(cluster, "topology", "set-auto-replace", "59s");
            Fault outage = Fault.of(FaultAction.POWER_LOSS, "site:c");

            cluster.injectFaults(List.of(Fault.of(FaultAction.KILL, "node:b/1")));
            await().atMost(TIMEOUT)
                    .until(() -> fetchTopologyStatus(cluster)
                                    .at("/silent_nodes/0/silence_seconds")
                                    .asLong(0)
                            >= 4);
            cluster.injectFaults(List.of(outage));
            runSuccessfully(cluster, "topology", "set-auto-replace", "5s", "--no-wait");
            await().atMost(TIMEOUT)
                    .untilAsserted(() -> assertThat(runOn(cluster, "status").output())
                            .containsPattern("b/1 for \\d+ s.*: no node is replaced during the outage"));
            assertThat(fetchTopologyStatus(cluster).at("/silent_nodes/0/reason").asString())
                    .isEqualTo("outage");
            cluster.healFaults(List.of(outage));

            waitUntilRemoved(cluster, "b/1");
            assertHasKeys(session);
            await().atMost(TIMEOUT).untilAsserted(() -> runSuccessfully(cluster, "status", "--check"));
        }
    }

    @Test
    void replacesAnIsolatedLeaderWithASpareAndReadsNothingStaleFromIt() throws IOException {
        try (LocalCluster cluster = startCluster(1);
                CausalKvClient client = connectClient(cluster)) {
            Session session = writeKeys(client);
            runSuccessfully(cluster, "topology", "set-auto-replace", "off");
            String leaderName = fetchTopologyStatus(cluster).at("/voters/0").asString();
            NodeInfo leader = cluster.listNodes().stream()
                    .filter(node -> leaderName.startsWith(node.site()))
                    .findFirst()
                    .orElseThrow();
            runSuccessfully(cluster, "topology", "add-spare", leader.site());
            cluster.waitUntilReady(TIMEOUT);
            runSuccessfully(cluster, "topology", "set-auto-replace", "5s");
            NodeInfo spare = cluster.listNodes().getLast();
            assertThat(cluster.getMap().findParticipantIds().contains(spare.id()))
                    .isFalse();
            await().atMost(TIMEOUT).untilAsserted(() -> {
                runSuccessfully(cluster, "topology", "wait");
                assertThat(cluster.getMap().getProperties().leaseGrantorTerms())
                        .isNotEmpty()
                        .allMatch(term -> term.uninformedIds().isEmpty());
            });
            await().atMost(TIMEOUT)
                    .until(() -> runRedisCommand(leader, "SET key old").equals("+OK"));

            cluster.injectFaults(List.of(Fault.of(FaultAction.PARTITION, "node:" + leaderName)));

            waitUntilRemoved(cluster, leaderName);
            await().atMost(TIMEOUT)
                    .until(() -> runRedisCommand(spare, "SET key new").equals("+OK"));
            assertThat(runRedisCommand(leader, "GET key")).startsWith("-").contains("ISOLATED");
            cluster.healAll();
            assertThat(runRedisCommand(leader, "GET key")).startsWith("-").contains("ISOLATED");
            assertHasKeys(session);
        }
    }

    @Test
    void configuresAndStartsTheSuccessorWithOneCommand(@TempDir Path directory) throws IOException {
        Path pidFile = directory.resolve("pid");
        try (LocalCluster cluster = startCluster(1);
                CausalKvClient client = connectClient(cluster)) {
            Session session = writeKeys(client);
            Path template = Files.writeString(directory.resolve("a-0.yaml"), """
                    node_id: 0
                    data_directory: data/a-0
                    cluster_map_file: cluster-map.bin
                    storage: {memory_bytes: 33554432}
                    """);
            String startCommand =
                    "cd '%s'; '%s/bin/java' -Xmx256m -cp '%s' %s $CAUSALKV_NODE.yaml >log 2>&1 & echo $! >pid"
                            .formatted(
                                    directory,
                                    System.getProperty("java.home"),
                                    System.getProperty("java.class.path"),
                                    NodeMain.class.getName());

            CommandResult result = runCommand(
                    "topology",
                    "replace-node",
                    "c/0",
                    "--seed",
                    cluster.getSeedAddresses().getFirst(),
                    "--address",
                    "c=127.0.0.1:" + NodePorts.findFreeRange(1),
                    "--config-template",
                    template.toString(),
                    "--exec",
                    startCommand);

            assertThat(result.output()).as(result.errors()).contains("Change 1 is complete");
            assertThat(directory.resolve("data/c-1/storage")).isDirectory();
            cluster.injectFaults(List.of(Fault.of(FaultAction.KILL, "site:c"), Fault.of(FaultAction.KILL, "site:b")));
            assertHasKeys(session);
            session.putText(Key.of("test", "0"), "needs the successor");
        } finally {
            if (Files.exists(pidFile)) {
                ProcessHandle.of(Long.parseLong(Files.readString(pidFile).strip()))
                        .ifPresent(ProcessHandle::destroyForcibly);
            }
        }
    }

    private static void waitUntilRemoved(LocalCluster cluster, String nodeName) {
        await().atMost(TIMEOUT).pollInterval(Duration.ofMillis(500)).untilAsserted(() -> {
            JsonNode status = fetchTopologyStatus(cluster);
            assertThat(status.get("nodes").findValuesAsString("name"))
                    .as(status.toString())
                    .doesNotContain(nodeName);
            assertThat(status.get("complete").asBoolean()).as(status.toString()).isTrue();
            assertThat(status.get("unconfirmed_node_ids")).isEmpty();
        });
    }

    private static JsonNode fetchTopologyStatus(LocalCluster cluster) {
        return runSuccessfully(cluster, "topology", "status", "--json").parseOutput();
    }

    private static Session writeKeys(CausalKvClient client) {
        Session session = client.openSession();
        IntStream.range(0, KEY_COUNT).forEach(index -> session.putText(Key.of("test", "" + index), "value " + index));
        return session;
    }

    private static void assertHasKeys(Session session) {
        IntStream.range(0, KEY_COUNT)
                .forEach(index ->
                        assertThat(session.getText(Key.of("test", "" + index))).hasValue("value " + index));
    }

    /** Returns the first line of the reply. */
    private static String runRedisCommand(NodeInfo node, String command) throws IOException {
        try (var socket = new Socket(node.host(), node.respPort())) {
            socket.getOutputStream().write((command + "\r\n").getBytes(StandardCharsets.UTF_8));
            return new BufferedReader(new InputStreamReader(socket.getInputStream(), StandardCharsets.UTF_8))
                    .readLine();
        }
    }

    private static CausalKvClient connectClient(LocalCluster cluster) throws IOException {
        return CausalKvClient.createBuilder()
                .setSeeds(cluster.getSeedAddresses().toArray(String[]::new))
                .setTimeout(TIMEOUT)
                .connect();
    }

    private static LocalCluster startCluster(int nodesPerSite) throws IOException {
        return LocalCluster.startTemporary(new ClusterOptions(TopologyReader.parseText("t", "sites: {a: , b: , c: }"))
                .setNodesPerSite(nodesPerSite)
                .setWanDelay(false)
                .setHeapBytes(256 << 20)
                .setStorageMemoryBytes(32 << 20));
    }
}
