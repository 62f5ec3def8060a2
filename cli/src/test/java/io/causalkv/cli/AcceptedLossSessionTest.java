package io.causalkv.cli;

import static io.causalkv.cli.TopologyCommandsTest.runOn;
import static io.causalkv.cli.TopologyCommandsTest.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.causalkv.client.CausalKvClient;
import io.causalkv.cluster.ClusterOptions;
import io.causalkv.cluster.Fault;
import io.causalkv.cluster.FaultAction;
import io.causalkv.cluster.LocalCluster;
import io.causalkv.cluster.NodeInfo;
import io.causalkv.core.Key;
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
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The sessions of every interface, after an operator has accepted the loss of a write on node processes. */
@Tag("process")
class AcceptedLossSessionTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    @Test
    void refusesTheWritersTokenUntilTheKeyIsRewritten(@TempDir Path directory) throws IOException {
        var options = new ClusterOptions(TopologyReader.parseText("t", "sites: {a: , b: , c: }"))
                .setHeapBytes(256 << 20)
                .setStorageMemoryBytes(32 << 20);
        Path tokenFile = directory.resolve("token");
        try (var cluster = LocalCluster.startTemporary(options)) {
            NodeInfo node = cluster.listNodes().getLast();
            loseLatestWrite(cluster, node, tokenFile);
            acceptLossBesideOpenConnection(cluster, node);
            String token = Files.readString(tokenFile).strip();

            CommandResult refusal = runOn(cluster, "get", "carts/alice", "--token-file=" + tokenFile);
            assertThat(refusal.errors()).contains("DATA_LOST", "Start a new session");
            assertThat(refusal.output()).isEmpty();
            assertThat(runRedis(node, "SESSION RUN " + token + " 2 GET carts/alice"))
                    .contains("-DATA_LOST");
            assertThat(runRedis(node, "SESSION IMPORT " + token, "HGETALL carts/alice"))
                    .contains("-DATA_LOST");

            await().atMost(TIMEOUT)
                    .until(() -> runRedis(node, "GET carts/alice").contains("older"));
            String siteToken = runRedis(node, "SESSION EXPORT").lines().toList().get(1);
            assertThat(runRedis(node, "SESSION RUN " + siteToken + " 2 GET carts/alice"))
                    .contains("older");

            Key key = Key.of("carts", "alice");
            try (CausalKvClient client = CausalKvClient.createBuilder()
                    .setSeeds(cluster.getSeedAddresses().toArray(String[]::new))
                    .setSite("a")
                    .setTimeout(TIMEOUT)
                    .connect()) {
                assertThatThrownBy(() -> client.resumeSession(token).getText(key))
                        .hasMessageContaining("DATA_LOST");
                var newSession = client.openSession();
                assertThat(newSession.getText(key)).contains("older");
                assertThat(client.resumeSession(newSession.exportToken()).getText(key))
                        .contains("older");
            }

            assertThat(runRedis(node, "SESSION RUN " + token + " 3 SET carts/alice rewritten 2 GET carts/alice"))
                    .contains("rewritten");
        }
    }

    private static void loseLatestWrite(LocalCluster cluster, NodeInfo survivor, Path tokenFile) throws IOException {
        await().atMost(TIMEOUT)
                .until(() -> runRedis(survivor, "SET carts/alice older").startsWith("+OK"));
        cluster.stopNode(survivor.id());
        await().atMost(TIMEOUT)
                .until(() -> runOn(cluster, "put", "carts/alice", "lost", "--token-file=" + tokenFile)
                                .exitStatus()
                        == 0);
        cluster.injectFaults(List.of(Fault.of(FaultAction.WIPE, "site:a"), Fault.of(FaultAction.WIPE, "site:b")));
        cluster.healAll();
        cluster.startNode(survivor.id());
    }

    /** A connection that has used the site's session before the acceptance is refused until it starts again. */
    private static void acceptLossBesideOpenConnection(LocalCluster cluster, NodeInfo survivor) throws IOException {
        await().atMost(TIMEOUT)
                .ignoreExceptions()
                .until(() -> runRedis(survivor, "SET carts/bob new").startsWith("+OK"));
        try (var socket = new Socket(survivor.host(), survivor.respPort())) {
            socket.setSoTimeout((int) TIMEOUT.toMillis());
            var reader = new BufferedReader(new InputStreamReader(socket.getInputStream(), StandardCharsets.UTF_8));
            await().atMost(TIMEOUT)
                    .until(() -> runLine(socket, reader, "SET carts/bob new").equals("+OK"));

            acceptLoss(cluster);

            await().atMost(TIMEOUT)
                    .until(() -> runRedis(survivor, "GET carts/alice").contains("older"));
            assertThat(runLine(socket, reader, "GET carts/alice")).startsWith("-DATA_LOST");
            assertThat(runLine(socket, reader, "SET carts/alice other XX")).startsWith("-DATA_LOST");
            assertThat(runLine(socket, reader, "RESET")).isEqualTo("+RESET");
            assertThat(runLine(socket, reader, "STRLEN carts/alice")).isEqualTo(":" + "older".length());
        }
    }

    private static String runLine(Socket socket, BufferedReader reader, String command) throws IOException {
        socket.getOutputStream().write((command + "\r\n").getBytes(StandardCharsets.UTF_8));
        return reader.readLine();
    }

    private static void acceptLoss(LocalCluster cluster) throws IOException {
        await().atMost(TIMEOUT)
                .until(() -> runOn(cluster, "accept-loss", "--all").output().contains("Accepted"));
        cluster.waitUntilReady(TIMEOUT);
        runSuccessfully(cluster, "get", "carts/alice", "--timeout-ms=60000");
    }

    private static String runRedis(NodeInfo node, String... commands) throws IOException {
        try (var socket = new Socket(node.host(), node.respPort())) {
            socket.setSoTimeout((int) TIMEOUT.toMillis());
            socket.getOutputStream()
                    .write((String.join("\r\n", commands) + "\r\nQUIT\r\n").getBytes(StandardCharsets.UTF_8));
            return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        }
    }
}
