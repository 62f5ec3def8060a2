package io.causalkv.cluster;

import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Node;
import io.causalkv.core.wire.ClusterMapCodec;
import io.causalkv.server.config.NodeConfig;
import io.causalkv.server.config.NodeConfigFile;
import io.causalkv.topology.placement.Placement;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.UnaryOperator;

/** The initial map and the configuration files of a cluster on separate hosts. */
public final class Deployment {
    private final ClusterMap map;

    /** A node, and the path that its configuration will have on its host. */
    public record ConfiguredNode(
            int id, String site, int index, String host, int port, int respPort, int httpPort, String configFile) {}

    public Deployment(HostList hosts, int clusterId) {
        if (clusterId <= 0) {
            throw new IllegalArgumentException(String.format(Locale.ROOT, "clusterId=%d is not positive", clusterId));
        }
        map = Placement.createMap(
                hosts.getTopology(),
                site -> hosts.getAddresses(site).size(),
                clusterId,
                (nodeId, site, index) -> hosts.getAddresses(site).get(index));
    }

    public static int generateClusterId() {
        return new SecureRandom().nextInt(1, Integer.MAX_VALUE);
    }

    public int getClusterId() {
        return map.getClusterId();
    }

    /**
     * Writes the map, {@code SITE-INDEX.yaml} for each node, and {@code nodes.tsv}, which lists the host and the
     * configuration file of each. It refuses to replace a map, which running nodes may depend on.
     *
     * @param installDirectory where the contents of {@code outputDirectory} will be on the hosts
     * @param dataDirectory the parent of the nodes' data directories on the hosts
     * @param pinsCacheSizes false to let each node size its caches from its host
     */
    public List<ConfiguredNode> writeFiles(
            Path outputDirectory,
            Path installDirectory,
            Path dataDirectory,
            boolean pinsCacheSizes,
            UnaryOperator<NodeConfig> customizer)
            throws IOException {
        Path installedMapFile = installDirectory.resolve(ClusterDirectory.MAP_FILE_NAME);
        List<NodeConfig> configs = map.getNodes().stream()
                .map(node ->
                        NodeConfig.createDefault(node.id(), dataDirectory.resolve(getName(node)), installedMapFile))
                .map(customizer)
                .toList();
        Files.write(
                Files.createDirectories(outputDirectory).resolve(ClusterDirectory.MAP_FILE_NAME),
                ClusterMapCodec.toBytes(map),
                StandardOpenOption.CREATE_NEW);
        Files.createDirectories(outputDirectory.resolve(NodeConfig.MARKER_DIRECTORY_NAME));
        List<ConfiguredNode> nodes = new ArrayList<>();
        for (NodeConfig config : configs) {
            Node node = map.getNode(config.nodeId());
            String fileName = getName(node) + ".yaml";
            NodeConfigFile.writeConfig(config, outputDirectory.resolve(fileName), pinsCacheSizes);
            nodes.add(new ConfiguredNode(
                    node.id(),
                    map.getSiteOf(node.id()).name(),
                    node.index(),
                    node.host(),
                    node.port(),
                    node.respPort(),
                    node.httpPort(),
                    installDirectory.toAbsolutePath().resolve(fileName).toString()));
        }
        Files.write(
                outputDirectory.resolve("nodes.tsv"),
                nodes.stream()
                        .map(node -> String.format(
                                Locale.ROOT,
                                "%s\t%s-%d\t%s",
                                node.host(),
                                node.site(),
                                node.index(),
                                node.configFile()))
                        .toList());
        return nodes;
    }

    private String getName(Node node) {
        return map.getSiteOf(node.id()).name() + "-" + node.index();
    }
}
