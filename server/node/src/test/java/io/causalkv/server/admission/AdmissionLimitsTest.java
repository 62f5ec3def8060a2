package io.causalkv.server.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.server.config.ServerLimits;
import org.junit.jupiter.api.Test;

class AdmissionLimitsTest {
    @Test
    void leavesDescriptorsForTheStoreAndPeers() {
        AdmissionLimits limits = AdmissionLimits.deriveLimits(ServerLimits.DEFAULT, false, 4L << 30, 4096);

        assertThat(limits.clientConnectionCount()).isEqualTo(2048);
        assertThat(limits.handshakeCount() + 2 * limits.reservedConnectionCount())
                .isEqualTo(512);
    }

    @Test
    void lowersLimitsForSmallHeap() {
        AdmissionLimits limits = AdmissionLimits.deriveLimits(ServerLimits.DEFAULT, false, 256L << 20, 1 << 20);

        assertThat(limits).isEqualTo(new AdmissionLimits(8192, 256, 1024, 32_768, 32L << 20, 96L << 20));
    }

    @Test
    void leavesDirectMemoryForTheRecordsOfEachTlsConnection() {
        AdmissionLimits limits = AdmissionLimits.deriveLimits(ServerLimits.DEFAULT, true, 256L << 20, 1 << 20);

        assertThat(limits.clientConnectionCount()).isEqualTo(4096);
    }

    @Test
    void neverRaisesConfiguredLimits() {
        AdmissionLimits limits = AdmissionLimits.deriveLimits(ServerLimits.DEFAULT, false, 64L << 30, 1 << 20);

        assertThat(limits).isEqualTo(new AdmissionLimits(65_536, 256, 1024, 65_536, 128L << 20, 96L << 20));
    }
}
