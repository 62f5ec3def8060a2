package io.causalkv.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.server.config.HostShare;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NodeSizingTest {
    private static final long MEMORY_BYTES = 24L << 30;

    @ParameterizedTest
    @ValueSource(ints = {3, 12, 24, 36})
    void leavesHalfOfTheMemory(int nodeCount) {
        NodeSizing sizing = NodeSizing.computeSizing(new HostShare(MEMORY_BYTES, 2, nodeCount));

        assertThat(nodeCount * (sizing.heapBytes() + sizing.storageMemoryBytes()))
                .isLessThanOrEqualTo(MEMORY_BYTES / 2);
        assertThat(sizing.createProtocolConfig().maxUnsettledBytes()).isLessThan(sizing.heapBytes() / 2);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 12})
    void leavesMostOfALargeMachineToTheLoadGenerator(int nodeCount) {
        NodeSizing sizing = NodeSizing.computeSizing(new HostShare(128L << 30, 32, nodeCount));

        assertThat(sizing.createJvmOptions(List.of()))
                .containsExactly("-Xmx1536m", "-XX:+UseParallelGC", "-XX:ParallelGCThreads=4");
        assertThat(sizing.storageMemoryBytes()).isEqualTo(2L << 30);
    }

    @Test
    void replacesTheCollectorAndPutsOverridesLast() {
        List<String> options = NodeSizing.computeSizing(new HostShare(MEMORY_BYTES, 32, 12))
                .createJvmOptions(List.of("-XX:+UseZGC", "-Xmx3g"));

        assertThat(options).doesNotContain("-XX:+UseParallelGC").endsWith("-XX:+UseZGC", "-Xmx3g");
    }
}
