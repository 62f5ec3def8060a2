package io.causalkv.resp;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.client.model.Address;
import io.causalkv.client.transport.NodeConnection;
import io.causalkv.cluster.LocalCluster;
import io.causalkv.server.config.ServerLimits;
import io.causalkv.server.security.Right;
import io.causalkv.server.security.SecurityStore;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLSocketFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Who may use the connections of a secured node. */
@Tag("process")
class ConnectionQuotaTest {
    private static final int MAX_CONNECTIONS = 8;
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private static LocalCluster cluster;
    private static SecurityStore store;
    private static SSLSocketFactory socketFactory;
    private final List<AutoCloseable> connections = new ArrayList<>();

    @BeforeAll
    static void startCluster() throws IOException {
        ServerLimits defaults = ServerLimits.DEFAULT;
        var limits = new ServerLimits(
                MAX_CONNECTIONS,
                defaults.maxRequestsInFlight(),
                defaults.clientBufferBytes(),
                defaults.peerBufferBytes(),
                10 * TIMEOUT.toMillis(),
                defaults.maxQueueDelayMillis(),
                defaults.groupCommitMicros(),
                defaults.pollIntervalMicros());
        cluster = LocalCluster.startTemporary(TestClusters.createThreeSiteOptions()
                .setWanDelay(false)
                .setSecure(true)
                .setConfigCustomizer(config -> config.withLimits(limits)));
        store = SecurityStore.open(cluster.getDirectory().resolve("security"));
        socketFactory = TestClusters.createSocketFactory(store);
        store.setUser("reader", Map.of("listings", Right.READ));
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @AfterEach
    void closeConnections() throws Exception {
        for (AutoCloseable connection : connections) {
            connection.close();
        }
    }

    @Test
    void countsARedisSocketOnlyOnceItHasAuthenticated() throws Exception {
        var clients = new ArrayList<RawClient>();
        for (int count = 0; count < 2 * MAX_CONNECTIONS; count++) {
            clients.add(new RawClient(socketFactory.createSocket("localhost", TestClusters.getPort(cluster, "a"))));
            connections.add(clients.getLast());
            assertThat(clients.getLast().runCommand("PING")).startsWith("-NOAUTH");
        }
        String command = "AUTH reader " + store.readCredentials("reader").password();
        TestClusters.waitUntil(() -> clients.getFirst().runLine(command).equals("+OK"));

        var replies = new ArrayList<String>();
        for (RawClient client : clients) {
            replies.add(client.runLine(command));
        }

        assertThat(replies).filteredOn("+OK"::equals).hasSize(MAX_CONNECTIONS);
        assertThat(replies).endsWith("-ERR max number of clients reached");
        assertThat(clients.getLast().readReply()).isEqualTo("closed");
    }

    @Test
    void keepsTheReservedConnectionsForAdministrators() throws Exception {
        Address address = Address.of(cluster.getMap().getNodes().getLast());
        TestClusters.waitUntil(() -> tryConnect(store.readCredentials("reader").openConnection(address, TIMEOUT)));

        int admittedCount = 1;
        for (int count = 0; count < 2 * MAX_CONNECTIONS; count++) {
            admittedCount += tryConnect(store.readCredentials("reader").openConnection(address, TIMEOUT)) ? 1 : 0;
        }

        assertThat(admittedCount).isEqualTo(MAX_CONNECTIONS);
        assertThat(tryConnect(cluster.readCredentials().openConnection(address, TIMEOUT)))
                .isTrue();
    }

    private boolean tryConnect(NodeConnection connection) {
        connections.add(connection);
        return connection.fetchState().handle((_, failure) -> failure == null).join();
    }
}
