package io.causalkv.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NodeSizingTest {
    private static final long MEMORY_BYTES = 24L << 30;

    @ParameterizedTest
    @ValueSource(ints = {3, 12, 24, 36})
    void leavesHalfOfTheMemory(int nodeCount) {
        NodeSizing sizing = NodeSizing.computeSizing(nodeCount, 2, MEMORY_BYTES);

        assertThat(nodeCount * (sizing.heapBytes() + sizing.storageMemoryBytes()))
                .isLessThanOrEqualTo(MEMORY_BYTES / 2);
        assertThat(sizing.createProtocolConfig().maxUnsettledBytes()).isLessThan(sizing.heapBytes() / 2);
    }

    @Test
    void replacesTheCollectorAndPutsOverridesLast() {
        List<String> options =
                NodeSizing.computeSizing(12, 32, MEMORY_BYTES).createJvmOptions(List.of("-XX:+UseZGC", "-Xmx3g"));

        assertThat(options).doesNotContain("-XX:+UseSerialGC").endsWith("-XX:+UseZGC", "-Xmx3g");
    }
}
