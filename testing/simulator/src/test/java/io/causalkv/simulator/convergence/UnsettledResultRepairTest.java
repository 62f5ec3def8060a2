package io.causalkv.simulator.convergence;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static io.causalkv.simulator.support.TransactionCluster.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Key;
import io.causalkv.core.context.Context;
import io.causalkv.core.map.LocatorRanges;
import io.causalkv.core.transaction.Step;
import io.causalkv.core.transaction.Transaction;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.support.TransactionCluster;
import org.junit.jupiter.api.Test;

/** A result has the timestamp of its base, which may be below the purge horizon, and does not settle while it is inside a gap. */
class UnsettledResultRepairTest {
    private static final Key PLAIN_KEY = TransactionCluster.createItemKey(0);

    @Test
    void repairsAPartitionWhoseResultIsUnsettledAtBothEnds() {
        var cluster = TransactionCluster.startWithLeader(TransactionCluster.SHORT_AGE_CONFIG);
        cluster.sendWrite(0, cluster.createWrite(PLAIN_KEY, "plain"));
        cluster.runFor(5 * SECOND);
        cluster.injectFault(NodeAction.KILL, 100 * SECOND, 2);
        cluster.runFor(5 * SECOND);
        var _ = cluster.startTransaction(0, Transaction.of(new Step.Add(KEY, 1, 0)));
        cluster.runUntil(() -> !cluster.listResults(1).isEmpty(), SECOND);
        cluster.injectFault(NodeAction.POWER_LOSS, MILLISECOND, 0, 1);
        cluster.runFor(10 * SECOND);

        cluster.nodes.getNode(1).damageBlocks(LocatorRanges.FULL, Long.MAX_VALUE);
        cluster.nodes.getNode(1).discoverDamage();
        assertThat(cluster.nodes.getNode(1).findRow(PLAIN_KEY)).isNull();
        cluster.runFor(5 * SECOND);

        assertThat(cluster.listResults(1)).isNotEmpty();
        assertThat(cluster.getValue(1, PLAIN_KEY, Context.EMPTY)).isEqualTo("plain");
    }
}
