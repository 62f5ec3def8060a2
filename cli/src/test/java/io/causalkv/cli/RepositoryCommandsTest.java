package io.causalkv.cli;

import static io.causalkv.cli.TopologyCommandsTest.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.backup.store.ObjectStore;
import io.causalkv.cluster.ClusterOptions;
import io.causalkv.cluster.LocalCluster;
import io.causalkv.topology.TopologyReader;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("process")
class RepositoryCommandsTest {
    private static final String TOPOLOGY = """
            sites: {a: {region: eu}, b: {region: eu}, c: {region: eu}}
            keyspaces: {profiles: {replicas: 3, regions: [eu]}}
            default_keyspace: {replicas: 3, allow_unlisted: true}
            """;

    @TempDir
    Path directory;

    private String url;

    @Test
    void managesBackupsInABucket() throws IOException {
        Files.writeString(directory.resolve("secret"), S3Server.CREDENTIALS.secretAccessKey());
        try (S3Server server = S3Server.startServer(directory.resolve("s3"))) {
            url = server.getUrl("main/shop");
            try (LocalCluster cluster = startCluster();
                    ObjectStore mainStore = server.openStore("main/shop");
                    ObjectStore regionalStore = server.openStore("europe")) {
                server.createBucket("main");
                server.createBucket("europe");
                takeBackups(cluster, "--regional-store=eu=" + server.getUrl("europe"));
                assertThat(listFiles(regionalStore)).isNotEmpty().doesNotContainAnyElementsOf(listFiles(mainStore));
                reportDamageAndReplaceIt(cluster, regionalStore);
            }
            restoreKeyspacesInTurn();
        }
    }

    private void takeBackups(LocalCluster cluster, String regionalOption) throws IOException {
        String clusterOption = "--directory=" + cluster.getDirectory();
        runSuccessfully(cluster, "put", "carts/alice", "bicycle");
        runSuccessfully(cluster, "put", "profiles/alice", "Alice");
        assertFails(ExitStatus.BAD_INPUT, "'profiles' is restricted to the regions [eu]", "create", clusterOption);
        Path wrongSecret = Files.writeString(directory.resolve("wrong"), "wrong");
        assertThat(CommandResult.runCommand(
                                "backup",
                                "create",
                                url,
                                clusterOption,
                                "--s3-access-key-id=test",
                                "--s3-secret-file=" + wrongSecret)
                        .errors())
                .contains("HTTP 403 SignatureDoesNotMatch");

        runBackupCommand("create", clusterOption, regionalOption);
        runSuccessfully(cluster, "put", "carts/alice", "scooter");
        runSuccessfully(cluster, "put", "carts/bob", "book");
        runBackupCommand("create", clusterOption);

        assertThat(runBackupCommand("list", "--json").parseOutput().get("backups"))
                .extracting(backup -> backup.get("number").asInt())
                .containsExactly(1, 2);
        Path exported = directory.resolve("first.jsonl");
        assertThat(runWithSecret("export", exported.toString(), "--backup=" + url, "--number=1")
                        .errors())
                .isEmpty();
        assertThat(exported).content().contains("bicycle", "Alice").doesNotContain("scooter", "book");
    }

    private void reportDamageAndReplaceIt(LocalCluster cluster, ObjectStore store) throws IOException {
        String clusterOption = "--directory=" + cluster.getDirectory();
        runBackupCommand("verify", clusterOption);
        String name = listFiles(store).getFirst();
        try (InputStream input = store.openObject(name)) {
            byte[] bytes = input.readAllBytes();
            bytes[bytes.length / 2] ^= 1;
            store.putObject(name, bytes);
        }
        assertFails(ExitStatus.FAILURE, "s3://europe/" + name + " is damaged", "verify");
        assertFails(ExitStatus.FAILURE, "s3://europe/" + name + " is damaged", "verify", clusterOption);
        store.deleteObject(name);
        assertFails(ExitStatus.FAILURE, "s3://europe/" + name + " is missing", "verify", "--number=1");

        runBackupCommand("create", clusterOption, "--full");
        assertThat(runBackupCommand("prune", "--keep-within=1h").output()).contains("Deleted 0 backups");
        assertThat(runBackupCommand("prune", "--keep-last=1").output()).contains("Deleted 2 backups");

        assertThat(listFiles(store)).allMatch(file -> file.startsWith("data/00000003/"));
        runBackupCommand("verify");
        assertFails(ExitStatus.BAD_INPUT, "has no backup 2", "verify", "--number=2");
    }

    private void restoreKeyspacesInTurn() throws IOException {
        try (LocalCluster cluster = startCluster()) {
            String clusterOption = "--directory=" + cluster.getDirectory();
            runSuccessfully(cluster, "put", "orders/1", "open");
            assertFails(ExitStatus.BAD_INPUT, "the cluster is not empty", "restore", clusterOption);
            assertFails(ExitStatus.BAD_INPUT, "has the backups of cluster", "create", clusterOption);

            runBackupCommand("restore", clusterOption, "--keyspace=carts");

            assertThat(runSuccessfully(cluster, "get", "carts/alice").output()).contains("scooter");
            assertThat(TopologyCommandsTest.runOn(cluster, "get", "profiles/alice")
                            .output())
                    .doesNotContain("Alice");
            runBackupCommand("restore", clusterOption, "--keyspace=profiles");
            assertThat(runSuccessfully(cluster, "get", "profiles/alice").output())
                    .contains("Alice");
        }
    }

    private static LocalCluster startCluster() throws IOException {
        return LocalCluster.startTemporary(new ClusterOptions(TopologyReader.parseText("test", TOPOLOGY))
                .setHeapBytes(256 << 20)
                .setStorageMemoryBytes(32 << 20));
    }

    private static List<String> listFiles(ObjectStore store) throws IOException {
        try (Stream<ObjectStore.Entry> objects = store.listObjects("data")) {
            return objects.map(ObjectStore.Entry::name)
                    .filter(name -> name.endsWith(".sst"))
                    .sorted()
                    .toList();
        }
    }

    private CommandResult runBackupCommand(String subcommand, String... options) {
        CommandResult result = runOnRepository(subcommand, options);
        assertThat(result.exitStatus()).as(result.errors()).isZero();
        return result;
    }

    private void assertFails(int expectedStatus, String expectedMessage, String subcommand, String... options) {
        CommandResult result = runOnRepository(subcommand, options);
        assertThat(result.errors()).contains(expectedMessage);
        assertThat(result.exitStatus()).isEqualTo(expectedStatus);
    }

    private CommandResult runOnRepository(String subcommand, String... options) {
        return runWithSecret(Stream.concat(Stream.of("backup", subcommand, url), Stream.of(options))
                .toArray(String[]::new));
    }

    private CommandResult runWithSecret(String... arguments) {
        var all = new ArrayList<>(List.of(arguments));
        all.addAll(List.of("--s3-access-key-id=test", "--s3-secret-file=" + directory.resolve("secret")));
        return CommandResult.runCommand(all.toArray(String[]::new));
    }
}
