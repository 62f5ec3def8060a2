package io.causalkv.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.backup.BackupTaker;
import io.causalkv.backup.Progress;
import io.causalkv.backup.file.BackupDirectory;
import io.causalkv.client.model.Address;
import io.causalkv.client.transport.NodeConnection;
import io.causalkv.cluster.ClusterOptions;
import io.causalkv.cluster.LocalCluster;
import io.causalkv.core.map.Node;
import io.causalkv.server.security.ClientCredentials;
import io.causalkv.topology.TopologyReader;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("process")
class BackupDuringChangeTest {
    @Test
    void startsAgainIfTheMapChangesAfterItWasFetched(@TempDir Path directory) throws IOException {
        var options = new ClusterOptions(TopologyReader.parseText("test", "sites: {a: {}, b: {}, c: {}}"))
                .setHeapBytes(256 << 20)
                .setStorageMemoryBytes(32 << 20);
        try (var cluster = LocalCluster.startTemporary(options);
                NodeConnection seed = connectToNode(cluster.getMap().getNodes().getFirst())) {
            TopologyCommandsTest.runSuccessfully(cluster, "put", "carts/alice", "bicycle");
            var isChanged = new AtomicBoolean();

            BackupTaker.takeBackup(
                    seed,
                    node -> {
                        if (!isChanged.getAndSet(true)) {
                            TopologyCommandsTest.runSuccessfully(
                                    cluster, "topology", "set-keyspace", "orders", "--replicas=3");
                        }
                        return connectToNode(node);
                    },
                    new BackupDirectory(directory.resolve("backup")),
                    Progress.IGNORED);
        }

        Path exported = directory.resolve("items.jsonl");
        CommandResult.runCommand("export", exported.toString(), "--backup=" + directory.resolve("backup"));
        assertThat(exported).content().contains("carts/alice", "bicycle");
    }

    private static NodeConnection connectToNode(Node node) {
        return ClientCredentials.NONE.openConnection(Address.of(node), Duration.ofSeconds(60));
    }
}
