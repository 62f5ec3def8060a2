package io.causalkv.simulator.availability;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Key;
import io.causalkv.core.context.Context;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.simulator.scenario.Fault;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.scenario.Scope;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The disk of node 0 stalls before it logs the decision of an acknowledged write, while other nodes write large values. */
final class SlowLinkStalledOriginTest {
    private static final long FAULT_MICROS = 60 * SECOND;

    /** Each possible relay of node 0 shares a shard with both followers. */
    private final ScriptedCluster cluster = ScriptedCluster.startCluster(
            ScriptedCluster.createMap(List.of(List.of(0, 1, 2), List.of(1, 2, 3), List.of(1, 2, 4), List.of(1, 2, 5))),
            ProtocolConfig.DEFAULT);

    @Test
    void showsTheWriteWhileLargeValuesAreSentToItsOrigin() {
        scheduleLargeWrites(1, 0);
        scheduleLargeWrites(2, 0);

        assertThat(isWriteVisibleAfter(3 * SECOND)).isTrue();
    }

    @Test
    void waitsForTheLargeValuesOfARelayOnlyAsLongAsAnOriginWould() {
        scheduleLargeWritesAtRelays();

        assertThat(isWriteVisibleAfter(12 * SECOND)).isTrue();
    }

    /** A known issue. With a fix, the write is visible. */
    @Test
    void isExpectedToFailToShowTheWriteOfARelayedOriginWithinThreeSeconds() {
        scheduleLargeWritesAtRelays();

        assertThat(isWriteVisibleAfter(3 * SECOND)).isFalse();
    }

    private void scheduleLargeWritesAtRelays() {
        cluster.cutDirectLinks(FAULT_MICROS, 0, 1, 2);
        cluster.runFor(3 * SECOND);
        for (int shardId = 1; shardId <= 3; shardId++) {
            scheduleLargeWrites(shardId + 2, shardId);
        }
    }

    private void scheduleLargeWrites(int nodeId, int shardId) {
        cluster.getCluster().getNetwork().setBandwidth(2_500_000);
        Key key = listKeys(shardId).getLast();
        // The offset gives the writes of different nodes different versions.
        for (long delayMicros = nodeId; delayMicros < FAULT_MICROS; delayMicros += SECOND) {
            cluster.testbed
                    .environment()
                    .events()
                    .scheduleAfter(
                            delayMicros,
                            () -> cluster.getNode(nodeId)
                                    .runAction(protocol ->
                                            protocol.handleRequest(cluster.createPut(key, 1_000_000), _ -> {})));
        }
    }

    private boolean isWriteVisibleAfter(long delayMicros) {
        // Between two large values, so that the acknowledgment does not wait behind one.
        cluster.runFor(3600 * MILLISECOND);
        Request.Write put = cluster.createPut(listKeys(0).getFirst());
        cluster.testbed
                .faults()
                .scheduleFault(new Fault(NodeAction.DISK_STALL, Scope.ofNodes(0), 30 * MILLISECOND, FAULT_MICROS));
        assertThat(cluster.sendRequest(0, put)).isInstanceOf(Reply.Done.class);
        cluster.runFor(SECOND / 2);
        assertThat(readValue(put.key()).version()).isNotEqualTo(put.version());

        cluster.runFor(delayMicros - SECOND / 2);

        return put.version().equals(readValue(put.key()).version());
    }

    private Reply.Value readValue(Key key) {
        return (Reply.Value) cluster.sendGet(2, key, Context.EMPTY, Request.ReadMode.LATEST);
    }

    private List<Key> listKeys(int shardId) {
        return ScriptedCluster.KEYS.stream()
                .filter(key -> cluster.getCluster()
                                .getMap()
                                .findShard(key.getLocator())
                                .id()
                        == shardId)
                .toList();
    }
}
