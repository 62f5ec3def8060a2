package io.causalkv.simulator.availability;

import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.simulator.scenario.Fault.Direction;
import io.causalkv.simulator.scenario.Fault.LinkAction;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.scenario.Scope;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Node 0 restarts with its intact disk beside nodes 3 and 4, while its peers in the other half of a partition fence it. */
class RestartInPartitionTest {
    private static final ClusterMap MAP = ScriptedCluster.createMap(List.of(List.of(0, 1, 2), List.of(3, 4, 5)));
    private static final Key UNCHANGED_KEY = ScriptedCluster.getKeys(0).getFirst();
    private static final Key RECENT_KEY = ScriptedCluster.getKeys(1).getFirst();

    @Test
    void servesAnUnchangedKeyAfterTheHealWhileOnePeerIsDown() {
        var cluster = ScriptedCluster.startCluster(MAP, ProtocolConfig.DEFAULT);
        Version expected = cluster.openSession(1).putValue(UNCHANGED_KEY);

        assertThat(readAfterTheHeal(cluster))
                .allSatisfy(reply -> assertThat(reply)
                        .isInstanceOfSatisfying(
                                Reply.Value.class,
                                value -> assertThat(value.version()).isEqualTo(expected)));
    }

    /** Returns the replies of both running replicas. */
    private static List<Reply> readAfterTheHeal(ScriptedCluster cluster) {
        cluster.runFor(2 * SECOND);
        cluster.injectFault(LinkAction.dropMessages(Scope.ofNodes(1, 2, 5), Direction.BOTH), 20 * SECOND, 0, 3, 4);
        cluster.runFor(6 * SECOND);
        cluster.injectFault(NodeAction.KILL, SECOND, 0);
        cluster.runFor(12 * SECOND);
        assertThat(cluster.getDiagnostics(0).replicas().getFirst().status().hasGap())
                .isTrue();
        cluster.injectFault(NodeAction.KILL, 60 * SECOND, 2);
        cluster.runFor(7 * SECOND);
        Version recent = cluster.openSession(3).putValue(RECENT_KEY);
        cluster.runFor(10 * SECOND);

        var read = (Reply.Value) cluster.sendGet(3, RECENT_KEY, Context.EMPTY, Request.ReadMode.LATEST);
        assertThat(read.version()).isEqualTo(recent);
        return Stream.of(0, 1)
                .map(nodeId -> cluster.sendGet(nodeId, UNCHANGED_KEY, read.context(), Request.ReadMode.LATEST))
                .toList();
    }
}
