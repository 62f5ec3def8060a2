package io.causalkv.simulator.durability;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.map.Member;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.model.Row;
import io.causalkv.protocol.model.Watermarks;
import io.causalkv.simulator.host.MessageFilter;
import io.causalkv.simulator.oracle.Violation;
import io.causalkv.simulator.scenario.Fault;
import io.causalkv.simulator.scenario.Fault.Direction;
import io.causalkv.simulator.scenario.Fault.LinkAction;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.scenario.Scope;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 0 tells a client that its write has committed, and crashes before that decision is in its log. */
@ParameterizedClass
@ValueSource(ints = {4, 5})
class UnloggedCommitTest {
    private static final Key KEY = ScriptedCluster.getKeys(0).getFirst();
    private static final long OUTAGE_MICROS = 20 * SECOND;

    private final ScriptedCluster cluster;

    private final Request.Write write;

    UnloggedCommitTest(int featureLevel) {
        cluster = ScriptedCluster.startWithShortVersionAge(
                ScriptedCluster.createMap(List.of(List.of(0, 1, 2), List.of(0, 3, 4))), featureLevel);
        write = cluster.createPut(KEY);
    }

    @Test
    void commitsAfterLongOutage() {
        crashAfterReply(OUTAGE_MICROS);
        assertCommittedAfterOutage();
    }

    @Test
    void commitsAlthoughFollowerWasWiped() {
        cluster.cutLinks(OUTAGE_MICROS, 2, 0, 1);
        crashAfterReply(OUTAGE_MICROS);
        cluster.injectFault(NodeAction.WIPE, SECOND, 1);
        assertCommittedAfterOutage();
        assertThat(cluster.getCount("disk.wiped")).isOne();
    }

    @Test
    void commitsAtLeavingOrigin() {
        crashAfterReply(OUTAGE_MICROS);
        long startPosition =
                cluster.getCluster().getShard(KEY).members().getFirst().startPosition();
        cluster.changeMember(new Member(0, Member.Role.LEAVING, 0, startPosition), 1);
        assertCommittedAfterOutage();
    }

    @Test
    void showsWriteToAllSessionsWhileThirdReplicaIsDown() {
        crashAfterReply(SECOND);
        cluster.injectFault(NodeAction.POWER_LOSS, OUTAGE_MICROS, 2);
        cluster.runFor(4 * SECOND);
        assertThat(readVersion(0, Context.EMPTY)).isEqualTo(write.version());
        assertThat(readVersion(1, Context.EMPTY)).isEqualTo(write.version());
        assertCommittedAfterOutage();
    }

    @Test
    void showsWriteOnlyToItsSessionAtSoleSurvivor() {
        Context context = crashAfterReply(SECOND);
        cluster.injectFault(NodeAction.POWER_LOSS, OUTAGE_MICROS, 1, 2);
        cluster.runFor(5 * SECOND);
        assertThat(readVersion(0, Context.EMPTY)).isNull();
        Context coveringLimits = Context.of(0, context.getMaxPosition());
        assertThat(cluster.sendGet(0, KEY, coveringLimits, Request.ReadMode.LATEST))
                .isInstanceOf(Reply.Failure.class);
        for (int round = 0; round < 3; round++) {
            context = ((Reply.Done) cluster.sendRequest(3, new Request.Compact(0, context))).context();
            assertThat(readVersion(0, context)).isEqualTo(write.version());
            cluster.runFor(SECOND);
        }
        assertThat(context.getDots()).isEmpty();
        assertCommittedAfterOutage();
    }

    @Test
    void reportsAbortThatIsBeingLoggedWhenAcknowledgmentArrives() {
        cluster.injectFault(LinkAction.holdMessages(Scope.EVERYTHING, Direction.INBOUND), 1500 * MILLISECOND, 0);
        var replies = new ArrayList<Reply>();
        cluster.getNode(0).runAction(protocol -> protocol.handleRequest(write, replies::add));
        cluster.runFor(330 * MILLISECOND);
        // After a pause of a whole failure timeout, the stream would wait for the peers, and so for the acknowledgment.
        cluster.injectFault(NodeAction.PAUSE, 800 * MILLISECOND, 0);
        cluster.runFor(700 * MILLISECOND);
        cluster.injectFault(NodeAction.DISK_STALL, SECOND, 0);
        cluster.runFor(2 * SECOND);
        assertThat(replies)
                .singleElement()
                .isInstanceOfSatisfying(
                        Reply.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.WRITE_ABORTED));
    }

    /** Removes the gap from the messages, so that the followers take the restart for an abort. */
    @Test
    void detectsAbortAfterRestartAsViolation() {
        cluster.preventResubmissions(3 * SECOND, 1, 2);
        ScriptedCluster.Session session = cluster.openSession(0);
        session.getValue(KEY);
        scheduleDiskStall();
        session.putValue(KEY);
        cluster.injectFault(NodeAction.POWER_LOSS, SECOND, 0);
        List<Long> positions = List.of(session.checked.getState().getContext().getMaxPosition());
        cluster.getCluster().setFilter(new MessageFilter() {
            @Override
            public PeerMessage filterPeerMessage(int senderId, int receiverId, PeerMessage message) {
                return message instanceof PeerMessage.Append append
                                && !append.to().gaps().isEmpty()
                        ? new PeerMessage.Append(
                                append.shardId(),
                                append.rangeEpoch(),
                                new Watermarks(senderId, append.from().received(), 0),
                                append.to().withGaps(List.of()),
                                List.of(),
                                positions)
                        : message;
            }
        });
        assertThatThrownBy(this::assertCommittedAfterOutage)
                .isInstanceOf(Violation.class)
                .hasMessageContaining("left the acknowledged");
    }

    /** The disk stalls once the entry is logged, so the reply cannot have waited for a second batch. */
    private Context crashAfterReply(long downMicros) {
        scheduleDiskStall();
        long startMicros = cluster.getCluster().getTrueTimeMicros();
        var done = (Reply.Done) cluster.sendRequest(0, write);
        assertThat(cluster.getCluster().getTrueTimeMicros() - startMicros).isLessThan(100 * MILLISECOND);
        cluster.injectFault(NodeAction.POWER_LOSS, downMicros, 0);
        return done.context();
    }

    private @Nullable Version readVersion(int nodeId, Context context) {
        return ((Reply.Value) cluster.sendGet(nodeId, KEY, context, Request.ReadMode.LATEST)).version();
    }

    private void assertCommittedAfterOutage() {
        cluster.runFor(OUTAGE_MICROS);
        cluster.awaitConvergence();
        assertThat(cluster.getCount("event.gap_opened")).isPositive();
        assertThat(cluster.getNode(2).findRow(KEY)).extracting(Row::version).isEqualTo(write.version());
    }

    private void scheduleDiskStall() {
        cluster.testbed
                .faults()
                .scheduleFault(new Fault(NodeAction.DISK_FULL, Scope.ofNodes(0), 15 * MILLISECOND, 500 * MILLISECOND));
    }
}
