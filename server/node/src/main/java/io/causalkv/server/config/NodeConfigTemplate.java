package io.causalkv.server.config;

import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Node;
import io.causalkv.core.wire.ClusterMapCodec;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import org.snakeyaml.engine.v2.api.Dump;
import org.snakeyaml.engine.v2.api.DumpSettings;
import org.snakeyaml.engine.v2.api.Load;
import org.snakeyaml.engine.v2.api.LoadSettings;
import org.snakeyaml.engine.v2.common.FlowStyle;

/** Derives the configuration of a new node from the file of an existing one. */
public final class NodeConfigTemplate {
    private NodeConfigTemplate() {}

    /**
     * Writes {@code SITE-INDEX.yaml} and {@code SITE-INDEX.map} beside the valid {@code templateFile}. The data directory is
     * {@code SITE-INDEX} beside that of the template. Other settings are copied, and omitted ones stay omitted.
     */
    public static void writeNodeFiles(Path templateFile, ClusterMap map, Node node) throws IOException {
        String name = map.getSiteOf(node.id()).name() + "-" + node.index();
        Map<Object, Object> settings = new LinkedHashMap<>();
        try (InputStream input = Files.newInputStream(templateFile)) {
            settings.putAll((Map<?, ?>) new Load(LoadSettings.builder().build()).loadFromInputStream(input));
        }
        settings.put("node_id", node.id());
        settings.put(
                "data_directory",
                Path.of(String.valueOf(settings.get("data_directory")))
                        .resolveSibling(name)
                        .toString());
        settings.put("cluster_map_file", name + ".map");
        Files.write(templateFile.resolveSibling(name + ".map"), ClusterMapCodec.toBytes(map));
        Files.writeString(
                templateFile.resolveSibling(name + ".yaml"),
                new Dump(DumpSettings.builder()
                                .setDefaultFlowStyle(FlowStyle.BLOCK)
                                .build())
                        .dumpToString(settings));
    }
}
