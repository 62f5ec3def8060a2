package io.causalkv.server.config;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HostShareTest {
    @ParameterizedTest
    @CsvSource({
        "1, 3, 1, 307, 204, 51, Serial",
        "8, 4, 1, 1536, 2560, 256, Parallel",
        "12, 5, 3, 1228, 819, 204, Serial",
        "128, 32, 12, 1536, 3925, 256, Parallel",
        "1024, 64, 1, 1536, 131072, 256, Parallel"
    })
    void dividesHalfOfTheMemoryAmongTheNodes(
            long memoryGib,
            int coreCount,
            int nodeCount,
            long expectedHeapMib,
            long expectedStorageMib,
            long expectedUnsettledMib,
            String expectedCollector) {
        var share = new HostShare(memoryGib << 30, coreCount, nodeCount);

        long heapBytes = share.computeHeapBytes();

        assertThat(heapBytes >> 20).isEqualTo(expectedHeapMib);
        assertThat(share.computeStorageBytes(heapBytes) >> 20).isEqualTo(expectedStorageMib);
        assertThat(HostShare.computeMaxUnsettledBytes(heapBytes) >> 20).isEqualTo(expectedUnsettledMib);
        assertThat(share.createCollectorOptions()).startsWith("-XX:+Use" + expectedCollector + "GC");
    }

    @Test
    void turnsOffTheOptimizingCompilerAboveThreeNodesPerCore() {
        assertThat(new HostShare(8L << 30, 2, 6).createCompilerOptions()).isEmpty();
        assertThat(new HostShare(8L << 30, 2, 7).createCompilerOptions()).containsExactly("-XX:TieredStopAtLevel=1");
    }

    @Test
    void takesALargerHeapFromTheCaches() {
        var share = new HostShare(8L << 30, 4, 1);

        assertThat(share.computeStorageBytes(3L << 30)).isEqualTo(1L << 30);
        assertThat(share.computeStorageBytes(6L << 30)).isEqualTo(32L << 20);
    }
}
