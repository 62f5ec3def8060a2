package io.causalkv.simulator.durability;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.map.LocatorRanges;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Node 2 stops before it learns the decision of the last write of shard 0. Node 0 then has a damaged block, and node 1 is wiped. */
class UndecidedWriteBesideDamageTest {
    private static final Key WRITTEN_KEY = ScriptedCluster.getKeys(0).getFirst();
    private static final Key OTHER_KEY = ScriptedCluster.getKeys(0).getLast();

    private final ScriptedCluster cluster = ScriptedCluster.startCluster();
    private Version otherVersion;

    @Test
    void repairsTheRangeOfAnotherKey() {
        Version written = damageKey(OTHER_KEY);

        assertThat(cluster.getCount("event.ranges_lost")).isZero();
        cluster.awaitConvergence();
        assertThat(cluster.openSession(1).getValues(List.of(WRITTEN_KEY, OTHER_KEY)))
                .extracting(result -> result.version())
                .containsExactlyInAnyOrder(written, otherVersion);
    }

    @Test
    void reportsTheRangeOfThatWriteAsLost() {
        Version written = damageKey(WRITTEN_KEY);

        assertThat(cluster.getCount("event.ranges_lost")).isPositive();
        assertThat(cluster.sendGet(2, WRITTEN_KEY, Context.EMPTY, Request.ReadMode.LATEST))
                .isInstanceOf(Reply.Failure.class);
        cluster.acceptLoss(0);
        cluster.runFor(5 * SECOND);
        assertThat(cluster.openSession(1).getValue(WRITTEN_KEY).version()).isEqualTo(written);
    }

    /** Returns the version of the last write. */
    private Version damageKey(Key key) {
        otherVersion = cluster.openSession(0).putValue(OTHER_KEY);
        cluster.runFor(2 * SECOND);
        Request.Write put = cluster.createPut(WRITTEN_KEY);
        cluster.getNode(0).runAction(protocol -> protocol.handleRequest(put, _ -> {}));
        cluster.runUntil(() -> !cluster.getNode(2).listHeldEntries().isEmpty(), SECOND);
        cluster.getNode(2).killNode();
        cluster.runFor(4 * SECOND);
        cluster.getNode(1).killNode();
        cluster.getNode(1).wipeDisk();
        cluster.getNode(0)
                .damageBlocks(
                        LocatorRanges.between(key.getLocator(), key.getLocator()),
                        put.version().timestamp() + 500 * MILLISECOND);
        cluster.getNode(0).discoverDamage();
        List.of(1, 2).forEach(nodeId -> cluster.getNode(nodeId).startNode());
        cluster.runFor(20 * SECOND);
        return put.version();
    }
}
