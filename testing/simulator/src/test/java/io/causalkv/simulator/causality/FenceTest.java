package io.causalkv.simulator.causality;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Key;
import io.causalkv.core.context.Context;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Member;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.model.Row;
import io.causalkv.simulator.scenario.Fault;
import io.causalkv.simulator.scenario.Fault.Direction;
import io.causalkv.simulator.scenario.Fault.LinkAction;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.scenario.Scope;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** One script for each rule of fencing. Node 0 is the origin that is down. */
@ParameterizedClass
@ValueSource(ints = {4, 5})
class FenceTest {
    private static final Key KEY = ScriptedCluster.getKeys(0).getFirst();
    private static final long OUTAGE_MICROS = 100 * SECOND;

    private final int featureLevel;
    private final List<Reply> delayedWriteReplies = new ArrayList<>();
    private long delayedWriteMicros;

    FenceTest(int featureLevel) {
        this.featureLevel = featureLevel;
    }

    @Test
    void liftsCapAndResumesWritesWithOneFollower() {
        var cluster = startCluster(ScriptedCluster.MAP);
        cluster.injectFault(NodeAction.POWER_LOSS, 8 * SECOND, 0);
        cluster.runFor(4 * SECOND);
        assertThat(cluster.getDiagnostics(5).frontier().getCaps()).isEmpty();
        cluster.injectFault(NodeAction.POWER_LOSS, OUTAGE_MICROS, 2);
        cluster.runFor(3 * SECOND);
        assertThat(cluster.getDiagnostics(5).frontier().getCaps()).hasSize(1);
        cluster.runFor(4 * SECOND);
        putValue(cluster, 0);
    }

    @Test
    void abortsWriteThatArrivesAfterPromise() {
        var cluster = ScriptedCluster.startWithShortVersionAge(ScriptedCluster.MAP, featureLevel);
        sendDelayedWrite(cluster);
        cluster.injectFault(NodeAction.DISK_STALL, 7 * SECOND, 0);
        assertWriteIsAborted(cluster);
    }

    @Test
    void abortsFencedWriteDuringCollection() {
        var cluster = ScriptedCluster.startWithShortVersionAge(ScriptedCluster.MAP, featureLevel);
        sendDelayedWrite(cluster);
        cluster.injectFault(NodeAction.DISK_STALL, 7 * SECOND, 0);
        cluster.runFor(6 * SECOND);
        cluster.injectFault(NodeAction.WIPE, SECOND, 0);
        assertWriteIsAborted(cluster);
    }

    @Test
    void repeatsPromiseAfterDiskLoss() {
        for (long downMicros = 0; downMicros < 120 * MILLISECOND; downMicros += 5 * MILLISECOND) {
            var cluster = ScriptedCluster.startWithShortVersionAge(ScriptedCluster.MAP, featureLevel);
            sendDelayedWrite(cluster);
            cluster.injectFault(NodeAction.DISK_STALL, 9 * SECOND, 0);
            cluster.runFor(6 * SECOND);
            cluster.getNode(2).getDiskTiming().slowDownUntil(Long.MAX_VALUE, 60 * MILLISECOND);
            cluster.injectFault(NodeAction.WIPE, MILLISECOND + downMicros, 2);
            assertWriteIsAborted(cluster);
        }
    }

    @Test
    void waitsForDecisionOfReceivedWrite() {
        var cluster = ScriptedCluster.startWithShortVersionAge(ScriptedCluster.MAP, featureLevel);
        cluster.testbed
                .environment()
                .events()
                .scheduleAfter(
                        35 * MILLISECOND, () -> scheduleMessageLoss(cluster, PeerMessage.class, 0, 1, 2, 3, 4, 5));
        Context context = putValue(cluster, 0);
        cluster.injectFault(NodeAction.POWER_LOSS, OUTAGE_MICROS, 0);
        assertReadIsCausal(cluster, context);
    }

    @Test
    void keepsCapAfterLossOfAcknowledgedWrite() {
        var cluster = startCluster(ScriptedCluster.MAP);
        cluster.cutLinks(OUTAGE_MICROS, 0, 2);
        Context context = putValue(cluster, 0);
        cluster.injectFault(NodeAction.POWER_LOSS, OUTAGE_MICROS, 0);
        cluster.injectFault(NodeAction.WIPE, SECOND, 1);
        assertReadIsCausal(cluster, context);
    }

