package io.causalkv.cli;

import static io.causalkv.cli.ForcedRemovalTest.TIMEOUT;
import static io.causalkv.cli.ForcedRemovalTest.damageValue;
import static io.causalkv.cli.ForcedRemovalTest.waitForPurgeHorizon;
import static io.causalkv.cli.TopologyCommandsTest.runOn;
import static io.causalkv.cli.TopologyCommandsTest.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.causalkv.client.CausalKvClient;
import io.causalkv.client.Session;
import io.causalkv.cluster.ClusterOptions;
import io.causalkv.cluster.EarlyPurges;
import io.causalkv.cluster.LocalCluster;
import io.causalkv.cluster.NodeInfo;
import io.causalkv.core.Key;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Shard;
import io.causalkv.topology.TopologyReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("process")
class RemovedNodeRangeTest {
    /** With {@code isOutdated}, the purge horizon passes the removal before the damage. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void fillsARangeThatIsTheOnlyLossFromARemovedNode(boolean isOutdated) throws IOException {
        Key key = Key.of("orders", "a", "alice", "old");
        var value = new byte[20_000];
        new SplittableRandom(1).nextBytes(value);
        var options = new ClusterOptions(TopologyReader.parseText("t", "sites: {a: , b: , c: , d: }"))
                .setHeapBytes(256 << 20)
                .setStorageMemoryBytes(32 << 20)
                .setConfigCustomizer(EarlyPurges::purgeTombstonesEarly);
        try (var cluster = LocalCluster.startTemporary(options);
                CausalKvClient client = CausalKvClient.createBuilder()
                        .setSeeds(cluster.getSeedAddresses().toArray(String[]::new))
                        .setSite("a")
                        .setTimeout(TIMEOUT)
                        .connect()) {
            Shard shard = cluster.getMap().findShard(key.getLocator());
            List<NodeInfo> members = shard.members().stream()
                    .map(Member::nodeId)
                    .map(cluster.listNodes()::get)
                    .toList();
            NodeInfo returning = members.getLast();
            Session session = client.openSession();
            waitForPurgeHorizon(members.getFirst(), session.putValue(key, value).timestamp());
            cluster.stopNode(returning.id());
            List<NodeInfo> damagedNodes = members.subList(0, 2);
            if (isOutdated) {
                removeAsDead(cluster, returning);
                runSuccessfully(cluster, "topology", "wait");
                damagedNodes = cluster.listNodes().stream()
                        .filter(node -> node.id() != returning.id())
                        .toList();
                waitForPurgeHorizon(
                        members.getFirst(),
                        session.putText(Key.of("orders", "a", "bob", "new"), "new")
                                .timestamp());
            }
            for (NodeInfo node : damagedNodes) {
                cluster.stopNode(node.id());
            }
            for (NodeInfo node : damagedNodes) {
                damageValue(Path.of(node.dataDirectory()), value);
                cluster.startNode(node.id());
            }
            if (!isOutdated) {
                removeAsDead(cluster, returning);
            }
            await().atMost(TIMEOUT)
                    .until(() -> runOn(cluster, "status").output().contains("Lost shards"));

            cluster.startNode(returning.id());

            ForcedRemovalTest.waitUntilRunning(returning);
            var arguments = new ArrayList<>(List.of("accept-loss", "--all", ForcedRemovalTest.formatSource(returning)));
            if (isOutdated) {
                var refusal = runOn(cluster, arguments.toArray(String[]::new));
                assertThat(refusal.errors()).as(refusal.output()).contains("is outdated", "--allow-outdated-sources");
                assertThat(refusal.exitStatus()).isEqualTo(1);
                arguments.add("--allow-outdated-sources");
            }
            String output =
                    runSuccessfully(cluster, arguments.toArray(String[]::new)).output();

            assertThat(output).contains("may have lost writes");
            assertThat(client.openSession().getValue(key).value()).isEqualTo(value);
        }
    }

    private static void removeAsDead(LocalCluster cluster, NodeInfo node) {
        await().atMost(TIMEOUT).until(() -> runOn(cluster, "topology", "status").exitStatus() == 0);
        runSuccessfully(cluster, "topology", "remove-node", node.site() + "/0", "--force", "--no-wait");
    }
}
