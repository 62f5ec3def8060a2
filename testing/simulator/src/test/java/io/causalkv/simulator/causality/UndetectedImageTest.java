package io.causalkv.simulator.causality;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.context.Cap;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.NodeSet;
import io.causalkv.core.context.Provenance;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.simulator.scenario.Fault.ClockSkew;
import io.causalkv.simulator.scenario.Fault.Direction;
import io.causalkv.simulator.scenario.Fault.LinkAction;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.scenario.Scope;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node 0 returns to an image of its whole machine while no peer can expose that. Shard 0 is on nodes 0, 1 and 2. */
class UndetectedImageTest {
    private static final ClusterMap MAP = ScriptedCluster.createMap(List.of(List.of(0, 1, 2), List.of(0, 3, 4)));
    private static final Key KEY = ScriptedCluster.getKeys(0).getFirst();
    private static final Key OTHER_SHARD_KEY = ScriptedCluster.getKeys(1).getFirst();
    private static final long OUTAGE_MICROS = 60 * SECOND;

    private final ScriptedCluster cluster = ScriptedCluster.startCluster(MAP, ProtocolConfig.DEFAULT);
    private final ScriptedCluster.Session writer = cluster.openSession(0);
    private Version olderVersion;
    private Version writtenVersion;
    private Context writtenToken;

    @BeforeEach
    void writeOlderVersion() {
        olderVersion = writer.putValue(KEY);
        cluster.runFor(SECOND);
    }

    @Test
    void refusesATokenThatAnEarlierReleaseHasMerged() {
        capSecondHolder();
        cluster.injectFault(LinkAction.dropMessages(Scope.ofNodes(2, 3, 4), Direction.BOTH), 9 * SECOND, 0, 1, 5);
        cluster.runFor(4 * SECOND);
        cluster.getNode(0).takeBackup();
        Context token = writeSettledValue();
        cluster.injectFault(NodeAction.KILL, OUTAGE_MICROS, 1, 5);
        cluster.injectFault(NodeAction.OLD_DISK, 2 * SECOND, 0);
        cluster.runFor(7 * SECOND);
        ScriptedCluster.Session newer = cluster.openSession(3);
        newer.putValue(OTHER_SHARD_KEY);
        cluster.runFor(SECOND);
        newer.getValue(OTHER_SHARD_KEY);
        Context newerToken = newer.checked.getState().getContext();

        assertReadIsRefused(token.uniteWith(newerToken));
        assertReadIsRefused(removeStamp(token));
        assertReadIsRefused(removeStamp(token).uniteWith(removeStamp(newerToken)));
        assertReadIsRefused(
                removeStamp(token).uniteWith(removeStamp(newerToken)).uniteWith(newerToken));
    }

    /** The clocks stay above the logs' time. Below it, cluster time would restart with a margin that covers the lost period. */
    @Test
    void refusesATokenOfAnEarlierReleaseAfterARestartWithClocksBehind() {
        capSecondHolder();
        cluster.injectFault(NodeAction.POWER_LOSS, 17 * SECOND, 2, 3, 4);
        cluster.runFor(SECOND);
        cluster.getNode(0).takeBackup();
        cluster.runFor(10 * SECOND);
        Context token = writeSettledValue();
        cluster.injectFault(new ClockSkew(-12 * SECOND), 200 * SECOND, 0, 2, 3, 4);
        cluster.injectFault(NodeAction.KILL, OUTAGE_MICROS, 1, 5);
        cluster.injectFault(NodeAction.OLD_DISK, SECOND, 0);
        cluster.runFor(30 * SECOND);

        assertReadIsRefused(token);
        assertReadIsRefused(removeStamp(token));
    }

    /** The token's limit stands for a requirement that node 0 appended while it was cut off, and that its peers have fenced. */
    @Test
    void refusesTheTargetOfALostHandoffBelowAFence() {
        var cap = new Cap(cluster.getDiagnostics(2).frontier().getTimestamp(), NodeSet.of(1, 2));
        cluster.injectFault(LinkAction.dropMessages(Scope.EVERYTHING, Direction.BOTH), 6 * SECOND, 0);
        cluster.injectFault(
                LinkAction.dropMessages(Scope.EVERYTHING, Direction.INBOUND)
                        .restrictToType(PeerMessage.TransferChunk.class),
                12 * SECOND,
                0);
        cluster.getNode(0).takeBackup();
        Request.Write put = cluster.createPut(KEY);
        assertThat(cluster.sendRequest(1, put)).isInstanceOf(Reply.Done.class);
        cluster.runFor(SECOND);
        Context token =
                cluster.stampContext(0, Context.of(0, cluster.getCluster().getTrueTimeMicros(), List.of(cap)));
        cluster.runFor(4 * SECOND);
        cluster.injectFault(NodeAction.KILL, OUTAGE_MICROS, 1);
        cluster.injectFault(NodeAction.OLD_DISK, SECOND, 0);
        cluster.runFor(5 * SECOND);

        assertThat(cluster.getCount("event.gap_opened")).isPositive();
        assertThat(cluster.sendGet(0, KEY, token, Request.ReadMode.LATEST)).isInstanceOf(Reply.Failure.class);
        cluster.runFor(10 * SECOND);
        assertThat(cluster.sendGet(0, KEY, token, Request.ReadMode.LATEST))
                .isInstanceOfSatisfying(
                        Reply.Value.class, value -> assertThat(value.version()).isEqualTo(put.version()));
    }

