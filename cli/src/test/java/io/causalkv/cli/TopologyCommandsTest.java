package io.causalkv.cli;

import static io.causalkv.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.cluster.ClusterOptions;
import io.causalkv.cluster.Fault;
import io.causalkv.cluster.FaultAction;
import io.causalkv.cluster.LocalCluster;
import io.causalkv.cluster.NodeInfo;
import io.causalkv.topology.TopologyReader;
import io.causalkv.topology.change.LeaseGrantorChanges;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The commands {@code placement} and {@code topology}, the latter against node processes. */
@Tag("process")
class TopologyCommandsTest {
    @Test
    void reportsEveryPairOfGroups() {
        JsonNode report =
                runCommand("placement", "--nodes-per-site", "2", "--json").parseOutput();

        assertThat(report.get("node_count").asInt()).isEqualTo(24);
        assertThat(report.get("group_pairs"))
                .hasSize(14 * 13 / 2)
                .allMatch(pair -> pair.get("readable").asDouble() == 1);
    }

    @Test
    void dividesNodesAmongSitesByTheWeightsOfTheirHomes(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("t.yaml"), "sites: {a: {weight: 10}, b: , c: , d: , e: , f: }");

        JsonNode report = runCommand("placement", "--topology", file.toString(), "--nodes", "60", "--json")
                .parseOutput();

        assertThat(report.get("node_count").asInt()).isEqualTo(60);
        assertThat(report.at("/sites/0/node_count").asInt()).isGreaterThan(10);
        assertThat(report.at("/balance/max_load").asDouble()).isLessThan(1.25);
    }

    @Test
    void refusesAnImpossibleTopology(@TempDir Path directory) throws IOException {
        Path file =
                Files.writeString(directory.resolve("t.yaml"), "sites: {a: , b: , c: }\nfailure_groups: {g: [a, b]}");

        CommandResult result = runCommand("placement", "--topology", file.toString());

        assertThat(result.exitStatus()).isEqualTo(ExitStatus.BAD_INPUT);
        assertThat(result.errors()).contains(file + ":1:", "needs 3 sites that pairwise share no failure group");
    }

    @Test
    void addsASiteAndDrainsADeadOne(@TempDir Path directory) throws IOException {
        var options = new ClusterOptions(TopologyReader.parseText("t", "sites: {a: , b: , c: }"))
                .setHeapBytes(256 << 20)
                .setStorageMemoryBytes(32 << 20);
        try (var cluster = LocalCluster.startTemporary(options)) {
            String token = directory.resolve("token").toString();
            runSuccessfully(cluster, "put", "items@a/1", "first", "--token-file", token);
            assertThat(runOn(cluster, "topology", "drain-site", "a").errors()).contains("needs 3 sites");
            assertThat(runOn(cluster, "topology", "remove-node", "a/1").exitStatus())
                    .isEqualTo(ExitStatus.BAD_INPUT);

            Path file = Files.writeString(directory.resolve("t.yaml"), "sites: {a: , b: , c: , d: }");
            JsonNode dryRun = runSuccessfully(cluster, "topology", "apply", file.toString(), "--dry-run", "--json")
                    .parseOutput();
            assertThat(dryRun.at("/plan/added_nodes/0").asString()).isEqualTo("d/0");
            assertThat(cluster.listNodes()).hasSize(3);

            runSuccessfully(cluster, "topology", "apply", file.toString(), "--no-wait");
            runSuccessfully(cluster, "topology", "wait");
            runSuccessfully(cluster, "put", "items@d/1", "second", "--token-file", token);
            assertOlderFileNeedsAnOption(cluster, file, directory.resolve("live.yaml"));

            cluster.injectFaults(List.of(Fault.of(FaultAction.KILL, "node:a/0")));
            assertThat(runSuccessfully(cluster, "topology", "set-group", "grid", "a", "b", "--no-wait")
                            .errors())
                    .contains("use the old groups until they have it: a/0\n");
            assertThat(runSuccessfully(cluster, "topology", "drain-site", "a").errors())
                    .contains("treated as dead: a/0");
            assertThat(LeaseGrantorChanges.findUnconfirmedNodeIds(cluster.getMap())
                            .isEmpty())
                    .isTrue();

            assertThat(runSuccessfully(cluster, "get", "items@a/1", "--token-file", token)
                            .output())
                    .contains("first");
            assertThat(runSuccessfully(cluster, "get", "items@d/1", "--token-file", token)
                            .output())
                    .contains("second");
            cluster.healAll();
            assertThat(cluster.listNodes())
                    .filteredOn(node -> node.state() == NodeInfo.State.RUNNING)
                    .extracting(NodeInfo::site)
                    .containsExactly("b", "c", "d");
        }
    }

    @Test
    void waitsForNoNodeThatAnUnfollowedChangeHasRemoved() throws IOException {
        var options = new ClusterOptions(TopologyReader.parseText("t", "sites: {a: , b: , c: , d: }"))
                .setHeapBytes(256 << 20)
                .setStorageMemoryBytes(32 << 20);
        try (var cluster = LocalCluster.startTemporary(options)) {
            String seed = cluster.getSeedAddresses().getFirst();
            assertThat(runCommand("topology", "drain-site", "d", "--seed", seed).exitStatus())
                    .isZero();
            cluster.stop();

            cluster.healAll();
            cluster.waitUntilReady(LocalCluster.READY_TIMEOUT);

            assertThat(cluster.getMap().getNodes()).hasSize(3);
        }
    }

    private static void assertOlderFileNeedsAnOption(LocalCluster cluster, Path olderFile, Path exportedFile) {
        runSuccessfully(cluster, "topology", "set-keyspace", "", "--replicas=4", "--no-wait");

        CommandResult refusal = runOn(cluster, "topology", "apply", olderFile.toString());
        assertThat(refusal.exitStatus()).isEqualTo(ExitStatus.FAILURE);
        assertThat(refusal.output())
                .contains("Lowers protection: default keyspace: from 4 to 3 replicas", "--allow-lower-protection");

        runSuccessfully(cluster, "topology", "export", exportedFile.toString());
        assertThat(TopologyReader.readFile(exportedFile).getKeyspace("").replicaCount())
                .isEqualTo(4);
        JsonNode report = runSuccessfully(cluster, "topology", "apply", exportedFile.toString(), "--dry-run", "--json")
                .parseOutput();
        assertThat(report.get("policy_changes")).isEmpty();

        runSuccessfully(cluster, "topology", "apply", olderFile.toString(), "--allow-lower-protection");
    }

    static CommandResult runSuccessfully(LocalCluster cluster, String... arguments) {
        CommandResult result = runOn(cluster, arguments);
        assertThat(result.exitStatus()).as(result.errors()).isZero();
        return result;
    }

    static CommandResult runOn(LocalCluster cluster, String... arguments) {
        return runCommand(Stream.concat(
                        Stream.of(arguments),
                        Stream.of("--directory", cluster.getDirectory().toString()))
                .toArray(String[]::new));
    }
}
