package io.causalkv.server;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causalkv.server.config.NodeConfig;
import io.causalkv.storage.io.StorageConfig;
import java.nio.file.Path;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("process")
class IdentityCheckTest {
    @Test
    void refusesToStartANodeThatRunsAtItsAddress(@TempDir Path directory) throws Exception {
        try (var cluster = new TestCluster(directory, UnaryOperator.identity())) {
            cluster.startNode(0);
            NodeConfig duplicate = NodeConfig.createDefault(
                            0, directory.resolve("duplicate"), directory.resolve("map.bin"))
                    .withStorage(StorageConfig.ofMemoryBytes(64L << 20))
                    .withListenAddress("127.0.0.2");

            assertThatThrownBy(() -> NodeServer.start(duplicate, List.of()).close())
                    .hasMessageContaining("another process already runs as node_id=0 at " + cluster.getAddress(0));
        }
    }
}
