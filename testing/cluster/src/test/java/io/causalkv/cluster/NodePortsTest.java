package io.causalkv.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodePortsTest {
    @ParameterizedTest
    @CsvSource({"32768 60999,32768", "49152 65535,32768", "16384 32767,16384", "1024 65535,32768"})
    void choosesPortsBelowTheEphemeralRangeIfThereAreEnough(String ephemeralRange, int expectedEndPort) {
        assertThat(NodePorts.computeEndPort(ephemeralRange.replace(' ', '\t'))).isEqualTo(expectedEndPort);
    }
}