    @Test
    void keepsCapAfterDeathOfAcknowledgingMember() {
        ClusterMap map = ScriptedCluster.createMap(List.of(List.of(0, 1, 2, 5), List.of(1, 3, 4)));
        var cluster = startCluster(map);
        cluster.cutLinks(OUTAGE_MICROS, 0, 1, 2);
        Context context = putValue(cluster, 0);
        cluster.injectFault(NodeAction.POWER_LOSS, OUTAGE_MICROS, 0);
        cluster.changeMember(
                new Member(
                        5,
                        Member.Role.DEAD,
                        0,
                        map.getShards().getFirst().members().getLast().startPosition()),
                1);
        assertReadIsCausal(cluster, context);
    }

    @Test
    void refusesContextThatCoversFencedRequirement() {
        ClusterMap map = ScriptedCluster.createMap(List.of(List.of(0, 1, 2), List.of(1, 3, 5)));
        var cluster = startCluster(map);
        putValue(cluster, 1);
        cluster.runFor(SECOND);
        scheduleMessageLoss(cluster, PeerMessage.ShardMessage.class, 1, 3);
        cluster.runFor(100 * MILLISECOND);
        scheduleMessageLoss(cluster, PeerMessage.ShardMessage.class, 1, 2);
        cluster.runFor(100 * MILLISECOND);
        Context context = putValue(cluster, 1);
        cluster.injectFault(LinkAction.dropMessages(Scope.ofNodes(1, 2, 5), Direction.BOTH), OUTAGE_MICROS, 0, 3, 4);
        assertReadIsCausal(cluster, context);
    }

    @Test
    void copiesFenceToEmptyDisk() {
        var cluster = startCluster(ScriptedCluster.MAP);
        putValue(cluster, 1);
        cluster.injectFault(NodeAction.POWER_LOSS, OUTAGE_MICROS, 0);
        cluster.runFor(5 * SECOND);
        cluster.injectFault(NodeAction.WIPE, SECOND, 2);
        Context frontier = cluster.getDiagnostics(1).frontier();
        cluster.runFor(5 * SECOND);
        assertThat(cluster.sendGet(2, KEY, frontier, Request.ReadMode.LATEST)).isInstanceOf(Reply.Value.class);
    }

    @Test
    void continuesFenceAfterRestartOfAllOtherMembers() {
        var cluster = startCluster(ScriptedCluster.MAP);
        cluster.injectFault(NodeAction.POWER_LOSS, 20 * SECOND, 0);
        cluster.runFor(5 * SECOND);
        cluster.injectFault(NodeAction.POWER_LOSS, 3 * SECOND, 1, 2);
        cluster.runFor(7 * SECOND);
        assertThat(cluster.getDiagnostics(5).frontier().getCaps()).isEmpty();
        cluster.runFor(8 * SECOND);
        cluster.awaitConvergence();
    }

    @Test
    void continuesNoFenceThatItsOriginHadPassed() {
        var cluster = startCluster(ScriptedCluster.createMap(List.of(List.of(0, 1, 2), List.of(3, 4, 5))));
        cluster.injectFault(NodeAction.PAUSE, 5 * SECOND, 0);
        cluster.runFor(5 * SECOND + 500 * MILLISECOND);
        cluster.getNode(1).takeBackup();
        cluster.getNode(2).takeBackup();
        cluster.runFor(SECOND);
        Context context = putValue(cluster, 0);
        cluster.runFor(SECOND);
        cluster.injectFault(NodeAction.POWER_LOSS, OUTAGE_MICROS, 0);
        cluster.injectFault(NodeAction.POWER_LOSS, SECOND, 1, 2);
        cluster.getNode(1).restoreBackup();
        cluster.getNode(2).restoreBackup();
        long fenceCount = cluster.getCount("event.stream_fenced");

        assertReadIsCausal(cluster, context);
        assertThat(cluster.getCount("event.stream_fenced")).isEqualTo(fenceCount);
    }

    @Test
    void keepsCapAfterRollbackOfAcknowledgingMember() {
        var cluster = startCluster(ScriptedCluster.MAP);
        cluster.cutLinks(OUTAGE_MICROS, 0, 2);
        cluster.cutLinks(300 * MILLISECOND, 1, 2, 3, 4);
        cluster.runFor(10 * MILLISECOND);
        cluster.getNode(1).takeBackup();
        Context context = putValue(cluster, 0);
        cluster.injectFault(NodeAction.POWER_LOSS, OUTAGE_MICROS, 0);
        cluster.injectFault(NodeAction.OLD_DISK, SECOND, 1);
        assertReadIsCausal(cluster, context);
        assertThat(cluster.getCount("event.rollback_detected")).isZero();
    }

