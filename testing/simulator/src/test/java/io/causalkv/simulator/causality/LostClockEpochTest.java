package io.causalkv.simulator.causality;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.Stamp;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.simulator.scenario.Fault.Direction;
import io.causalkv.simulator.scenario.Fault.LinkAction;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.scenario.Scope;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Node 0 is imaged, and then restarts with nodes 1 and 5 under a new clock epoch, and once more alone. Each start opens a gap. After a write that only nodes 0 and 1
 * hold, it returns to the image, and restarts with nodes 2 and 3 and clocks that are 20 s behind. Shard 0 is on nodes 0, 1 and 2.
 */
class LostClockEpochTest {
    private static final Key KEY = ScriptedCluster.getKeys(0).getFirst();
    private static final List<Integer> IMAGE_SIDE_IDS = List.of(0, 2, 3, 4);

    private final ScriptedCluster cluster = ScriptedCluster.startCluster(
            ScriptedCluster.createMap(List.of(List.of(0, 1, 2), List.of(0, 3, 4), List.of(0, 1, 5))),
            ProtocolConfig.DEFAULT);

    private Version lostVersion;
    private Context token;

    /** Node 4 has logged the lost clock epoch and nothing else of that period, so it starts another when it returns. */
    @Test
    void refusesTokenWhoseClockEpochIsJustBelowALaterOne() {
        loseWrite(60 * SECOND);
        Stamp lostStamp = token.getProvenance().stamp();
        cluster.runUntil(
                () -> cluster.getDiagnostics(2).timeMicros() > lostStamp.clockEpochMicros() + SECOND, 20 * SECOND);
        cluster.getNode(4).startNode();
        cluster.runFor(8 * SECOND);

        assertThat(getStamp(2).clockEpochMicros() - lostStamp.clockEpochMicros())
                .isBetween(1L, 3 * SECOND);
        assertThat(collectAnsweredVersions(60 * SECOND)).containsExactly(lostVersion);
    }

    /** The other nodes adopt the token's clock epoch from node 1. Summaries are lost for the first {@code lossSeconds} of the heal. */
    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void refusesTokenUntilAHolderThatKeptRunningHasOfferedItsWrites(int lossSeconds) {
        loseWrite(30 * SECOND);
        cluster.injectFault(
                LinkAction.dropMessages(Scope.ofNodes(IMAGE_SIDE_IDS), Direction.BOTH)
                        .restrictToType(PeerMessage.FrontierMessage.class),
                (23 + lossSeconds) * SECOND,
                1,
                5);

        assertThat(collectAnsweredVersions(40 * SECOND)).containsExactly(lostVersion);
        assertThat(getStamp(2).clockEpochMicros())
                .isEqualTo(token.getProvenance().stamp().clockEpochMicros());
    }

    /** Returns 7 s after the start of the partition that separates nodes 1 and 5 from the others. */
    private void loseWrite(long partitionMicros) {
        cluster.openSession(0).putValue(KEY);
        cluster.runFor(SECOND);
        List.of(2, 3, 4).forEach(nodeId -> cluster.getNode(nodeId).cutPower());
        cluster.runFor(SECOND);
        cluster.getNode(0).takeBackup();
        cluster.runFor(10 * SECOND);
        cluster.injectFault(NodeAction.POWER_LOSS, SECOND, 0, 1, 5);
        cluster.runFor(SECOND);
        long restartMicros = cluster.getCluster().getTrueTimeMicros();
        cluster.getNode(4).startNode();
        cluster.injectFault(
                LinkAction.dropMessages(Scope.EVERYTHING, Direction.INBOUND)
                        .restrictToType(PeerMessage.FrontierMessage.class),
                5 * SECOND,
                4);
        cluster.runUntil(() -> getStamp(4).clockEpochMicros() > restartMicros, 5 * SECOND);
        cluster.getNode(4).cutPower();
        cluster.runFor(4 * SECOND);
        cluster.injectFault(NodeAction.KILL, SECOND, 0);
        cluster.runFor(6 * SECOND);
        Request.Write put = cluster.createPut(KEY);
        lostVersion = put.version();
        token = ((Reply.Done) cluster.sendRequest(0, put)).context();
        cluster.runFor(SECOND);

        IMAGE_SIDE_IDS.forEach(nodeId -> cluster.getNode(nodeId).getClock().stepWallClock(-20 * SECOND));
        cluster.injectFault(
                LinkAction.dropMessages(Scope.ofNodes(IMAGE_SIDE_IDS), Direction.BOTH), partitionMicros, 1, 5);
        cluster.injectFault(NodeAction.OLD_DISK, SECOND, 0);
        cluster.runFor(SECOND);
        List.of(2, 3).forEach(nodeId -> cluster.getNode(nodeId).startNode());
        cluster.runFor(6 * SECOND);
        assertThat(getStamp(2).gapEnd())
                .isPositive()
                .isLessThan(token.getProvenance().stamp().clockEpochMicros());
        assertThat(token.getProvenance().stamp().gapEnd()).isPositive();
    }

    private Stamp getStamp(int nodeId) {
        return cluster.stampContext(nodeId, Context.EMPTY).getProvenance().stamp();
    }

    /** Returns the versions with which nodes 0 and 2 answer {@link #token} for {@code durationMicros}. */
    private Set<Version> collectAnsweredVersions(long durationMicros) {
        var answeredVersions = new HashSet<Version>();
        long endMicros = cluster.getCluster().getTrueTimeMicros() + durationMicros;
        while (cluster.getCluster().getTrueTimeMicros() < endMicros) {
            for (int nodeId : List.of(0, 2)) {
                if (cluster.sendGet(nodeId, KEY, token, Request.ReadMode.LATEST) instanceof Reply.Value value) {
                    answeredVersions.add(value.version());
                }
            }
            cluster.runFor(10 * MILLISECOND);
        }
        return answeredVersions;
    }
}
