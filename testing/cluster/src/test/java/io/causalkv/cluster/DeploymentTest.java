package io.causalkv.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.causalkv.cluster.Deployment.ConfiguredNode;
import io.causalkv.topology.Topology;
import io.causalkv.topology.TopologyReader;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeploymentTest {
    private static final Topology TOPOLOGY = TopologyReader.parseText("test", "sites: {a: {}, b: {}, c: {}}");

    @TempDir
    Path directory;

    @Test
    void givesNodesOfOneHostSeparatePorts() throws IOException {
        List<ConfiguredNode> nodes = configureHosts(
                "\uFEFF# hosts\r\nb h2 # rack 4\r\na h1\r\na h1\r\n\r\nb h3:9000\r\nc [::1]:8000\r\nc [::1]\r\n");

        assertThat(nodes)
                .extracting(ConfiguredNode::site, ConfiguredNode::index, ConfiguredNode::host, ConfiguredNode::port)
                .containsExactly(
                        tuple("a", 0, "h1", 7400),
                        tuple("a", 1, "h1", 7404),
                        tuple("b", 0, "h2", 7400),
                        tuple("b", 1, "h3", 9000),
                        tuple("c", 0, "::1", 8000),
                        tuple("c", 1, "::1", 8004));
        assertThat(directory.resolve("output/a-1.yaml"))
                .content()
                .contains("/data/a-1", "/etc/causalkv/cluster-map.bin");
    }

    @Test
    void acceptsSitesOfDifferentSizes() throws IOException {
        assertThat(configureHosts("a h1\na h2\na h3\nb h4\nc h5"))
                .extracting(ConfiguredNode::site)
                .containsExactly("a", "a", "a", "b", "c");
    }

    @Test
    void keepsAnExistingMap() throws IOException {
        configureHosts("a h1\nb h2\nc h3");

        assertThatThrownBy(() -> configureHosts("a h4\nb h5\nc h6")).isInstanceOf(FileAlreadyExistsException.class);
        assertThat(directory.resolve("output/nodes.tsv")).content().contains("h1");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "a h1;d h2|hosts:2: unknown site",
                "a|hosts:1: expected SITE HOST",
                "a h1:65533|hosts:1: ports 65533 to 65536",
                "a h1;b h1:7403|hosts:2: the four ports from h1:7403 overlap",
                "a h1;b h2|site c has 0 nodes"
            })
    void explainsInvalidHostsFile(String lines, String expectedMessage) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> configureHosts(lines.replace(';', '\n')))
                .withMessageContaining(expectedMessage);
    }

    @ParameterizedTest
    @CsvSource({"UTF-16", "windows-1252"})
    void namesTheEncodingOfAHostsFileAsTheCause(Charset charset) throws IOException {
        Path file = Files.writeString(directory.resolve("hosts"), "# Zürich\na h1\nb h2\nc h3", charset);

        assertThatIllegalArgumentException()
                .isThrownBy(() -> HostList.readFile(file, TOPOLOGY, 7400))
                .withMessageContaining(file + " is not UTF-8");
    }

    private List<ConfiguredNode> configureHosts(String hostsText) throws IOException {
        HostList hosts = HostList.readFile(Files.writeString(directory.resolve("hosts"), hostsText), TOPOLOGY, 7400);
        return new Deployment(hosts, 1)
                .writeFiles(
                        directory.resolve("output"),
                        Path.of("/etc/causalkv"),
                        Path.of("/data"),
                        false,
                        UnaryOperator.identity());
    }
}
