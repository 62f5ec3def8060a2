package io.causalkv.simulator.availability;

import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.context.Cap;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.Member;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.simulator.host.MessageFilter;
import io.causalkv.simulator.scenario.Fault;
import io.causalkv.simulator.scenario.Fault.Direction;
import io.causalkv.simulator.scenario.Fault.LinkAction;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.scenario.Scope;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Node 2 returns at the instant at which nodes 0 and 1, the other replicas of shard 0, fail. */
class WitnessTest {
    private static final Key CHANGED_KEY = ScriptedCluster.getKeys(0).get(0);
    private static final Key UNCHANGED_KEY = ScriptedCluster.getKeys(0).get(1);
    private static final Key ABSENT_KEY = ScriptedCluster.getKeys(0).get(2);
    private static final long FIRST_OUTAGE_MICROS = 10 * SECOND;
    private static final long SECOND_OUTAGE_MICROS = 20 * SECOND;

    private final ScriptedCluster cluster = ScriptedCluster.startCluster();
    private final ScriptedCluster.Session writer = cluster.openSession(0);
    private final Version oldVersion = writer.putValue(CHANGED_KEY);
    private final Version unchangedVersion = writer.putValue(UNCHANGED_KEY);

    @Test
    void servesUnchangedKeysAfterPause() {
        runOutages(NodeAction.PAUSE, () -> writer.putValue(CHANGED_KEY));
        assertServesOnlyUnchangedKeys();
    }

    @Test
    void servesUnchangedKeysAfterRestart() {
        runOutages(NodeAction.KILL, () -> {
            cluster.runFor(5 * SECOND);
            writer.deleteValue(CHANGED_KEY);
        });
        assertServesOnlyUnchangedKeys();
    }

    @Test
    void repeatsListAfterLostPart() {
        runOutages(NodeAction.PAUSE, () -> {
            cluster.runFor(3 * SECOND);
            cluster.injectFault(
                    LinkAction.dropMessages(Scope.EVERYTHING, Direction.OUTBOUND)
                            .restrictToType(PeerMessage.ChangeList.class),
                    SECOND,
                    0,
                    1);
            writer.putValue(CHANGED_KEY);
        });
        assertServesOnlyUnchangedKeys();
    }

    /** Node 0 forgets its list, and starts another when node 1 fails. That one lacks the write. */
    @Test
    void ignoresListThatStartsAboveWatermarks() {
        runOutages(NodeAction.PAUSE, () -> {
            writer.putValue(CHANGED_KEY);
            cluster.runFor(2 * SECOND);
            cluster.changeMember(new Member(5, Member.Role.JOINING, 1, 0), 0);
            cluster.injectFault(NodeAction.KILL, SECOND, 3, 4);
            cluster.injectFault(
                    LinkAction.dropMessages(Scope.EVERYTHING, Direction.BOTH)
                            .restrictToType(PeerMessage.ShardMessage.class),
                    SECOND_OUTAGE_MICROS,
                    5);
            cluster.runFor(3 * SECOND);
            cluster.injectFault(NodeAction.PAUSE, SECOND_OUTAGE_MICROS, 1);
        });
        assertThat(cluster.getCount("event.change_list_received")).isPositive();
        assertThat(readAtFrontier(CHANGED_KEY)).isInstanceOf(Reply.Failure.class);
    }

    @Test
    void servesListedWriteThatReplicaHoldsWithoutItsDecision() {
        cluster.runFor(SECOND);
        Version newVersion = writer.putValue(CHANGED_KEY);
        cluster.injectFault(NodeAction.KILL, FIRST_OUTAGE_MICROS, 2);
        cluster.runFor(FIRST_OUTAGE_MICROS);
        cluster.injectFault(NodeAction.POWER_LOSS, SECOND_OUTAGE_MICROS, 0, 1);
        cluster.runFor(3 * SECOND);

        assertThat(((Reply.Value) readAtFrontier(CHANGED_KEY)).version()).isEqualTo(newVersion);
    }

    @Test
    void showsListedWriteThatIsUndecidedInsideItsOriginsGap() {
        ScriptedCluster.Session session = cluster.openSession(2);
        session.getValue(CHANGED_KEY);
        cluster.runFor(SECOND);
        // The write is logged, but its decision is not.
        cluster.testbed.faults().scheduleFault(new Fault(NodeAction.DISK_STALL, Scope.ofNodes(2), SECOND / 50, SECOND));
        Version newVersion = session.putValue(CHANGED_KEY);
        cluster.injectFault(NodeAction.POWER_LOSS, SECOND_OUTAGE_MICROS, 1);
        cluster.getNode(2).cutPower();
        session.moveToSite(5);
        for (int round = 0; round < 3; round++) {
            cluster.runFor(2 * SECOND);
            session.getValue(UNCHANGED_KEY);
        }
        assertThat(session.checked.getState().getContext().getDots()).isEmpty();

        cluster.injectFault(NodeAction.POWER_LOSS, SECOND_OUTAGE_MICROS, 0);
        cluster.getNode(2).startNode();
        cluster.runFor(4 * SECOND);

        assertThat(session.getValue(CHANGED_KEY).version()).isEqualTo(newVersion);
    }

