package io.causalkv.server;

import static io.causalkv.server.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causalkv.client.CausalKvClient;
import io.causalkv.client.Session;
import io.causalkv.core.Key;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.server.admin.AdminClient;
import io.causalkv.server.config.EmulationConfig;
import io.causalkv.server.config.NodeConfig;
import io.causalkv.server.emulation.EmulationRules;
import io.causalkv.server.emulation.EmulationRules.Endpoint;
import io.causalkv.server.emulation.EmulationRules.Link;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("process")
class EmulationTest {
    private static final Duration MIN_ROUND_TRIP = Duration.ofMillis(TestCluster.ROUND_TRIP_MILLIS - 1);

    @TempDir
    Path directory;

    @Test
    void delaysRemoteClientsAndReplicationByAtLeastTheRoundTrip() throws Exception {
        try (var cluster = TestCluster.startCluster(directory, this::enableEmulation);
                var remote = RawConnection.connectClient(cluster.getAddress(0), "site2");
                CausalKvClient local = cluster.createClientBuilder(0).connect()) {
            for (int index = 0; index < 3; index++) {
                long startNanos = System.nanoTime();
                remote.exchangeMessages(new Request.Ping(1));
                long pingEndNanos = System.nanoTime();
                local.openSession().putText(Key.of("items", "key"), "value");

                assertThat(Duration.ofNanos(pingEndNanos - startNanos)).isGreaterThan(MIN_ROUND_TRIP);
                assertThat(Duration.ofNanos(System.nanoTime() - pingEndNanos)).isGreaterThan(MIN_ROUND_TRIP);
            }
        }
    }

    @Test
    void dropsClientTrafficSilentlyUntilTheHealEvenAcrossRestart() throws Exception {
        try (var cluster = new TestCluster(directory, this::enableEmulation)) {
            cluster.startNode(0);
            setRules(cluster, createLink("site1", "site2"));
            cluster.stopNode(0);
            cluster.startNode(0);

            try (var cutOff = RawConnection.connect(cluster.getAddress(0));
                    var unaffected = RawConnection.connectClient(cluster.getAddress(0), "site3")) {
                cutOff.sendRequest(new Request.Hello(0, RawConnection.HELLO.wireVersion(), 0, "site2", "", ""));
                cutOff.socket().setSoTimeout(500);
                assertThatThrownBy(cutOff::readReply).isInstanceOf(SocketTimeoutException.class);

                setRules(cluster);

                assertThat(RawConnection.wrapSocket(cutOff.socket()).waitUntilClosed())
                        .isZero();
                assertThat(unaffected.exchangeMessages(new Request.Ping(1))).isInstanceOf(Reply.NodeState.class);
            }
        }
    }

    @Test
    void rebindsClientAndReconnectsPeersAroundPartition() throws Exception {
        try (var cluster = TestCluster.startCluster(directory, this::enableEmulation);
                CausalKvClient client = cluster.createClientBuilder(0).connect()) {
            Session session = client.openSession();
            session.putText(Key.of("items", "before"), "1");
            var node = new Endpoint("site1", 0);
            List<Link> links = List.of("site1", "site2", "site3").stream()
                    .map(Endpoint::ofSite)
                    .flatMap(site -> List.of(new Link(node, site), new Link(site, node)).stream())
                    .toList();

            new EmulationRules(links, Map.of(), Map.of()).writeFile(getRulesFile());
            waitUntil(
                    "node 0 is cut off",
                    () -> !cluster.getServer(0).fetchStatus().join().available());
            session.putText(Key.of("items", "during"), "2");
            assertThat(session.getText(Key.of("items", "before"))).contains("1");
            EmulationRules.NONE.writeFile(getRulesFile());

            cluster.waitUntilAvailable();
            cluster.waitUntilConverged(2);
        }
    }

    private void setRules(TestCluster cluster, Link... links) throws IOException {
        try (AdminClient admin = cluster.connectAdmin(0)) {
            admin.setEmulationRules(new EmulationRules(List.of(links), Map.of(), Map.of()));
        }
    }

    private static Link createLink(String from, String to) {
        return new Link(Endpoint.ofSite(from), Endpoint.ofSite(to));
    }

    private NodeConfig enableEmulation(NodeConfig config) {
        return config.withEmulation(new EmulationConfig(true, getRulesFile()));
    }

    private Path getRulesFile() {
        return directory.resolve("rules.json");
    }
}
