package io.causalkv.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.client.CausalKvClient;
import io.causalkv.client.Session;
import io.causalkv.core.Key;
import io.causalkv.server.config.NodeConfig;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("process")
class HostNameTest {
    @Test
    void connectsPeersClientsAndAdministratorsToTheSecondAddressOfAName(@TempDir Path directory) throws Exception {
        TestNameService.ADDRESSES_BY_HOST.put("dual.test", List.of("127.0.0.2", NodeConfig.DEFAULT_LISTEN_ADDRESS));
        try (var cluster = new TestCluster(directory, config -> config, "dual.test")) {
            for (int nodeId = 0; nodeId < 3; nodeId++) {
                cluster.startNode(nodeId);
            }
            cluster.waitUntilAvailable();

            try (CausalKvClient client = cluster.createClientBuilder(0).connect()) {
                Session session = client.openSession();
                session.putText(Key.of("items", "key"), "value");
                assertThat(session.getText(Key.of("items", "key"))).contains("value");
            }
            cluster.waitUntilConverged(1);
        }
    }
}
