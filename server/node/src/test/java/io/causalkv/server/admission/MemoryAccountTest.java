package io.causalkv.server.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class MemoryAccountTest {
    private static final int CONNECTION_COUNT = 10_000;
    private static final long LIMIT_BYTES = 32L << 20;
    private static final long STALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final ConnectionQuota connections = new ConnectionQuota(CONNECTION_COUNT);
    private final MemoryAccount memory =
            new MemoryAccount(LIMIT_BYTES, 3 * LIMIT_BYTES, STALL_TIMEOUT_NANOS, connections, false);

    @Test
    void letsOneRequestAtATimeExceedTheLimit() {
        MemoryAccount.Charge first = memory.createCharge(_ -> {});
        MemoryAccount.Charge second = memory.createCharge(_ -> {});
        second.setBytes(LIMIT_BYTES / 2);
        assertThat(first.canAddAlone(2 * LIMIT_BYTES)).isTrue();

        first.setBytes(2 * LIMIT_BYTES);

        assertThat(second.canAddAlone(1)).isFalse();
        assertThat(first.canAddAlone(LIMIT_BYTES + 1)).isFalse();
    }

    @Test
    void boundsMemoryWhenAllConnectionsReadAtTheirMaximumSize() {
        int maxReadBytes = 256 << 10;
        var channel = new EmbeddedChannel();
        for (int index = 0; index < CONNECTION_COUNT; index++) {
            assertThat(connections.tryAdmit(channel)).isTrue();
        }
        assertThat(connections.tryAdmit(channel)).isFalse();

        for (int index = 0; index < CONNECTION_COUNT; index++) {
            var handle = new ReadAllocator(memory, maxReadBytes, 1).newHandle();
            handle.lastBytesRead(maxReadBytes);
            memory.createCharge(_ -> {}).setBytes(handle.guess());
        }

        assertThat(memory.getUsedBytes()).isBetween(LIMIT_BYTES, 2 * LIMIT_BYTES);
    }

    @Test
    void boundsTheUnchargedReadBuffersOfAllTlsConnections() {
        var tlsMemory = new MemoryAccount(LIMIT_BYTES, LIMIT_BYTES, STALL_TIMEOUT_NANOS, connections, true);
        var channel = new EmbeddedChannel();
        for (int index = 0; index < CONNECTION_COUNT; index++) {
            assertThat(connections.tryAdmit(channel)).isTrue();
        }
        var handle = new ReadAllocator(tlsMemory, 256 << 10, 1).newHandle();

        handle.lastBytesRead(256 << 10);

        assertThat((long) CONNECTION_COUNT * handle.guess()).isLessThanOrEqualTo(LIMIT_BYTES);
    }

    @Test
    void grantsOnlyTheGuaranteedShareWhileExhausted() {
        memory.createCharge(_ -> {}).setBytes(LIMIT_BYTES + 1);
        MemoryAccount.Charge charge = memory.createCharge(_ -> {});

        assertThat(charge.canAdd(memory.getGuaranteedBytes())).isTrue();
        charge.addBytes(memory.getGuaranteedBytes());
        assertThat(charge.canAdd(1)).isFalse();
    }

    @Test
    void shortensTheStallTimeoutWhenConnectionsBelowTheLimitBlockARequest() {
        var timeouts = new ArrayList<Long>();
        MemoryAccount.Charge stalled = memory.createCharge(timeouts::add);
        stalled.setBytes(LIMIT_BYTES - 1);
        assertThat(stalled.canAddAlone(3 * LIMIT_BYTES)).isFalse();
        memory.closeStalledConnections();

        assertThat(memory.createCharge(_ -> {}).canAddAlone(4 << 20)).isFalse();
        memory.closeStalledConnections();
        memory.closeStalledConnections();

        assertThat(timeouts).containsExactly(STALL_TIMEOUT_NANOS, TimeUnit.SECONDS.toNanos(1), STALL_TIMEOUT_NANOS);
    }

    @Test
    void checksOnlyConnectionsThatHoldMemory() {
        var timeouts = new ArrayList<Long>();
        MemoryAccount.Charge charge = memory.createCharge(timeouts::add);
        memory.closeStalledConnections();
        assertThat(timeouts).isEmpty();

        charge.setBytes(1);
        memory.closeStalledConnections();
        charge.setBytes(LIMIT_BYTES + 1);
        memory.closeStalledConnections();
        assertThat(timeouts).containsExactly(STALL_TIMEOUT_NANOS, TimeUnit.SECONDS.toNanos(1));

        charge.setBytes(0);
        memory.closeStalledConnections();
        timeouts.clear();
        memory.closeStalledConnections();
        assertThat(timeouts).isEmpty();
    }
}
