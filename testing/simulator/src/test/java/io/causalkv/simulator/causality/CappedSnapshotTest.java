package io.causalkv.simulator.causality;

import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Key;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.simulator.host.MessageFilter;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Multi-gets while some streams of a shard have stopped. */
class CappedSnapshotTest {
    private static final int MULTI_GET_COUNT = 200;
    private static final List<Key> KEYS = ScriptedCluster.KEYS.subList(0, 20);

    @Test
    void takesOneRoundWithOneDeadReplica() {
        assertThat(countRepeatedMultiGets(0)).isLessThanOrEqualTo(MULTI_GET_COUNT / 100);
    }

    @Test
    void takesOneRoundWithTwoDeadReplicasOfOneShard() {
        assertThat(countRepeatedMultiGets(0, 1)).isLessThanOrEqualTo(MULTI_GET_COUNT / 100);
    }

    /** Reads all keys in new sessions, while another session keeps overwriting them. */
    private static int countRepeatedMultiGets(int... deadIds) {
        var cluster = ScriptedCluster.startCluster(
                ScriptedCluster.createMap(List.of(List.of(0, 1, 2, 3), List.of(3, 4, 5))), ProtocolConfig.DEFAULT);
        ScriptedCluster.Session writer = cluster.openSession(4);
        KEYS.forEach(writer::putValue);
        cluster.injectFault(NodeAction.POWER_LOSS, 1000 * SECOND, deadIds);
        cluster.runFor(5 * SECOND);
        var repeatedIndexes = new BitSet();
        var index = new AtomicInteger();
        cluster.getCluster().setFilter(new MessageFilter() {
            @Override
            public Request filterRequest(int nodeId, Request request) {
                if (request instanceof Request.Get get && get.mode() == Request.ReadMode.SNAPSHOT_REPEAT) {
                    repeatedIndexes.set(index.get());
                }
                return request;
            }
        });
        for (; index.get() < MULTI_GET_COUNT; index.incrementAndGet()) {
            writer.putValue(KEYS.get(Integer.numberOfTrailingZeros(index.get() + 1)));
            assertThat(cluster.openSession(2).getValues(KEYS)).allMatch(result -> result.isFound());
        }
        return repeatedIndexes.cardinality();
    }
}