    @Test
    void refusesTheTargetOfAHandoffThatAPausedProcessHasKept() {
        assertReadIsRefused(pauseAfterHandoff(true));
    }

    /**
     * After a pause these limits cover no such write, and must be served. A snapshot of memory from before the handoff leaves all
     * running nodes with the same state and inputs, so only a token that still lists the write has evidence.
     */
    @Test
    void servesTheSameLimitsAfterAPauseWithoutAHandoff() {
        Context limits = pauseAfterHandoff(false);

        assertReadIsRefused(limits.uniteWith(writtenToken));
        assertReadReturns(limits, olderVersion);
        cluster.runFor(10 * SECOND);
        assertReadReturns(limits, writtenVersion);
    }

    /**
     * Node 1 coordinates a write that node 2 lacks, and node 5 hands it off to node 0, whose messages reach no other node. Returns
     * the token in which the position of the requirement has replaced the dot, as {@link MachineImageTest} builds it.
     */
    private Context pauseAfterHandoff(boolean keepsHandoff) {
        var cap = new Cap(cluster.getDiagnostics(2).frontier().getTimestamp(), NodeSet.of(1, 2));
        cluster.cutLinks(10 * SECOND, 2, 1);
        cluster.injectFault(
                LinkAction.dropMessages(Scope.EVERYTHING, Direction.INBOUND)
                        .restrictToType(PeerMessage.TransferChunk.class),
                10 * SECOND,
                2);
        Request.Write put = cluster.createPut(KEY);
        writtenVersion = put.version();
        writtenToken = ((Reply.Done) cluster.sendRequest(1, put)).context();
        cluster.injectFault(
                LinkAction.dropMessages(Scope.ofNodes(1, 2, 3, 4), Direction.OUTBOUND), 500 * MILLISECOND, 0);
        if (keepsHandoff) {
            var handoff = new PeerMessage.ForwardDependencies(writtenToken.getDots());
            cluster.getNode(0).runAction(protocol -> protocol.handleMessage(5, handoff));
        } else {
            cluster.injectFault(NodeAction.PAUSE, 100 * MILLISECOND, 0);
        }
        cluster.runFor(100 * MILLISECOND);
        Context token = Context.of(0, cluster.getCluster().getTrueTimeMicros(), List.of(cap));
        cluster.injectFault(NodeAction.KILL, 10 * SECOND, 5);
        cluster.injectFault(NodeAction.PAUSE, SECOND, 0);
        cluster.runFor(4 * SECOND);
        return token;
    }

    /** Node 1 goes on acknowledging writes, but the limit of a token for its stream stays at what node 2 has. */
    private void capSecondHolder() {
        for (Class<?> type : List.of(PeerMessage.Append.class, PeerMessage.TransferChunk.class)) {
            cluster.injectFault(
                    LinkAction.dropMessages(Scope.EVERYTHING, Direction.OUTBOUND)
                            .restrictToType(type),
                    OUTAGE_MICROS,
                    1);
        }
        cluster.injectFault(NodeAction.PAUSE, 2 * SECOND, 1);
        cluster.runFor(2500 * MILLISECOND);
    }

    /** Returns a token in which a frontier has replaced the dot of the new value. */
    private Context writeSettledValue() {
        writer.putValue(KEY);
        cluster.runFor(4 * SECOND);
        writer.getValue(KEY);
        Context token = writer.checked.getState().getContext();
        assertThat(token.getDots()).isEmpty();
        return token;
    }

    /** Returns {@code token} as the decoder of an earlier release reads it. */
    private static Context removeStamp(Context token) {
        return token.withProvenance(Provenance.NONE);
    }

    private void assertReadIsRefused(Context token) {
        assertThat(cluster.sendGet(2, KEY, token, Request.ReadMode.LATEST))
                .isInstanceOfSatisfying(
                        Reply.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.REPLICA_BEHIND));
    }

    private void assertReadReturns(Context token, Version expected) {
        assertThat(cluster.sendGet(2, KEY, token, Request.ReadMode.LATEST))
                .isInstanceOfSatisfying(
                        Reply.Value.class, value -> assertThat(value.version()).isEqualTo(expected));
    }
}
