package io.causalkv.protocol.request;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.protocol.ProtocolConfig;
import io.causalkv.protocol.StalledHost;
import io.causalkv.protocol.node.LocalNode;
import org.junit.jupiter.api.Test;

class RangeSnapshotsTest {
    private static final long MIB = 1 << 20;
    private static final ProtocolConfig CONFIG = ProtocolConfig.DEFAULT.withMaxUnsettledBytes(32 * MIB);

    private final StalledHost host = new StalledHost();
    private final LocalNode node = LocalNode.create(0, StalledHost.MAP, CONFIG, host.toHost());
    private final RangeSnapshots snapshots = new RangeSnapshots(node);

    @Test
    void countsAReadTowardTheReplicationLimitButLeavesMemoryForWrites() {
        assertThat(snapshots.tryReserve(64 * MIB, 0)).isTrue();

        assertThat(node.state().exceedsReplicationLimit(32 * MIB)).isFalse();
        assertThat(node.state().exceedsReplicationLimit(33 * MIB)).isTrue();
    }

    @Test
    void refusesOnlyLargeReadsWhileTheHeapIsCritical() {
        host.setFullStoreBytes(97 * MIB);

        assertThat(snapshots.tryReserve(64 * MIB, 0)).isFalse();
        assertThat(snapshots.tryReserve(16 * MIB, 0)).isTrue();
    }

    @Test
    void endsALongReadOnlyOnceAnotherLacksMemory() {
        snapshots.tryReserve(16 * MIB, 0);
        assertThat(snapshots.tryReserve(MIB, 0)).isFalse();
        host.advanceTime(31 * CONFIG.failureTimeoutMicros());
        assertThat(snapshots.isReadOverdue(0)).isFalse();

        assertThat(snapshots.tryReserve(MIB, 0)).isFalse();

        assertThat(snapshots.isReadOverdue(0)).isTrue();
    }
}
