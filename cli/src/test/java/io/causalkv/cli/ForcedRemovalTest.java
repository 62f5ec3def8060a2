package io.causalkv.cli;

import static io.causalkv.cli.TopologyCommandsTest.runOn;
import static io.causalkv.cli.TopologyCommandsTest.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.causalkv.client.CausalKvClient;
import io.causalkv.client.Session;
import io.causalkv.client.model.ReadResult;
import io.causalkv.cluster.ClusterOptions;
import io.causalkv.cluster.LocalCluster;
import io.causalkv.cluster.NodeInfo;
import io.causalkv.core.Key;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Shard;
import io.causalkv.topology.TopologyReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ForcedRemovalTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    @Test
    void returnsTheWritesOfARemovedNodeThatStartsBeforeTheLossIsAccepted() throws IOException {
        List<Key> keys = Stream.of("edited", "deleted", "rewritten")
                .map(sortKey -> Key.of("orders", "a", "alice", sortKey))
                .toList();
        var options = new ClusterOptions(TopologyReader.parseText("t", "sites: {a: , b: , c: , d: , e: }"))
                .setHeapBytes(256 << 20)
                .setStorageMemoryBytes(32 << 20);
        try (var cluster = LocalCluster.startTemporary(options);
                CausalKvClient client = CausalKvClient.createBuilder()
                        .setSeeds(cluster.getSeedAddresses().toArray(String[]::new))
                        .setSite("a")
                        .setTimeout(TIMEOUT)
                        .connect()) {
            Shard shard = cluster.getMap().findShard(keys.getFirst().getLocator());
            List<NodeInfo> members = shard.members().stream()
                    .map(Member::nodeId)
                    .map(cluster.listNodes()::get)
                    .toList();
            NodeInfo survivor = members.getLast();
            NodeInfo returning = members.getFirst();
            Session session = client.openSession();
            keys.forEach(key -> session.putText(key, "old"));
            cluster.stopNode(survivor.id());
            putUntilAcknowledged(session, keys.get(0), "lost");
            session.deleteValue(keys.get(1));
            session.putText(keys.get(2), "lost");
            cluster.stopNode(returning.id());
            cluster.stopNode(members.get(1).id());
            cluster.startNode(survivor.id());
            await().atMost(TIMEOUT)
                    .until(() -> runOn(cluster, "topology", "status").exitStatus() == 0);
            runSuccessfully(
                    cluster,
                    "topology",
                    "remove-node",
                    returning.site() + "/0",
                    members.get(1).site() + "/0",
                    "--force");
            putUntilAcknowledged(client.openSession(), keys.get(2), "rewritten");

            cluster.startNode(returning.id());

            await().atMost(TIMEOUT)
                    .until(() -> Files.readString(Path.of(returning.logFile()))
                            .contains("event=lost_writes_returned shard=" + shard.id() + " "));
            runSuccessfully(cluster, "accept-loss", "--all");
            assertThat(session.getValues(keys))
                    .extracting(ReadResult::getText)
                    .containsExactly("lost", null, "rewritten");
        }
    }

    private static void putUntilAcknowledged(Session session, Key key, String text) {
        await().atMost(TIMEOUT).ignoreExceptions().untilAsserted(() -> session.putText(key, text));
    }
}
