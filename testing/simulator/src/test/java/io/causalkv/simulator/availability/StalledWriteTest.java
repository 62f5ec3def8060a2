package io.causalkv.simulator.availability;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.simulator.oracle.WriteLedger;
import io.causalkv.simulator.scenario.Fault.Direction;
import io.causalkv.simulator.scenario.Fault.LinkAction;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.scenario.Scope;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Writes that cannot settle until a fault ends leave room for the others. */
class StalledWriteTest {
    private static final int MAX_UNSETTLED_BYTES = 1 << 20;
    private static final int VALUE_BYTES = 16 << 10;
    private static final int BURST_WRITE_COUNT = 40;
    private static final long OUTAGE_MICROS = 60 * SECOND;
    private static final Key KEY = ScriptedCluster.getKeys(0).getFirst();
    private static final Key OTHER_SHARD_KEY = ScriptedCluster.getKeys(1).getFirst();

    @Test
    void limitsABurstOfHiddenWritesToTheirShare() {
        ScriptedCluster cluster = startCluster(List.of(List.of(0, 1, 2), List.of(2, 3, 4)));
        cluster.cutLinks(OUTAGE_MICROS, 0, 2);
        cluster.cutLinks(OUTAGE_MICROS, 1, 2);
        cluster.runFor(200 * MILLISECOND);
        cluster.injectFault(NodeAction.POWER_LOSS, OUTAGE_MICROS, 0, 1);
        Context pastCap = Context.of(0, cluster.getCluster().getTrueTimeMicros() - 100 * MILLISECOND);
        cluster.runFor(3 * SECOND);

        List<Reply> replies = sendBurst(cluster, OTHER_SHARD_KEY, pastCap, 3);
        cluster.runFor(SECOND);

        assertThat(replies).filteredOn(Reply.Done.class::isInstance).hasSize(MAX_UNSETTLED_BYTES / 16 / VALUE_BYTES);
        assertThat(replies)
                .hasSize(BURST_WRITE_COUNT)
                .filteredOn(Reply.Failure.class::isInstance)
                .extracting(reply -> ((Reply.Failure) reply).code())
                .containsOnly(ErrorCode.CONTEXT_EXCEEDS_CAP);
        assertThat(cluster.sendRequest(3, cluster.createPut(OTHER_SHARD_KEY))).isInstanceOf(Reply.Done.class);
    }

    @Test
    void acceptsWritesWhileUndecidedWritesOfFailedOriginsFillTheTable() {
        ScriptedCluster cluster = startCluster(List.of(List.of(0, 1, 2, 3)));
        sendUndecidedBurst(cluster, 0, 1);
        cluster.injectFault(NodeAction.KILL, OUTAGE_MICROS, 0, 1);
        cluster.runFor(5 * SECOND);

        assertThat(cluster.getDiagnostics(2).getUnsettledBytes()).isGreaterThan(MAX_UNSETTLED_BYTES);
        assertThat(cluster.getNode(2).findRow(KEY)).as("a resubmitted write").isNotNull();
        assertThat(cluster.sendRequest(2, cluster.createPut(KEY))).isInstanceOf(Reply.Done.class);
    }

    @Test
    void acceptsWritesWhileWritesInsideGapsFillTheTable() {
        ScriptedCluster cluster = crashOriginBesideDeadReplica(2);

        assertThat(cluster.getDiagnostics(1).getUnsettledBytes()).isGreaterThan(MAX_UNSETTLED_BYTES);
        assertThat(cluster.sendRequest(0, cluster.createPut(KEY))).isInstanceOf(Reply.Done.class);
        assertThat(cluster.sendRequest(1, cluster.createPut(KEY))).isInstanceOf(Reply.Done.class);
    }

    @Test
    void refusesWritesOnceStalledWritesExceedOneAndAHalfTimesTheLimit() {
        ScriptedCluster cluster = crashOriginBesideDeadReplica(3);

        assertThat(cluster.getDiagnostics(1).getUnsettledBytes())
                .isBetween(MAX_UNSETTLED_BYTES * 3L / 2, MAX_UNSETTLED_BYTES * 2L);
        assertThat(cluster.sendRequest(1, cluster.createPut(KEY)))
                .isInstanceOfSatisfying(
                        Reply.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.OVERLOADED));
    }

    private static ScriptedCluster crashOriginBesideDeadReplica(int crashCount) {
        ScriptedCluster cluster = startCluster(List.of(List.of(0, 1, 2)));
        cluster.injectFault(NodeAction.KILL, OUTAGE_MICROS, 2);
        cluster.runFor(3 * SECOND);
        for (int crashIndex = 0; crashIndex < crashCount; crashIndex++) {
            sendUndecidedBurst(cluster, 0);
            cluster.injectFault(NodeAction.KILL, 500 * MILLISECOND, 0);
            cluster.runFor(8 * SECOND);
        }
        return cluster;
    }

    private static ScriptedCluster startCluster(List<List<Integer>> replicaSets) {
        return ScriptedCluster.startCluster(
                ScriptedCluster.createMap(replicaSets),
                ProtocolConfig.DEFAULT.withMaxUnsettledBytes(MAX_UNSETTLED_BYTES));
    }

    /** The writes reach the other replicas, but their origins receive no acknowledgment. */
    private static void sendUndecidedBurst(ScriptedCluster cluster, int... originIds) {
        for (int originId : originIds) {
            cluster.injectFault(
                    LinkAction.dropMessages(Scope.EVERYTHING, Direction.INBOUND), 400 * MILLISECOND, originId);
        }
        sendBurst(cluster, KEY, Context.EMPTY, originIds);
        cluster.runFor(100 * MILLISECOND);
    }

    /** Returns a list to which the replies will be added. */
    private static List<Reply> sendBurst(ScriptedCluster cluster, Key key, Context context, int... originIds) {
        WriteLedger ledger = cluster.testbed.ledger();
        var replies = new ArrayList<Reply>();
        for (int count = 0; count < BURST_WRITE_COUNT; count++) {
            for (int originId : originIds) {
                var request = new Request.Write(
                        0,
                        key,
                        ledger.beginPut(ledger.createEmptyPast(), key, VALUE_BYTES)
                                .getValue(),
                        new Version(cluster.getCluster().getTrueTimeMicros(), originId),
                        context);
                ledger.handleWriteSent(request);
                cluster.getNode(originId).runAction(protocol -> protocol.handleRequest(request, replies::add));
            }
            cluster.runFor(2 * MILLISECOND);
        }
        return replies;
    }
}