    @Test
    void withholdsFencedWriteAtMemberThatJoinedLater() {
        var cluster = ScriptedCluster.startWithShortVersionAge(ScriptedCluster.MAP, featureLevel);
        sendDelayedWrite(cluster);
        cluster.injectFault(NodeAction.DISK_STALL, 10 * SECOND, 0);
        cluster.runFor(6 * SECOND);
        cluster.changeMember(new Member(5, Member.Role.JOINING, 1, 0), 1);
        cluster.runFor(2 * SECOND);
        cluster.changeMember(
                new Member(5, Member.Role.ACTIVE, 1, cluster.getCluster().getTrueTimeMicros() + SECOND), 1);
        assertWriteIsAborted(cluster);
    }

    @Test
    void fencesOriginThatFailsAtItsActivation() {
        var cluster = startCluster(ScriptedCluster.MAP);
        cluster.changeMember(new Member(5, Member.Role.JOINING, 1, 0), 1);
        cluster.runFor(3 * SECOND);
        long startPosition = cluster.getCluster().getTrueTimeMicros();
        cluster.injectFault(NodeAction.POWER_LOSS, OUTAGE_MICROS, 5);
        cluster.runFor(3 * SECOND);
        cluster.changeMember(new Member(5, Member.Role.ACTIVE, 1, startPosition), 1);
        cluster.runFor(3 * SECOND);
        assertThat(cluster.sendGet(2, KEY, cluster.getDiagnostics(3).frontier(), Request.ReadMode.LATEST))
                .isInstanceOf(Reply.Value.class);
    }

    private ScriptedCluster startCluster(ClusterMap map) {
        return ScriptedCluster.startCluster(
                map.withProperties(map.getProperties().withFeatureLevel(featureLevel)), ProtocolConfig.DEFAULT);
    }

    private static Context putValue(ScriptedCluster cluster, int nodeId) {
        Reply reply = cluster.sendRequest(nodeId, cluster.createPut(KEY));
        assertThat(reply).isInstanceOf(Reply.Done.class);
        return ((Reply.Done) reply).context();
    }

    private static void scheduleMessageLoss(ScriptedCluster cluster, Class<?> type, int senderId, int... receiverIds) {
        LinkAction action = LinkAction.dropMessages(Scope.ofNodes(receiverIds), Direction.OUTBOUND)
                .restrictToType(type);
        cluster.testbed.faults().scheduleFault(new Fault(action, Scope.ofNodes(senderId), 0, OUTAGE_MICROS));
    }

    /** Makes node 0 log a write that reaches its followers after 5 s, when they have fenced it. */
    private void sendDelayedWrite(ScriptedCluster cluster) {
        cluster.injectFault(LinkAction.holdMessages(Scope.ofNodes(1, 2), Direction.OUTBOUND), 5 * SECOND, 0);
        Request.Write request = cluster.createPut(KEY);
        delayedWriteMicros = request.version().timestamp();
        cluster.getNode(0).runAction(protocol -> protocol.handleRequest(request, delayedWriteReplies::add));
        cluster.runFor(30 * MILLISECOND);
    }

    /** From feature level 3 a follower may resubmit the write, at a position after its arrival. */
    private void assertWriteIsAborted(ScriptedCluster cluster) {
        cluster.runFor(8 * SECOND);
        cluster.awaitConvergence();
        assertThat(cluster.getCount("event.stream_fenced")).isPositive();
        assertThat(delayedWriteReplies).noneMatch(Reply.Done.class::isInstance);
        for (int nodeId = 0; nodeId < 3; nodeId++) {
            Row row = cluster.getNode(nodeId).findRow(KEY);
            if (row != null) {
                assertThat(row.position())
                        .as("the position of a resubmission")
                        .isGreaterThan(delayedWriteMicros + 5 * SECOND);
            }
        }
    }

    /** Compacts {@code context} at node 3 after 6 s. Node 2 must then return the key's value or refuse the read. */
    private static void assertReadIsCausal(ScriptedCluster cluster, Context context) {
        cluster.runFor(5 * SECOND);
        Context compacted = context;
        for (int index = 0; index < 3; index++) {
            cluster.runFor(SECOND);
            compacted = ((Reply.Done) cluster.sendRequest(3, new Request.Compact(0, compacted))).context();
        }
        if (cluster.sendGet(2, KEY, compacted, Request.ReadMode.LATEST) instanceof Reply.Value value) {
            assertThat(value.version()).as("the session's own write").isNotNull();
            assertThat(value.version().timestamp()).isGreaterThan(context.getMaxPosition() - 100 * MILLISECOND);
        }
    }
}
