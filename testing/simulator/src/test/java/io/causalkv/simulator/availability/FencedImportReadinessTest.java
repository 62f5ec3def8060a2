package io.causalkv.simulator.availability;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Key;
import io.causalkv.core.PartitionTombstoneKeys;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.protocol.model.PurgeHold;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Node 0 restarts with a fenced, undecided write while node 2 is down. The only shard is on the nodes 0, 1 and 2. */
class FencedImportReadinessTest {
    private static final Key FIELD = ScriptedCluster.PARTITION_KEYS.getFirst();
    private static final Key OTHER_KEY = ScriptedCluster.KEYS.getFirst();
    private static final Key TOMBSTONE = PartitionTombstoneKeys.createKey(FIELD);

    private final ScriptedCluster cluster = ScriptedCluster.startCluster(
            ScriptedCluster.createMap(List.of(List.of(0, 1, 2))),
            ProtocolConfig.DEFAULT,
            List.of(FIELD, OTHER_KEY, TOMBSTONE));

    @Test
    void reportsReadinessWithoutAnImportedFieldWhileAMemberIsDown() {
        fenceOriginWithUndecidedWrite(cluster.createPut(FIELD));
        restartOriginWithoutNode2();

        assertThat(cluster.getDiagnostics(0).available()).isTrue();
    }

    @Test
    void resumesAfterTheResubmissionOfAFencedFieldWhileAMemberIsDown() {
        Request.Write write = beginImport();
        fenceOriginWithUndecidedWrite(write);
        restartOriginWithoutNode2();

        assertThat(cluster.getDiagnostics(0).available()).isTrue();
        assertThat(cluster.sendRequest(0, cluster.createPut(OTHER_KEY))).isInstanceOf(Reply.Done.class);
        checkFieldValue(write.value(), 0, 1);
        waitForNode2();
        checkFieldValue(write.value(), 0, 1, 2);
    }

    /** A known issue. With a fix, the origin is available before node 2 returns. */
    @Test
    void isExpectedToFailToReportReadinessWithAFieldOfADeletedPartitionWhileAMemberIsDown() {
        Request.Write write = beginImport();
        // Registers with the oracle the tombstone that is resubmitted in place of the field.
        cluster.createWrite(FIELD, true, new Version(write.version().timestamp(), Long.MAX_VALUE));
        fenceOriginWithUndecidedWrite(write);
        var deletionVersion = new Version(cluster.getCluster().getTrueTimeMicros(), 0);
        assertThat(cluster.sendRequest(1, cluster.createWrite(TOMBSTONE, true, deletionVersion)))
                .isInstanceOf(Reply.Done.class);
        restartOriginWithoutNode2();

        assertThat(cluster.sendRequest(1, cluster.createPut(OTHER_KEY))).isInstanceOf(Reply.Done.class);
        assertThat(cluster.getDiagnostics(0).available()).isFalse();
        waitForNode2();
        checkFieldValue(null, 0, 1, 2);
    }

    /** Creates the hold of an import, and returns its write of {@link #FIELD}. */
    private Request.Write beginImport() {
        var imported = new Version(cluster.getCluster().getTrueTimeMicros() - SECOND, 0);
        PurgeHold hold = PurgeHold.createActive("carts", "", imported.timestamp(), imported.timestamp(), 1);
        cluster.getNode(0).runAction(protocol -> protocol.getPurgeHolds().mergeHold(hold));
        cluster.runFor(5 * SECOND);
        return cluster.createWrite(FIELD, false, imported);
    }

    /** Returns 16 s after the restart of node 0. */
    private void restartOriginWithoutNode2() {
        cluster.injectFault(NodeAction.POWER_LOSS, 30 * SECOND, 2);
        cluster.runFor(20 * SECOND);
    }

    private void waitForNode2() {
        cluster.runUntil(cluster.getNode(2)::isRunning, 30 * SECOND);
        cluster.runUntil(() -> cluster.getDiagnostics(0).available(), 10 * SECOND);
        cluster.runFor(10 * SECOND);
    }

    private void checkFieldValue(byte @Nullable [] expectedValue, int... nodeIds) {
        for (int nodeId : nodeIds) {
            assertThat(cluster.sendGet(nodeId, FIELD, Context.EMPTY, Request.ReadMode.LATEST))
                    .as("the field at node %d", nodeId)
                    .isInstanceOfSatisfying(
                            Reply.Value.class,
                            reply -> assertThat(reply.value()).isEqualTo(expectedValue));
        }
    }

    /** Returns 4 s before the restart of node 0. */
    private void fenceOriginWithUndecidedWrite(Request.Write write) {
        cluster.cutLinks(300 * MILLISECOND, 0, 1, 2);
        var replies = new ArrayList<Reply>();
        cluster.getNode(0).runAction(protocol -> protocol.handleRequest(write, replies::add));
        cluster.runFor(200 * MILLISECOND);
        assertThat(replies).isEmpty();
        cluster.injectFault(NodeAction.POWER_LOSS, 10 * SECOND, 0);
        cluster.runFor(6 * SECOND);
        assertThat(cluster.getDiagnostics(1).frontier().hasCap(0)).isFalse();
    }
}
