package io.causalkv.monitoring;

import static io.causalkv.monitoring.InProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causalkv.client.model.Address;
import io.causalkv.client.transport.NodeConnection;
import io.causalkv.core.Key;
import io.causalkv.core.context.Context;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.monitoring.ClusterActivity.FrontierWait;
import io.causalkv.monitoring.ClusterActivity.NodeRow;
import io.causalkv.monitoring.NodeActivity.Rate;
import io.causalkv.monitoring.NodeActivity.SlowRequest;
import io.causalkv.monitoring.NodeActivity.Speed;
import io.causalkv.server.admin.Json;
import io.causalkv.server.config.SecurityConfig;
import io.causalkv.server.metrics.RequestKind;
import io.causalkv.server.security.ClientCredentials;
import io.causalkv.server.security.Principal;
import io.causalkv.server.security.Right;
import io.causalkv.server.security.SecurityStore;
import io.causalkv.topology.AddressAllocator;
import io.causalkv.topology.TopologyReader;
import io.causalkv.topology.placement.Placement;
import io.causalkv.topology.placement.PlacementReport;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("process")
class ActivityTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final ClusterMap LARGE_MAP =
            Placement.createMap(TopologyReader.readDefault(), 84, 1, AddressAllocator.NONE);
    private static final Key HOT_KEY = Key.of("orders", "secret-name");

    @Test
    void namesAHotKeyAndItsUserOnlyToThoseWithRights(@TempDir Path directory) throws Exception {
        SecurityStore secrets = SecurityStore.create(directory.resolve("security"), List.of(), Duration.ofDays(1));
        secrets.setUser("shop", Map.of("orders", Right.READ));
        secrets.setUser("viewer", Map.of("carts", Right.READ));
        try (var cluster = new InProcessCluster(
                        directory, 2, new SecurityConfig(secrets.getNodeFiles().directory(), false));
                NodeConnection shop = openConnection(secrets, "shop", cluster);
                NodeConnection viewer = openConnection(secrets, "viewer", cluster)) {
            waitUntil("the key and its user are reported", () -> {
                // A refusal counts as a request too.
                shop.sendRequest(
                                id -> new Request.Get(
                                        id,
                                        HOT_KEY.withSortKey(new byte[] {1}),
                                        Context.EMPTY,
                                        Request.ReadMode.LATEST,
                                        false),
                                Reply.Value.class)
                        .exceptionally(_ -> null)
                        .join();
                ClusterActivity activity = fetchStatus(shop).activity();
                return activity.keys().stream().map(Rate::name).toList().equals(List.of("orders/secret-name"))
                        && activity.users().stream().map(Rate::name).toList().equals(List.of("shop"));
            });

            assertThat(new String(
                            viewer.runAdminCommand(ClusterStatus.ALL_NODES_COMMAND, new byte[0])
                                    .join(),
                            StandardCharsets.UTF_8))
                    .doesNotContain("secret-name", "shop");
            for (String command : List.of("node-summary", "site-summary")) {
                assertThatThrownBy(viewer.runAdminCommand(command, new byte[0])::join)
                        .hasMessageContaining("lacks the admin right");
            }
            ClusterActivity activity = ClusterActivity.combineSummaries(LARGE_MAP, List.of(createSummary(0, 0, 100)));
            for (String user : List.of("shop", "viewer")) {
                Principal principal = cluster.getObserverServer()
                        .getSecurity()
                        .authenticate(user, secrets.readCredentials(user).password());
                assertThat(activity.selectFor(principal, false)
                                .slowRequests()
                                .getFirst()
                                .request()
                                .key())
                        .isEqualTo(user.equals("shop") ? "orders/slow" : null);
            }
        }
    }

    @Test
    void reportsANodeThatIsStalledTwoThirdsOfTheTime(@TempDir Path directory) throws Exception {
        try (var cluster = new InProcessCluster(directory, 1, SecurityConfig.DEFAULT);
                NodeConnection connection =
                        ClientCredentials.NONE.openConnection(Address.of(cluster.getObserver()), TIMEOUT)) {
            var stalls = cluster.getObserverServer()
                    .getEventLoop()
                    .scheduleWithFixedDelay(
                            () -> LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(200)),
                            0,
                            100,
                            TimeUnit.MILLISECONDS);

            waitUntil("the node is the first of the slow ones", () -> {
                ClusterStatus status = fetchStatus(connection);
                return status.health() == ClusterStatus.Health.DEGRADED
                        && status.explanation().contains("Slow nodes: d/0");
            });
            stalls.cancel(false);
            waitUntil(
                    "no node is slow",
                    () -> fetchStatus(connection).activity().nodes().stream().noneMatch(NodeRow::slow));
        }
    }

    @Test
    void findsTheSlowNodeAndTheLaggingStreamAmongAThousand() {
        List<NodeSummary> summaries = LARGE_MAP.getNodes().stream()
                .map(node -> createSummary(node.id(), node.id() == 700 ? 900 : 2, node.id() == 300 ? 800 : 100))
                .toList();

        ClusterActivity all = ClusterActivity.combineSummaries(LARGE_MAP, summaries);

        ClusterActivity activity = all.selectFor(Principal.UNRESTRICTED, false);
        assertThat(activity.nodes()).extracting(NodeRow::name).startsWith(formatNode(700), formatNode(300));
        assertThat(activity.nodes()).filteredOn(NodeRow::slow).hasSize(1);
        assertThat(activity.frontierWait()).isEqualTo(new FrontierWait(formatNode(5), formatNode(300), 800));
        assertThat(activity.keys().getFirst()).isEqualTo(new Rate("orders/shared", "orders", 1008));
        assertThat(Json.encode(activity)).hasSizeLessThan(6000);
        assertThat(all.selectFor(Principal.UNRESTRICTED, true).nodes()).hasSize(1008);
    }

    private static NodeSummary createSummary(int nodeId, double logWriteMillis, long lagMillis) {
        var activity = new NodeActivity(
                new Speed(1.0, 80.0, logWriteMillis, 0, lagMillis, 7_000_000_000_000L, 1_000_000_000_000L),
                5,
                List.of(new Rate("orders/" + nodeId, "orders", 20), new Rate("orders/shared", "orders", 1)),
                List.of(new Rate("orders", "orders", 21)),
                List.of(new Rate("shop", null, 21)),
                List.of(new SlowRequest(RequestKind.GET, "orders", "orders/slow", 300, 2)));
        return new NodeSummary(nodeId, NodeState.SERVING, NodeSummary.Load.NONE, null, List.of(), null, activity, null);
    }

    private static String formatNode(int nodeId) {
        return PlacementReport.formatNode(LARGE_MAP, nodeId);
    }

    private static NodeConnection openConnection(SecurityStore secrets, String user, InProcessCluster cluster)
            throws Exception {
        return secrets.readCredentials(user).openConnection(Address.of(cluster.getObserver()), TIMEOUT);
    }

    private static ClusterStatus fetchStatus(NodeConnection connection) {
        return Json.decode(
                connection.runAdminCommand(ClusterStatus.COMMAND, new byte[0]).join(), ClusterStatus.class);
    }
}