    @Test
    void joinsListsOfSuccessiveSurvivors() {
        cluster.runFor(SECOND);
        cluster.injectFault(NodeAction.KILL, 14 * SECOND, 2);
        cluster.runFor(3 * SECOND);
        // Node 1's list starts above the watermarks of node 2, as if node 1 had begun to record later.
        cluster.getCluster().setFilter(new MessageFilter() {
            @Override
            public PeerMessage filterPeerMessage(int senderId, int receiverId, PeerMessage message) {
                return senderId == 1 && message instanceof PeerMessage.ChangeList list
                        ? raiseStart(list, 0, oldVersion.timestamp() + 4 * SECOND)
                        : message;
            }
        });
        writer.putValue(CHANGED_KEY);
        cluster.runFor(4 * SECOND);
        cluster.injectFault(NodeAction.POWER_LOSS, SECOND_OUTAGE_MICROS, 0);
        cluster.runFor(6 * SECOND);
        Context laterFrontier = cluster.getDiagnostics(5).frontier();
        cluster.injectFault(NodeAction.POWER_LOSS, SECOND_OUTAGE_MICROS, 1);
        cluster.runFor(4 * SECOND);

        assertThat(cluster.sendGet(2, UNCHANGED_KEY, laterFrontier, Request.ReadMode.LATEST))
                .isInstanceOf(Reply.Value.class);
        assertServesOnlyUnchangedKeys();
    }

    @Test
    void raisesCapPastUndecidedWriteOnlyForHiddenWrite() {
        cluster.runFor(SECOND);
        cluster.injectFault(NodeAction.KILL, 3 * SECOND, 2);
        cluster.runFor(2 * SECOND);
        Context earlierFrontier = cluster.getDiagnostics(0).frontier();
        cluster.injectFault(NodeAction.POWER_LOSS, SECOND_OUTAGE_MICROS, 1);
        cluster.getNode(0).runAction(protocol -> protocol.handleRequest(cluster.createPut(CHANGED_KEY), _ -> {}));
        cluster.runFor(SECOND / 4);
        // The site of node 0 issues such a frontier if it aborts the write just as it is cut off.
        Context token = Context.of(
                0,
                cluster.getCluster().getTrueTimeMicros(),
                List.of(new Cap(earlierFrontier.getLimit(2), NodeSet.of(1, 2))));
        cluster.runFor(SECOND / 4);
        cluster.injectFault(NodeAction.POWER_LOSS, SECOND_OUTAGE_MICROS, 0);
        cluster.runFor(4 * SECOND);
        assertThat(((Reply.Value) readAtFrontier(CHANGED_KEY)).version()).isEqualTo(oldVersion);

        Request.Write put = cluster.createPut(ScriptedCluster.getKeys(1).getFirst());
        cluster.sendRequest(3, new Request.Write(0, put.key(), put.value(), put.version(), token));
        cluster.runFor(3 * SECOND);

        assertThat(((Reply.Value) cluster.sendGet(4, put.key(), Context.EMPTY, Request.ReadMode.LATEST)).version())
                .isEqualTo(put.version());
        assertThat(((Reply.Value) readAtFrontier(UNCHANGED_KEY)).version()).isEqualTo(unchangedVersion);
        assertThat(readAtFrontier(CHANGED_KEY)).isInstanceOf(Reply.Failure.class);
    }

    private static PeerMessage raiseStart(PeerMessage.ChangeList list, int origin, long start) {
        List<PeerMessage.StreamRange> ranges = list.ranges().stream()
                .map(range ->
                        range.origin() == origin ? new PeerMessage.StreamRange(origin, start, range.end()) : range)
                .toList();
        return new PeerMessage.ChangeList(
                list.shardId(),
                list.rangeEpoch(),
                list.listId(),
                list.offset(),
                ranges,
                list.dots(),
                list.undecidedDots(),
                list.continuation());
    }

    private void runOutages(NodeAction action, Runnable duringFirstOutage) {
        cluster.runFor(SECOND);
        cluster.injectFault(action, FIRST_OUTAGE_MICROS, 2);
        cluster.cutLinks(FIRST_OUTAGE_MICROS, 2, 0, 1);
        long endMicros = cluster.getCluster().getTrueTimeMicros() + FIRST_OUTAGE_MICROS;
        duringFirstOutage.run();
        cluster.runFor(endMicros - cluster.getCluster().getTrueTimeMicros());
        cluster.injectFault(NodeAction.POWER_LOSS, SECOND_OUTAGE_MICROS, 0, 1);
        cluster.runFor(3 * SECOND);
    }

    private void assertServesOnlyUnchangedKeys() {
        assertThat(((Reply.Value) readAtFrontier(UNCHANGED_KEY)).version()).isEqualTo(unchangedVersion);
        assertThat(((Reply.Value) readAtFrontier(ABSENT_KEY)).version()).isNull();
        assertThat(readAtFrontier(CHANGED_KEY)).isInstanceOf(Reply.Failure.class);
        var newSessionReply = (Reply.Value) cluster.sendGet(2, CHANGED_KEY, Context.EMPTY, Request.ReadMode.LATEST);
        assertThat(newSessionReply.version()).isEqualTo(oldVersion);
        cluster.runFor(SECOND_OUTAGE_MICROS);
        cluster.awaitConvergence();
    }

    private Reply readAtFrontier(Key key) {
        assertThat(cluster.getFrontierLagMicros(5)).isLessThan(SECOND);
        return cluster.sendGet(
                2, key, cluster.stampContext(5, cluster.getDiagnostics(5).frontier()), Request.ReadMode.LATEST);
    }
}
