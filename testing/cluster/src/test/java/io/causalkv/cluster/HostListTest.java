package io.causalkv.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causalkv.topology.NodeAddress;
import io.causalkv.topology.Topology;
import io.causalkv.topology.TopologyReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HostListTest {
    private static final Topology TOPOLOGY = TopologyReader.parseText("test", "sites: {a: {}, b: {}, c: {}}");

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({
        "0.0.0.0, wildcard",
        "[::], wildcard",
        "224.0.0.1, multicast",
        "192.0.2.300, neither",
        "192.0.2, neither",
        "kv..test, neither",
        "-kv.test, neither",
        "[1::2::3], neither"
    })
    void namesTheLineOfAHostToWhichNoPeerCanConnect(String host, String expectedCause) {
        assertThatThrownBy(() -> readHosts("a a.test", "b " + host, "c c.test"))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContainingAll("hosts:2", expectedCause);
    }

    @ParameterizedTest
    @CsvSource({"KV-a.test, kv-a.test", "[2001:DB8::1], [2001:db8:0::1]"})
    void givesTwoSpellingsOfAHostDifferentPorts(String first, String second) throws IOException {
        HostList hosts = readHosts("a " + first, "a " + second, "b b.test", "c c.test");

        assertThat(hosts.getAddresses(TOPOLOGY.getSite("a")))
                .extracting(NodeAddress::port)
                .containsExactly(7400, 7404);
    }

    @Test
    void warnsOfAHostAtTwoSitesUnlessItIsALoopbackAddress() throws IOException {
        assertThat(readHosts("a kv.test", "b kv.test", "c c.test").listWarnings())
                .singleElement()
                .asString()
                .contains("kv.test", "[a, b]");
        assertThat(readHosts("a 127.0.0.1", "b 127.0.0.1", "c c.test").listWarnings())
                .isEmpty();
    }

    private HostList readHosts(String... lines) throws IOException {
        return HostList.readFile(
                Files.writeString(directory.resolve("hosts"), String.join("\n", lines)), TOPOLOGY, 7400);
    }
}
