package io.causalkv.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;
import static org.awaitility.Awaitility.await;

import io.causalkv.cluster.LocalCluster;
import java.io.File;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The life of a secure local cluster, as an operator drives it. */
@Tag("process")
class OperatorCommandsTest {
    @TempDir
    Path directory;

    @AfterEach
    void stopCluster() throws IOException {
        if (LocalCluster.exists(directory)) {
            LocalCluster.open(directory).stop();
        }
    }

    @Test
    void explainsARefusalAndKeepsDataAcrossAStop() throws IOException {
        String topology = "--topology=" + TopologyOptions.getBundledWorkloadFile("three-sites.yaml");
        String tokenFile = "--token-file=" + directory.resolve("token");
        JsonNode nodes = runJson(0, "cluster", "start", topology, "--secure", "--heap=256m")
                .get("nodes");
        assertThat(nodes.get(0).propertyNames())
                .contains("site", "index", "pid", "state", "port", "resp_port", "http_port", "data_directory");
        assertThat(runJson(2, "cluster", "start").get("error").asString()).contains("is running");

        // site3 misses a write, which only the other two can then serve to the session.
        runJson(0, "cluster", "fault", "partition", "site:site3");
        // Nodes poll the rules, so the partition begins after the command has returned.
        await().atMost(ForcedRemovalTest.TIMEOUT)
                .pollInSameThread()
                .until(() -> runJson(0, "explain", "carts/alice")
                        .at("/replicas/2/explanation/state")
                        .asString()
                        .equals("isolated"));
        runJson(0, "put", "carts/alice", "book", "--site=site1", "--timeout-ms=60000", tokenFile);
        JsonNode replicas = runJson(0, "explain", "carts/alice", tokenFile).get("replicas");
        assertThat(replicas.at("/2/explanation/refusal/code").asString()).isEqualTo("REPLICA_BEHIND");
        assertThat(replicas.at("/2/newest").isNull()).isTrue();
        JsonNode token =
                CommandResult.runCommand("token", "decode", tokenFile, "--json").parseOutput();
        assertThat(token.get("cluster_id")).isEqualTo(runJson(0, "status").get("cluster_id"));

        runJson(0, "cluster", "fault", "pause", "site:site3");
        // The first runs may come before the frontier has left site3 out.
        assertThat(Stream.generate(() -> runJson(0, "explain", "carts/alice"))
                        .limit(12)
                        .map(report -> report.at("/replicas/2/explanation/refusal/message")
                                .asString())
                        .anyMatch(message -> message.contains("within 2000 ms")))
                .isTrue();
        runJson(0, "cluster", "heal", "pause", "site:site3");

        nodes = runJson(0, "cluster", "fault", "kill", "site:site1", "node:site2/0")
                .get("nodes");
        assertThat(nodes.findValuesAsString("state")).containsExactly("stopped", "stopped", "running");
        assertThat(runJson(1, "explain", "carts/alice", tokenFile)
                        .get("readable")
                        .asBoolean())
                .isFalse();
        assertThat(runJson(0, "cluster", "heal", "partition", "site:site3").get("faults"))
                .hasSize(2);
        assertThat(runJson(0, "cluster", "heal").get("faults")).isEmpty();

        assertThat(runJson(1, "rolling-restart", "--exec=exit 3").get("error").asString())
                .contains("status 3");
        assertThat(runJson(0, "cluster", "stop").get("nodes").findValuesAsString("state"))
                .containsOnly("stopped");
        assertThat(runJson(1, "get", "carts/alice").get("error").asString()).contains("start it with 'cluster start'");
        runJson(2, "cluster", "start", "--nodes-per-site=2");
        runJson(0, "cluster", "start", topology);
        assertThat(runJson(0, "get", "carts/alice", tokenFile).get("value").asString())
                .isEqualTo("book");

        Path items = Files.writeString(directory.resolve("in.jsonl"), "{\"key\":\"notes/1\",\"value\":\"x\"}\n");
        String backup = directory.resolve("backup").toString();
        runJson(0, "import", items.toString(), "--name=notes", "--part=2/2", "--progress-directory=" + directory);
        assertThat(runJson(0, "imports", "list").at("/imports/0/unfinished_parts"))
                .hasToString("[1]");
        assertThat(runJson(0, "imports", "cancel", "notes").get("state").asString())
                .isEqualTo("cancelled");
        assertThat(runJson(0, "backup", "create", backup).get("item_count").asInt())
                .isEqualTo(2);
        assertThat(CommandResult.runCommand("backup", "verify", backup).output())
                .startsWith("Verified 2 items");
        runJson(2, "backup", "restore", backup);
        runJson(2, "export", directory.resolve("out.jsonl").toString(), "--keyspace=notes", "--keyspace=ntoes");
        runJson(0, "export", directory.resolve("out.jsonl").toString(), "--keyspace=notes");
        assertThat(directory.resolve("out.jsonl")).hasSameTextualContentAs(items);

        String[] importArguments = {
            "import",
            items.toString(),
            "--name=unreported",
            "--progress-directory=" + directory,
            "--directory=" + directory
        };
        var closedOutput = new PrintWriter(new StringWriter());
        closedOutput.close();
        assertThat(CausalKvCommand.createCommandLine(importArguments)
                        .setOut(closedOutput)
                        .execute(importArguments))
                .isEqualTo(ExitStatus.FAILURE);
        assertThat(CommandResult.runCommand(importArguments).output()).startsWith("Imported 1 items");

        runJson(0, "topology", "set-keyspace", "notes", "--replicas=3", "--no-wait");
        List<String> logFiles = nodes.findValuesAsString("log_file");
        await().atMost(ForcedRemovalTest.TIMEOUT)
                .untilAsserted(() -> assertThat(logFiles.stream()
                                .map(file -> contentOf(new File(file)))
                                .collect(Collectors.joining()))
                        .contains(
                                "event=audit user=admin action=change_import",
                                "event=audit user=admin action=backup_task type=Export",
                                "event=audit user=admin action=change_topology"));
    }

    private JsonNode runJson(int expectedStatus, String... arguments) {
        CommandResult result = CommandResult.runCommand(
                Stream.concat(Stream.of(arguments), Stream.of("--directory=" + directory, "--json"))
                        .toArray(String[]::new));
        assertThat(result.exitStatus())
                .as("%s: %s", String.join(" ", arguments), result)
                .isEqualTo(expectedStatus);
        return result.parseOutput();
    }
}
