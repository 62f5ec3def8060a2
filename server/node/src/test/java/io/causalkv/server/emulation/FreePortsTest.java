package io.causalkv.server.emulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FreePortsTest {
    @Test
    void refusesReservedPortThatIsStillUnbound() throws IOException {
        int lastPort = FreePorts.reserveRange(3) + 2;

        assertThat(FreePorts.canBind(lastPort)).isTrue();
        assertThat(FreePorts.tryReserveRange(lastPort, 1)).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"32768 60999,32768", "49152 65535,32768", "16384 32767,16384", "1024 65535,32768"})
    void choosesPortsBelowTheEphemeralRangeIfThereAreEnough(String ephemeralRange, int expectedEndPort) {
        assertThat(FreePorts.computeEndPort(ephemeralRange.replace(' ', '\t'))).isEqualTo(expectedEndPort);
    }
}
