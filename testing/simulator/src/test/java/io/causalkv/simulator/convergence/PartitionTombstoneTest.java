package io.causalkv.simulator.convergence;

import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.ErrorCode;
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
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An imported field and the deletion of its partition, in a shard of the nodes 0, 1, 4 and 5 of six. */
class PartitionTombstoneTest {
    private static final Key FIELD = ScriptedCluster.PARTITION_KEYS.getFirst();
    private static final Key TOMBSTONE = PartitionTombstoneKeys.createKey(FIELD);

    private final ScriptedCluster cluster = ScriptedCluster.startCluster(
            ScriptedCluster.createMap(List.of(List.of(0, 1, 4, 5))), ProtocolConfig.DEFAULT, List.of(FIELD, TOMBSTONE));

    @Test
    void refusesAFieldWhileTheOtherSideOfAPartitionMayDeleteWithoutKnowingTheHold() {
        cluster.injectFault(
                Fault.LinkAction.dropMessages(Scope.ofNodes(3, 4, 5), Fault.Direction.BOTH), 20 * SECOND, 0, 1, 2);
        cluster.runFor(8 * SECOND);
        Version imported = beginImport();
        var deletion = new Version(cluster.getCluster().getTrueTimeMicros(), 0);
        assertThat(cluster.sendRequest(4, cluster.createWrite(TOMBSTONE, true, deletion)))
                .isInstanceOf(Reply.Done.class);

        assertThat(cluster.sendRequest(0, cluster.createWrite(FIELD, false, imported)))
                .isInstanceOf(Reply.Failure.class);
    }

    @Test
    void refusesAFieldWhileTwoFailedReplicasMayHaveADeletionFromAfterTheImportsStart() {
        var imported = new Version(cluster.getCluster().getTrueTimeMicros(), 0);
        cluster.runFor(SECOND);
        cluster.injectFault(NodeAction.POWER_LOSS, 20 * SECOND, 4, 5);
        cluster.runFor(5 * SECOND);
        sendHold(createHold(imported));
        Request.Write write = cluster.createWrite(FIELD, false, imported);

        assertThat(cluster.sendRequest(0, write)).isInstanceOf(Reply.Failure.class);
        cluster.runFor(30 * SECOND);
        assertThat(cluster.sendRequest(0, write)).isInstanceOf(Reply.Done.class);
    }

    @Test
    void admitsAFieldOfAnImportThatBeganDuringAnOutageOfTwoGroups() {
        cluster.injectFault(NodeAction.POWER_LOSS, 20 * SECOND, 4, 5);
        cluster.runFor(5 * SECOND);

        Version imported = beginImport();

        assertThat(cluster.sendRequest(0, cluster.createWrite(FIELD, false, imported)))
                .isInstanceOf(Reply.Done.class);
    }

    @Test
    void admitsAFieldOfAnImportThatBeganBeforeAnOutageOfTwoGroups() {
        Version imported = beginImport();

        cluster.injectFault(NodeAction.POWER_LOSS, 20 * SECOND, 4, 5);
        cluster.runFor(5 * SECOND);

        assertThat(cluster.sendRequest(0, cluster.createWrite(FIELD, false, imported)))
                .isInstanceOf(Reply.Done.class);
    }

