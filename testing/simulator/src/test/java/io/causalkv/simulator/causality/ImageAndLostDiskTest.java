package io.causalkv.simulator.causality;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.Dot;
import io.causalkv.core.context.ShardDots;
import io.causalkv.core.map.Member;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.NodeInspector;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.protocol.request.LostWrites;
import io.causalkv.simulator.host.SimulatedNode;
import io.causalkv.simulator.scenario.Fault.Direction;
import io.causalkv.simulator.scenario.Fault.LinkAction;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.scenario.Scope;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Shard 0 is on nodes 0, 1 and 2, and shard 1 on the others. Nodes 0 and 1 hold the only copies of a write. Node 0 reboots, and
 * node 1 loses its disk or is declared dead.
 */
@ParameterizedClass
@CsvSource({
    "0,false,false,false", "0,false,true,false", "0,true,false,false", "0,true,true,false",
    "1,false,false,false", "1,false,true,false", "1,true,false,false", "1,true,true,false",
    "0,false,true,true", "0,true,false,true", "1,false,false,true", "1,true,true,true"
})
class ImageAndLostDiskTest {
    private static final Key KEY = ScriptedCluster.getKeys(0).getFirst();
    private static final Key OTHER_SHARD_KEY = ScriptedCluster.getKeys(1).getFirst();

    private final ScriptedCluster cluster = ScriptedCluster.startCluster(
            ScriptedCluster.createMap(List.of(List.of(0, 1, 2), List.of(3, 4, 5))), ProtocolConfig.DEFAULT);

    @Parameter(0)
    int originId;

    /** Whether the frontier has replaced the dot in the writer's token. */
    @Parameter(1)
    boolean compactsToken;

    /** Whether nodes 2, 3 and 4 are down during the write, so that no frontier exposes an image. Otherwise node 2 is cut off. Node 5 loses its disk. */
    @Parameter(2)
    boolean stopsOtherNodes;

    @Parameter(3)
    boolean removesHolder;

    private ScriptedCluster.Session writer;
    private Version written;

    @Test
    void refusesTheWriterIfTheDiskIsAnImage() {
        failHolders(true);
        Context token = getToken(writer);
        for (int index = 0; index < 200; index++) {
            for (int nodeId : List.of(0, 2)) {
                assertThat(cluster.sendGet(nodeId, KEY, token, Request.ReadMode.LATEST))
                        .isInstanceOf(Reply.Failure.class);
            }
            cluster.runFor(50 * MILLISECOND);
        }
        assertThat(writer.getRefusal(KEY).code()).isEqualTo(ErrorCode.DATA_LOST);

        Context overflowed = token.removeDots()
                .addDots(ShardDots.mergeDots(
                                token.getDots(), cluster.getCluster().getMap(), 0)
                        .toArray(Dot[]::new));
        assertThat(cluster.sendGet(0, KEY, overflowed, Request.ReadMode.LATEST)).isInstanceOf(Reply.Failure.class);

        ScriptedCluster.Session merged = cluster.openSession(3);
        useOtherShard(merged);
        merged.checked.importToken(writer.checked);
        useOtherShard(writer);
        cluster.injectFault(NodeAction.POWER_LOSS, SECOND, 0, 2, 3, 4, 5);
        cluster.runFor(10 * SECOND);
        assertThat(writer.getRefusal(KEY).code()).isEqualTo(ErrorCode.DATA_LOST);
        assertThat(merged.getRefusal(KEY).code()).isEqualTo(ErrorCode.DATA_LOST);

        Version rewritten = writer.putValue(KEY);
        assertThat(writer.getValue(KEY).version()).isEqualTo(rewritten);
        cluster.runFor(SECOND);
        ScriptedCluster.Session reader = cluster.openSession(2);
        assertThat(reader.getValue(KEY).version()).isEqualTo(rewritten);
        assertThat(getToken(reader).getDots()).isEmpty();
    }

    @Test
    void explainsTheRefusalOfTheWriterUntilTheKeyIsRewritten() {
        failHolders(true);
        cluster.runFor(10 * SECOND);
        assertThat(writer.getRefusal(KEY).code()).isEqualTo(ErrorCode.DATA_LOST);
        NodeInspector inspector = cluster.getNode(0).getProtocol().getInspector();

        LostWrites lost = inspector.explainKey(KEY, getToken(writer)).lostWrites();

        assertThat(lost).isNotNull();
        assertThat(lost.refusal().code()).isEqualTo(ErrorCode.DATA_LOST);
        assertThat(lost.endPosition())
                .isGreaterThanOrEqualTo(written.timestamp())
                .isLessThan(writer.putValue(KEY).timestamp());
        assertThat(inspector.explainKey(KEY, Context.EMPTY).lostWrites()).isNull();
    }

    @Test
    void servesEverySessionIfTheDiskIsIntact() {
        failHolders(false);
        cluster.runFor(10 * SECOND);

        assertThat(writer.getValue(KEY).version()).isEqualTo(written);
        ScriptedCluster.Session reader = cluster.openSession(3);
        reader.getValue(OTHER_SHARD_KEY);
        assertThat(reader.getValue(KEY).version()).isEqualTo(written);
        assertThat(getToken(reader).getDots()).isEmpty();
    }

    /** Returns when the nodes start. Unless {@link #stopsOtherNodes}, {@link #OTHER_SHARD_KEY} has a version of the downtime. */
    private void failHolders(boolean restoresImage) {
        writer = cluster.openSession(originId);
        writer.putValue(KEY);
        cluster.runFor(SECOND);
        if (stopsOtherNodes) {
            List.of(2, 3, 4).forEach(nodeId -> cluster.getNode(nodeId).cutPower());
        } else {
            cluster.injectFault(LinkAction.dropMessages(Scope.EVERYTHING, Direction.BOTH), 8 * SECOND, 2);
        }
        cluster.runFor(2 * SECOND);
        cluster.getNode(0).takeBackup();
        cluster.runFor(2 * SECOND);
        written = writer.putValue(KEY);
        if (compactsToken) {
            cluster.runFor(2 * SECOND);
            writer.getValue(KEY);
        }
        assertThat(getToken(writer).getDots().isEmpty()).isEqualTo(compactsToken);

        List.of(0, 1, 5).forEach(nodeId -> cluster.getNode(nodeId).cutPower());
        cluster.getNode(1).wipeDisk();
        cluster.getNode(5).wipeDisk();
        if (restoresImage) {
            cluster.getNode(0).restoreBackup();
        }
        cluster.getNode(5).startNode();
        cluster.runFor(5 * SECOND);
        if (!stopsOtherNodes) {
            cluster.openSession(3).putValue(OTHER_SHARD_KEY);
        }
        cluster.getCluster().getNodes().stream()
                .filter(node -> !node.isRunning() && !(removesHolder && node.getId() == 1))
                .forEach(SimulatedNode::startNode);
        if (removesHolder) {
            cluster.runFor(3 * SECOND);
            cluster.changeMember(
                    new Member(1, Member.Role.DEAD, 0, Member.createFounder(1).startPosition()), 0);
        }
    }

    private void useOtherShard(ScriptedCluster.Session session) {
        session.putValue(OTHER_SHARD_KEY);
        cluster.runFor(SECOND);
        session.getValue(OTHER_SHARD_KEY);
    }

    private static Context getToken(ScriptedCluster.Session session) {
        return session.checked.getState().getContext();
    }
}
