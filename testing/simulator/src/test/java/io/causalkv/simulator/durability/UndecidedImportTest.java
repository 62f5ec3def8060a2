package io.causalkv.simulator.durability;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Key;
import io.causalkv.core.PartitionTombstoneKeys;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.map.Member;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.protocol.model.PurgeHold;
import io.causalkv.simulator.scenario.Fault;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.scenario.Scope;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 0 fails with an undecided imported field, in a shard of the nodes 0, 1 and 2 of six. */
class UndecidedImportTest {
    private static final Key FIELD = ScriptedCluster.PARTITION_KEYS.getFirst();
    private static final Key OTHER_FIELD = ScriptedCluster.PARTITION_KEYS.getLast();
    private static final Key TOMBSTONE = PartitionTombstoneKeys.createKey(FIELD);

    private final ScriptedCluster cluster = ScriptedCluster.startCluster(
            ScriptedCluster.createMap(List.of(List.of(0, 1, 2))),
            ProtocolConfig.DEFAULT,
            List.of(FIELD, OTHER_FIELD, TOMBSTONE));
    private final Version imported = new Version(cluster.getCluster().getTrueTimeMicros() - SECOND, 0);
    private final PurgeHold hold = PurgeHold.createActive("carts", "", imported.timestamp(), imported.timestamp(), 1);

