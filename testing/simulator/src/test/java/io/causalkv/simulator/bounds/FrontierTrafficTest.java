package io.causalkv.simulator.bounds;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Key;
import io.causalkv.protocol.host.Lane;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.simulator.host.MessageFilter;
import io.causalkv.simulator.scenario.MapGenerator;
import io.causalkv.simulator.support.ScriptedCluster;
import io.causalkv.topology.TopologyReader;
import java.util.HashSet;
import java.util.LongSummaryStatistics;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The periodic messages of the reference deployment, with one node at each of 12 sites. */
class FrontierTrafficTest {
    private static final int SITE_COUNT = 12;
    private static final int MEASURED_SECONDS = 3;

    /** The messages of one tick on one connection. */
    private record Packet(int senderId, int receiverId, Lane lane, long tick) {}

    private final ScriptedCluster cluster = ScriptedCluster.startCluster(
            MapGenerator.createProductionMap(TopologyReader.readDefault(), 1), ProtocolConfig.DEFAULT);
    private final Set<Packet> packets = new HashSet<>();
    private final LongSummaryStatistics lagMicros = new LongSummaryStatistics();

    @Test
    void idleClusterSendsEveryThirdTick() {
        cluster.runFor(7 * SECOND);
        long takeoverCount = cluster.getCount("event.became_aggregator");
        measureTraffic();

        assertThat(computePacketRate(Lane.FRONTIER)).isLessThan(95);
        assertThat(computePacketRate(Lane.REPLICATION)).isLessThan(95);
        assertThat(lagMicros.getMax()).isLessThan(SECOND);
        assertThat(cluster.getCount("event.became_aggregator")).isEqualTo(takeoverCount);
    }

    @Test
    void oneWriteRestoresTheLagOfABusyClusterWithFewerSummariesThanTicks() {
        cluster.runFor(7 * SECOND);
        Key key = ScriptedCluster.KEYS.getFirst();
        cluster.sendRequest(cluster.getCluster().getReplicas(key).getFirst().getId(), cluster.createPut(key));
        cluster.runFor(2 * SECOND);
        measureTraffic();

        assertThat(lagMicros.getMax()).isLessThan(480 * MILLISECOND);
        assertThat(computePacketRate(Lane.FRONTIER)).isLessThan(170);
    }

    /** A write holds its stream back for a round trip. With all summaries sent every tick, the mean is 361 ms. */
    @Test
    void skippedSummariesKeepTheLagUnderAWorkload() {
        cluster.runFor(7 * SECOND);
        cluster.startWorkload(ScriptedCluster.KEYS, 1);
        cluster.runFor(2 * SECOND);
        measureTraffic();

        assertThat(lagMicros.getAverage()).isLessThan(380 * MILLISECOND);
    }

    private void measureTraffic() {
        cluster.getCluster().setFilter(new MessageFilter() {
            @Override
            public PeerMessage filterPeerMessage(int senderId, int receiverId, PeerMessage message) {
                long tick = cluster.getCluster().getTrueTimeMicros() / ProtocolConfig.DEFAULT.tickMicros();
                packets.add(new Packet(senderId, receiverId, Lane.selectFor(message), tick));
                return message;
            }
        });
        for (int step = 0; step < MEASURED_SECONDS * 1000; step++) {
            cluster.runFor(MILLISECOND);
            lagMicros.accept(cluster.getFrontierLagMicros(step % SITE_COUNT));
        }
    }

    /** Returns the packets that one node sends in a second. */
    private long computePacketRate(Lane lane) {
        return packets.stream().filter(packet -> packet.lane() == lane).count() / (SITE_COUNT * MEASURED_SECONDS);
    }
}
