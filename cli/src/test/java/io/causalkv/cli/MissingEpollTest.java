package io.causalkv.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.cluster.NodePorts;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.wire.ClusterMapCodec;
import io.causalkv.server.config.NodeConfig;
import io.causalkv.server.config.NodeConfigFile;
import io.causalkv.storage.io.StorageConfig;
import io.causalkv.topology.TopologyReader;
import io.causalkv.topology.placement.Placement;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("process")
class MissingEpollTest {
    @Test
    void refusesToStartANodeAndNamesTheCause(@TempDir Path directory) throws Exception {
        Path configFile = directory.resolve("node.yaml");
        Path logFile = directory.resolve("node.log");
        Path dataDirectory = directory.resolve("data");
        int basePort = NodePorts.findFreeRange(3);
        ClusterMap map = Placement.createMap(
                TopologyReader.readFile(Path.of(System.getProperty("causalkv.home"), "workloads/three-sites.yaml")),
                1,
                1,
                (nodeId, _, _) -> NodePorts.createAddress(NodeConfig.DEFAULT_LISTEN_ADDRESS, basePort, nodeId));
        Path mapFile = Files.write(directory.resolve("cluster-map.bin"), ClusterMapCodec.toBytes(map));
        NodeConfigFile.writeConfig(
                NodeConfig.createDefault(0, dataDirectory, mapFile).withStorage(StorageConfig.ofMemoryBytes(32 << 20)),
                configFile);

        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx256m",
                        "-Dio.netty.transport.noNative=true",
                        "-cp",
                        System.getProperty("java.class.path"),
                        CausalKvCommand.class.getName(),
                        "node",
                        "--config",
                        configFile.toString())
                .redirectErrorStream(true)
                .redirectOutput(logFile.toFile())
                .start();
        try {
            assertThat(process.waitFor(2, TimeUnit.MINUTES))
                    .as("the node exits")
                    .isTrue();
        } finally {
            process.destroyForcibly();
        }

        assertThat(logFile)
                .content()
                .contains("causalkv: a node needs Netty's epoll transport", "io.netty.transport.noNative");
        assertThat(process.exitValue()).isEqualTo(ExitStatus.FAILURE);
        assertThat(dataDirectory).doesNotExist();
    }
}