    @BeforeEach
    void beginImport() {
        // Registers with the oracle the tombstone that a node may write in place of the field.
        cluster.createWrite(FIELD, true, new Version(imported.timestamp(), Long.MAX_VALUE));
        cluster.getNode(0).runAction(protocol -> protocol.getPurgeHolds().mergeHold(hold));
        cluster.runFor(5 * SECOND);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void abortsAFieldThatAFenceHasPassed(boolean isCancelled) {
        logUnsentField();
        cluster.injectFault(NodeAction.POWER_LOSS, 10 * SECOND, 0);
        if (isCancelled) {
            cluster.getNode(1).runAction(protocol -> protocol.getPurgeHolds().mergeHold(hold.withEnd(0)));
        }
        cluster.runFor(6 * SECOND);
        deletePartition();
        cluster.runFor(15 * SECOND);

        checkFieldIsAbsent(0, 1, 2);
        checkWriteSucceeds(0);
    }

    @ParameterizedTest
    @EnumSource(names = {"POWER_LOSS", "WIPE"})
    void abortsAFencedFieldAfterASecondMemberHasReturned(NodeAction action) {
        logUnsentField();
        cluster.injectFault(NodeAction.POWER_LOSS, 10 * SECOND, 0);
        cluster.runFor(6 * SECOND);
        deletePartition();
        cluster.runFor(SECOND);
        cluster.injectFault(action, 15 * SECOND, 2);
        cluster.runFor(10 * SECOND);

        checkFieldIsAbsent(1);
        checkWriteSucceeds(1);
        cluster.runFor(25 * SECOND);
        checkFieldIsAbsent(0, 1, 2);
        checkWriteSucceeds(0);
    }

    @Test
    void keepsAnAcknowledgedFieldThatPrecedesAFencedOne() {
        Request.Write write = cluster.createWrite(OTHER_FIELD, false, imported);
        assertThat(cluster.sendRequest(0, write)).isInstanceOf(Reply.Done.class);
        logUnsentField();
        cluster.injectFault(NodeAction.POWER_LOSS, 10 * SECOND, 0);
        cluster.runFor(20 * SECOND);

        for (int nodeId = 0; nodeId < 3; nodeId++) {
            assertThat(getValue(nodeId, OTHER_FIELD).value()).isEqualTo(write.value());
        }
    }

    /** Only node 2 acknowledges. Once it has lost its disk, node 1 promises, but that alone is no fence. */
    @Test
    void keepsTheWritesThatAMemberAcknowledgedBeforeItsRemoval() {
        cluster.cutLinks(2 * SECOND, 1, 0, 2);
        Request.Write write = cluster.createPut(OTHER_FIELD);
        Request.Write field = cluster.createWrite(FIELD, false, imported);
        List<Reply> replies = sendWithoutWaiting(0, write);
        sendWithoutWaiting(0, field);
        cluster.runFor(20 * MILLISECOND);
        cluster.injectFault(NodeAction.DISK_STALL, SECOND, 0);
        // The stalled batch may survive the power loss, so it must start before the decisions.
        sendWithoutWaiting(0, cluster.createPut(FIELD));
        cluster.runFor(200 * MILLISECOND);
        assertThat(replies).singleElement().isInstanceOf(Reply.Done.class);
        cluster.injectFault(NodeAction.POWER_LOSS, 10 * SECOND, 0);
        cluster.injectFault(NodeAction.WIPE, SECOND, 2);
        cluster.runFor(8 * SECOND);

        cluster.getNode(2).killNode();
        cluster.changeMember(new Member(2, Member.Role.DEAD, 0, 0), 1);
        cluster.runFor(20 * SECOND);

        for (int nodeId = 0; nodeId < 2; nodeId++) {
            assertThat(getValue(nodeId, OTHER_FIELD).value()).isEqualTo(write.value());
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void resumesTheStreamIfNoFenceHasBegun(int failedNodeCount) {
        logUnsentField();
        cluster.injectFault(NodeAction.POWER_LOSS, failedNodeCount == 1 ? 500 * MILLISECOND : 5 * SECOND, 0);
        if (failedNodeCount > 1) {
            cluster.injectFault(NodeAction.POWER_LOSS, 100 * SECOND, 2);
        }
        if (failedNodeCount > 2) {
            cluster.injectFault(NodeAction.POWER_LOSS, 8 * SECOND, 1);
        }
        cluster.runFor(15 * SECOND);

        checkWriteSucceeds(0);
    }

    @Test
    void resubmitsATombstoneInPlaceOfAFieldOfADeletedPartition() {
        cluster.injectFault(Fault.LinkAction.dropMessages(Scope.ofNodes(0), Fault.Direction.OUTBOUND), SECOND, 1, 2);
        sendWithoutWaiting(1, createDeletion());
        sendWithoutWaiting(0, cluster.createWrite(FIELD, false, imported));
        cluster.runFor(200 * MILLISECOND);
        cluster.injectFault(NodeAction.POWER_LOSS, 10 * SECOND, 0);
        cluster.runFor(6 * SECOND);

        assertThat(getValue(1, FIELD).version()).isNotNull();
        checkFieldIsAbsent(1, 2);
        cluster.runFor(15 * SECOND);
        checkFieldIsAbsent(0, 1, 2);
    }

    private void logUnsentField() {
        cluster.cutLinks(300 * MILLISECOND, 0, 1, 2);
        List<Reply> replies = sendWithoutWaiting(0, cluster.createWrite(FIELD, false, imported));
        cluster.runFor(200 * MILLISECOND);
        assertThat(replies).isEmpty();
    }

    private List<Reply> sendWithoutWaiting(int nodeId, Request request) {
        var replies = new ArrayList<Reply>();
        cluster.getNode(nodeId).runAction(protocol -> protocol.handleRequest(request, replies::add));
        return replies;
    }

    private Request.Write createDeletion() {
        return cluster.createWrite(
                TOMBSTONE, true, new Version(cluster.getCluster().getTrueTimeMicros(), 0));
    }

    private void deletePartition() {
        assertThat(cluster.getDiagnostics(1).frontier().getCapCount()).isZero();
        assertThat(cluster.sendRequest(1, createDeletion())).isInstanceOf(Reply.Done.class);
    }

    private Reply.Value getValue(int nodeId, Key key) {
        Reply reply = cluster.sendGet(nodeId, key, Context.EMPTY, Request.ReadMode.LATEST);
        assertThat(reply).isInstanceOf(Reply.Value.class);
        return (Reply.Value) reply;
    }

    private void checkFieldIsAbsent(int... nodeIds) {
        for (int nodeId : nodeIds) {
            assertThat(getValue(nodeId, FIELD).value())
                    .as("the field at node %d", nodeId)
                    .isNull();
        }
    }

    private void checkWriteSucceeds(int nodeId) {
        assertThat(cluster.sendRequest(nodeId, cluster.createPut(OTHER_FIELD))).isInstanceOf(Reply.Done.class);
    }
}
