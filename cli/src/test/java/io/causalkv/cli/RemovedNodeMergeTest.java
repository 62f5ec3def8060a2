package io.causalkv.cli;

import static io.causalkv.cli.ForcedRemovalTest.TIMEOUT;
import static io.causalkv.cli.ForcedRemovalTest.formatSource;
import static io.causalkv.cli.TopologyCommandsTest.runOn;
import static io.causalkv.cli.TopologyCommandsTest.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.causalkv.cluster.ClusterOptions;
import io.causalkv.cluster.EarlyPurges;
import io.causalkv.cluster.FileTrees;
import io.causalkv.cluster.LocalCluster;
import io.causalkv.cluster.NodeInfo;
import io.causalkv.core.Key;
import io.causalkv.core.map.Shard;
import io.causalkv.server.admin.AdminClient;
import io.causalkv.topology.TopologyReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A member is removed as dead. Then all members of its shard lose their disks, and the removed node starts again. */
@Tag("process")
class RemovedNodeMergeTest {
    private static final Key KEPT_KEY = Key.of("orders", "a", "alice", "kept");
    private static final Key DELETED_KEY = Key.of("orders", "a", "alice", "deleted");

    /** With {@code hasBackup}, a key is deleted and purged between the removal and the backup. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void fillsMembersWithoutDataAndKeepsTheDeletesThatABackupProves(boolean hasBackup, @TempDir Path backup)
            throws IOException {
        var options = new ClusterOptions(TopologyReader.parseText("t", "sites: {a: , b: , c: , d: , e: }"))
                .setHeapBytes(256 << 20)
                .setStorageMemoryBytes(32 << 20)
                .setConfigCustomizer(EarlyPurges::purgeTombstonesEarly);
        try (var cluster = LocalCluster.startTemporary(options)) {
            List.of(KEPT_KEY, DELETED_KEY).forEach(key -> runSuccessfully(cluster, "put", key.toString(), "saved"));
            NodeInfo removed = listMembers(cluster).getLast();
            waitForEntryCount(removed, 2);
            cluster.stopNode(removed.id());
            await().atMost(TIMEOUT)
                    .until(() -> runOn(cluster, "topology", "status").exitStatus() == 0);
            runSuccessfully(cluster, "topology", "remove-node", removed.site() + "/0", "--force");
            List<NodeInfo> members = listMembers(cluster);
            if (hasBackup) {
                runSuccessfully(cluster, "delete", DELETED_KEY.toString());
                for (NodeInfo member : members) {
                    waitForEntryCount(member, 1);
                }
                runSuccessfully(cluster, "backup", "create", backup.toString());
            }
            for (NodeInfo member : members) {
                cluster.stopNode(member.id());
                FileTrees.deleteTree(Path.of(member.dataDirectory()));
            }
            List<NodeInfo> nodes =
                    Stream.concat(members.stream(), Stream.of(removed)).toList();
            for (NodeInfo node : nodes) {
                cluster.startNode(node.id());
            }
            nodes.forEach(ForcedRemovalTest::waitUntilRunning);
            await().atMost(TIMEOUT)
                    .until(() -> runOn(cluster, "status").output().contains("Lost shards"));

            if (hasBackup) {
                runSuccessfully(
                        cluster,
                        "backup",
                        "restore",
                        backup.toString(),
                        "--lost-shards",
                        "--accept-loss",
                        formatSource(removed));
            } else {
                runSuccessfully(cluster, "accept-loss", "--all", formatSource(removed));
            }

            assertThat(runOn(cluster, "get", KEPT_KEY.toString()).output()).contains("saved");
            for (NodeInfo member : members) {
                waitForEntryCount(member, hasBackup ? 1 : 2);
            }
        }
    }

    private static List<NodeInfo> listMembers(LocalCluster cluster) throws IOException {
        Shard shard = cluster.getMap().findShard(KEPT_KEY.getLocator());
        return cluster.listNodes().stream()
                .filter(node -> shard.findMember(node.id()) != null)
                .toList();
    }

    private static void waitForEntryCount(NodeInfo node, int expectedCount) throws IOException {
        try (var admin = AdminClient.connect("127.0.0.1", node.port(), TIMEOUT)) {
            await().atMost(TIMEOUT).until(() -> {
                var keys = new HashSet<Key>();
                admin.dumpEntries(entry -> keys.add(entry.key()));
                return keys.size() == expectedCount;
            });
        }
    }
}
