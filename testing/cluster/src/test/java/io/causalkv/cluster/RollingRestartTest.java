package io.causalkv.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.client.CausalKvClient;
import io.causalkv.client.Session;
import io.causalkv.client.model.Address;
import io.causalkv.core.Key;
import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Node;
import io.causalkv.server.admin.AdminClient;
import io.causalkv.server.admin.NodeStatus;
import io.causalkv.server.security.ClientCredentials;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("process")
class RollingRestartTest {
    private LocalCluster cluster;
    private volatile boolean finished;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = LocalCluster.startTemporary(TestClusters.createOptions());
    }

    @AfterEach
    void closeCluster() throws IOException {
        cluster.close();
    }

    @Test
    void failsNoRequest() throws Exception {
        List<Integer> earlierPids = listPids();
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            List<Future<Integer>> sessions = Stream.of("a", "b", "c")
                    .map(site -> executor.submit(() -> runSession(site)))
                    .toList();
            try {
                assertThat(createRestart(Duration.ofSeconds(60))
                                .restartAll(false, _ -> {})
                                .restartedNodes())
                        .containsExactly("a/0", "b/0", "c/0");
            } finally {
                finished = true;
            }
            for (Future<Integer> session : sessions) {
                assertThat(session.get()).as("completed rounds").isPositive();
            }
        }
        assertThat(listPids()).doesNotContainNull().doesNotContainAnyElementsOf(earlierPids);
    }

    @Test
    void stopsNoNodeThatAWriteNeeds() throws IOException {
        cluster.injectFaults(List.of(Fault.of(FaultAction.KILL, "site:c")));
        List<Integer> earlierPids = listPids();

        RollingRestart.Result result = createRestart(Duration.ZERO).restartAll(false, _ -> {});

        assertThat(result.skippedNodes()).containsExactly("a/0", "b/0", "c/0");
        assertThat(result.skipReasons().values()).anyMatch(reason -> reason.contains("would make keys unavailable"));

        assertThat(listPids()).isEqualTo(earlierPids);
    }

    @Test
    void stopsNoNodeThatRelaysAFailedLink() throws IOException {
        cluster.injectFaults(List.of(Fault.of(FaultAction.PARTITION, "site:b", "site:c")));
        ClusterMap map = cluster.getMap();

        assertThat(Polling.waitUntil(
                        () -> String.valueOf(new StopCheck(map, fetchServingStatuses(map)).findProblem(NodeSet.of(0)))
                                .contains("the link from b/0 to c/0 has failed"),
                        Duration.ofSeconds(60)))
                .isTrue();
    }

    private static Map<Integer, NodeStatus> fetchServingStatuses(ClusterMap map) throws IOException {
        var statuses = new HashMap<Integer, NodeStatus>();
        for (Node node : map.getNodes()) {
            try (AdminClient admin = AdminClient.connect(
                    ClientCredentials.NONE.openConnection(Address.of(node), Duration.ofSeconds(60)))) {
                statuses.put(node.id(), admin.fetchStatus());
            }
        }
        statuses.values().removeIf(status -> !status.available());
        return statuses;
    }

    /** Writes, reads back and runs a transaction without a receipt with the client's default timeout, and throws at the first failure. */
    private int runSession(String site) throws IOException {
        try (CausalKvClient client = CausalKvClient.createBuilder()
                .setSeeds(cluster.getSeedAddresses().toArray(String[]::new))
                .setSite(site)
                .connect()) {
            Session session = client.openSession();
            int roundCount = 0;
            for (; !finished; roundCount++) {
                Key key = Key.of("test", site + roundCount % 100);
                session.putText(key, "round " + roundCount);
                assertThat(session.getText(key)).hasValue("round " + roundCount);
                assertThat(session.addToCounter(Key.of("test", "counter-" + site), 1))
                        .isEqualTo(roundCount + 1);
            }
            return roundCount;
        }
    }

    private RollingRestart createRestart(Duration stepTimeout) throws IOException {
        return new RollingRestart(
                cluster.getMap(),
                node -> ClientCredentials.NONE.openConnection(Address.of(node), Duration.ofSeconds(10)),
                (_, nodes) -> cluster.restartNodes(nodes.stream().map(Node::id).toList()),
                stepTimeout);
    }

    private List<Integer> listPids() throws IOException {
        return cluster.listNodes().stream().map(NodeInfo::pid).toList();
    }
}