    @Test
    void admitsAFieldAfterARestartDuringAnOutageOfTwoGroups() {
        Version imported = beginImport();
        cluster.injectFault(NodeAction.POWER_LOSS, 100 * SECOND, 4, 5);
        cluster.runFor(5 * SECOND);

        cluster.injectFault(NodeAction.POWER_LOSS, SECOND, 0);
        cluster.runFor(10 * SECOND);

        assertThat(cluster.sendRequest(0, cluster.createWrite(FIELD, false, imported)))
                .isInstanceOf(Reply.Done.class);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void admitsAFieldOnlyIfTheHoldHadItsKeyspaceBeforeAnOutageOfTwoGroups(boolean hadKeyspace) {
        var imported = new Version(cluster.getCluster().getTrueTimeMicros() - SECOND, 0);
        long keyspaceBits = PurgeHold.computeKeyspaceBits(FIELD);
        sendHold(createHold(imported).withKeyspaceFilter(hadKeyspace ? keyspaceBits : ~keyspaceBits));
        cluster.injectFault(NodeAction.POWER_LOSS, 100 * SECOND, 4, 5);
        cluster.runFor(5 * SECOND);

        sendHold(createHold(imported));

        assertThat(cluster.sendRequest(0, cluster.createWrite(FIELD, false, imported)))
                .isInstanceOf(hadKeyspace ? Reply.Done.class : Reply.Failure.class);
    }

    @Test
    void refusesAFieldWhileALossHidesTheTombstone() {
        Version imported = beginImport();
        deletePartitionAndLoseShard();

        assertThat(cluster.sendRequest(0, cluster.createWrite(FIELD, false, imported)))
                .isInstanceOfSatisfying(
                        Reply.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.RECOVERING));
    }

    @Test
    void refusesAFieldOfACancelledImportButAdmitsASessionWriteOfTheSameTimestamp() {
        Reply earlierWrite = cluster.sendRequest(0, cluster.createPut(FIELD));
        cluster.runFor(3 * SECOND);
        var imported = new Version(cluster.getCluster().getTrueTimeMicros() - SECOND, 0);
        PurgeHold hold = PurgeHold.createActive("carts", "", imported.timestamp(), imported.timestamp(), 1);
        sendHold(hold);
        sendHold(hold.withEnd(0));
        Request.Write write = cluster.createWrite(FIELD, false, imported);

        assertThat(cluster.sendRequest(0, write.withContext(Context.EMPTY)))
                .isInstanceOfSatisfying(
                        Reply.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.VERSION_EXPIRED));
        assertThat(cluster.sendRequest(0, write.withContext(((Reply.Done) earlierWrite).context())))
                .isInstanceOf(Reply.Done.class);
    }

    @Test
    void admitsAFieldThatASecondProcessRepeatsAfterTheImportHasFinished() {
        Version imported = beginImport();
        sendHold(createHold(imported).withFinishedPart(0));

        assertThat(cluster.sendRequest(0, cluster.createWrite(FIELD, false, imported)))
                .isInstanceOf(Reply.Done.class);
    }

    private void deletePartitionAndLoseShard() {
        var deletion = new Version(cluster.getCluster().getTrueTimeMicros(), 0);
        assertThat(cluster.sendRequest(0, cluster.createWrite(TOMBSTONE, true, deletion)))
                .isInstanceOf(Reply.Done.class);
        cluster.runFor(3 * SECOND);
        cluster.injectFault(NodeAction.POWER_LOSS, 100 * SECOND, 4, 5);
        cluster.runFor(3 * SECOND);
        for (int nodeId : List.of(4, 5)) {
            cluster.changeMember(new Member(nodeId, Member.Role.DEAD, 0, 0), 0);
        }
        cluster.runFor(20 * SECOND);
        assertThat(cluster.sendGet(0, TOMBSTONE, Context.EMPTY, Request.ReadMode.LATEST))
                .isInstanceOfSatisfying(
                        Reply.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.DATA_LOST));
    }

    private Version beginImport() {
        var version = new Version(cluster.getCluster().getTrueTimeMicros() - SECOND, 0);
        sendHold(createHold(version));
        return version;
    }

    private static PurgeHold createHold(Version version) {
        return PurgeHold.createActive("carts", "", version.timestamp(), version.timestamp(), 1);
    }

    private void sendHold(PurgeHold hold) {
        cluster.getNode(0).runAction(protocol -> protocol.getPurgeHolds().mergeHold(hold));
        cluster.runFor(3 * SECOND);
    }
}
