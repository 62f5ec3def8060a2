package io.causalkv.cli;

import static io.causalkv.cli.TopologyCommandsTest.runOn;
import static io.causalkv.cli.TopologyCommandsTest.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.causalkv.client.CausalKvClient;
import io.causalkv.client.Session;
import io.causalkv.client.model.ReadResult;
import io.causalkv.cluster.ClusterOptions;
import io.causalkv.cluster.Fault;
import io.causalkv.cluster.FaultAction;
import io.causalkv.cluster.LocalCluster;
import io.causalkv.cluster.NodeInfo;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Node;
import io.causalkv.core.map.Shard;
import io.causalkv.server.admin.AdminClient;
import io.causalkv.topology.NodeAddress;
import io.causalkv.topology.TopologyReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes that were removed as dead return to a shard whose other members have all lost their disks. */
class LastVolumeReturnTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void returnsTheRowsBeforeTheLossIsAccepted(int removedCount) throws IOException {
        List<Key> keys = List.of(Key.of("orders", "a", "alice", "saved"), Key.of("orders", "a", "alice", "deleted"));
        var options = new ClusterOptions(TopologyReader.parseText("t", "sites: {a: , b: , c: , d: , e: }"))
                .setHeapBytes(256 << 20)
                .setStorageMemoryBytes(32 << 20);
        try (var cluster = LocalCluster.startTemporary(options);
                CausalKvClient client = CausalKvClient.createBuilder()
                        .setSeeds(cluster.getSeedAddresses().toArray(String[]::new))
                        .setSite("a")
                        .setTimeout(TIMEOUT)
                        .connect()) {
            List<NodeInfo> nodes = cluster.listNodes();
            Shard shard = cluster.getMap().findShard(keys.getFirst().getLocator());
            List<NodeInfo> members =
                    shard.members().stream().map(Member::nodeId).map(nodes::get).toList();
            List<NodeInfo> removedNodes = members.subList(0, removedCount);
            NodeInfo seed = nodes.stream()
                    .filter(node -> !members.contains(node))
                    .findFirst()
                    .orElseThrow();
            Session session = client.openSession();
            Version savedVersion = session.putText(keys.getFirst(), "saved");
            session.putText(keys.getLast(), "saved");
            Version deletedVersion = session.deleteValue(keys.getLast());
            for (NodeInfo node : removedNodes) {
                waitForVersion(node, keys.getFirst(), savedVersion);
                waitForVersion(node, keys.getLast(), deletedVersion);
            }
            ClusterMap map = replaceAsDead(cluster, seed, removedNodes, shard.id());
            cluster.injectFaults(members.subList(removedCount, members.size()).stream()
                    .map(node -> Fault.of(FaultAction.WIPE, "site:" + node.site()))
                    .toList());
            cluster.healFaults(cluster.listFaults());

            for (NodeInfo node : removedNodes) {
                cluster.startNode(node.id());
            }
            cluster.recordMap(map);
            for (Node node : map.getNodes()) {
                if (node.id() >= nodes.size()) {
                    cluster.addNode(map, node.id());
                }
            }

            waitForLog(
                    removedNodes.getFirst(), removedCount == 1 ? "event=lost_shards_reopened" : "NOT_ENOUGH_REPLICAS");
            // Three of the five voters have no state.
            runSuccessfully(cluster, "topology", "reset-control", "--force");
            for (NodeInfo node : removedNodes) {
                waitForLog(node, "event=lost_writes_returned shard=" + shard.id() + " ");
            }
            assertThat(runOn(cluster, "status").output()).contains("Lost shards");
            runSuccessfully(cluster, "accept-loss", "--all");
            assertThat(session.getValues(keys)).extracting(ReadResult::getText).containsExactly("saved", null);
            runSuccessfully(cluster, "topology", "wait");
        }
    }

    /** Returns the map in which {@code removedNodes} are dead members of the shard. Their replacements have not started. */
    private static ClusterMap replaceAsDead(
            LocalCluster cluster, NodeInfo seed, List<NodeInfo> removedNodes, int shardId) throws IOException {
        var arguments = new ArrayList<>(
                List.of("topology", "replace-node", "--force", "--no-wait", "--seed=127.0.0.1:" + seed.port()));
        var addresses = new ArrayList<NodeAddress>();
        for (NodeInfo node : removedNodes) {
            addresses.add(cluster.allocateAddress(addresses));
            arguments.add(node.site() + "/0");
            arguments.add("--address=" + node.site() + "=127.0.0.1:"
                    + addresses.getLast().port());
            cluster.stopNode(node.id());
        }
        await().atMost(TIMEOUT).until(() -> runOn(cluster, "topology", "status").exitStatus() == 0);
        CommandResult result = CommandResult.runCommand(arguments.toArray(String[]::new));
        assertThat(result.exitStatus()).as("%s", result).isZero();
        try (var admin = AdminClient.connect("127.0.0.1", seed.port(), TIMEOUT)) {
            return await().atMost(TIMEOUT)
                    .until(
                            admin::fetchMap,
                            map -> removedNodes.stream()
                                    .noneMatch(node -> map.getShards()
                                            .get(shardId)
                                            .findMember(node.id())
                                            .isParticipant()));
        }
    }

    private static void waitForLog(NodeInfo node, String text) {
        await().atMost(TIMEOUT)
                .until(() -> Files.readString(Path.of(node.logFile())).contains(text));
    }

    private static void waitForVersion(NodeInfo node, Key key, Version version) throws IOException {
        try (var admin = AdminClient.connect("127.0.0.1", node.port(), TIMEOUT)) {
            await().atMost(TIMEOUT)
                    .until(() -> admin.fetchEntries(List.of(key)).stream()
                            .anyMatch(entry -> entry.version().equals(version)));
        }
    }
}
