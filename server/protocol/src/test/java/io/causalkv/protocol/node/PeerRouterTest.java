package io.causalkv.protocol.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.protocol.ProtocolConfig;
import io.causalkv.protocol.StalledHost;
import io.causalkv.protocol.host.Host;
import io.causalkv.protocol.host.HostClock;
import io.causalkv.protocol.message.PeerMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class PeerRouterTest implements HostClock {
    private static final ClusterMap MAP = RelayCandidatesTest.createMap(1, List.of());
    private static final long TICK_MICROS = ProtocolConfig.DEFAULT.tickMicros();
    private static final int PEER_ID = 1;

    private final List<Integer> probedNodeIds = new ArrayList<>();
    private final PeerRouter router;
    private long nowMicros;

    PeerRouterTest() {
        Host stalled = new StalledHost().toHost();
        var host = new Host(
                this,
                (nodeId, _) -> probedNodeIds.add(nodeId),
                stalled.log(),
                stalled.store(),
                null,
                stalled.random(),
                _ -> {});
        router = new PeerRouter(0, ProtocolConfig.DEFAULT, host);
        router.setPeerIds(Set.of(PEER_ID));
        receiveStatus();
    }

    @Test
    void searchesForARelayWithinHalfASecondOfSilence() {
        runTicks(12, TICK_MICROS);

        assertThat(probedNodeIds).contains(PEER_ID, 2, 3);
    }

    @Test
    void doesNotCountItsOwnLateTicksAsSilence() {
        runTicks(5, 10 * TICK_MICROS);

        assertThat(probedNodeIds).isEmpty();
    }

    @Test
    void waitsForTheFailureTimeoutWhileAPeerKeepsStalling() {
        runTicks(20, TICK_MICROS);
        probedNodeIds.clear();

        for (int stallCount = 0; stallCount < 10; stallCount++) {
            receiveStatus();
            runTicks(20, TICK_MICROS);
        }
        assertThat(probedNodeIds).isEmpty();

        runTicks(8, TICK_MICROS);
        assertThat(probedNodeIds).contains(2);
    }

    @Test
    void searchesEarlyAgainAfterThePeerHasRecovered() {
        runTicks(20, TICK_MICROS);
        for (int statusCount = 0; statusCount < 30; statusCount++) {
            receiveStatus();
            runTicks(3, TICK_MICROS);
        }
        probedNodeIds.clear();

        runTicks(9, TICK_MICROS);

        assertThat(probedNodeIds).contains(2);
    }

    @Override
    public long getMonotonicMicros() {
        return nowMicros;
    }

    @Override
    public long getWallClockMicros() {
        return nowMicros;
    }

    private void runTicks(int tickCount, long intervalMicros) {
        for (int index = 0; index < tickCount; index++) {
            nowMicros += intervalMicros;
            router.sendProbes(MAP, NodeSet.of(0, 1, 2, 3));
        }
    }

    private void receiveStatus() {
        router.acceptDirectMessage(
                PEER_ID,
                new PeerMessage.Status(0, 0, 0, 0, 1, router.getIncarnation(), 0, false, List.of(), List.of()));
    }
}
