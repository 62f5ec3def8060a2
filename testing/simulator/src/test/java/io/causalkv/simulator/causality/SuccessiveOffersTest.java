package io.causalkv.simulator.causality;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.simulator.scenario.Fault;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Node 0 reboots from an image with clocks behind. Nodes 1 and 3 have a fork, and only node 3, which offers last, has the write. */
class SuccessiveOffersTest {
    private static final ClusterMap MAP = ScriptedCluster.createMap(List.of(List.of(0, 1, 2, 3), List.of(2, 4, 5)));
    private static final Key KEY = ScriptedCluster.getKeys(0).getFirst();

    private final ScriptedCluster cluster = ScriptedCluster.startCluster(MAP, ProtocolConfig.DEFAULT);

    @Test
    void refusesTheWriterBetweenTheOffers() {
        ScriptedCluster.Session writer = cluster.openSession(0);
        writer.putValue(KEY);
        cluster.runFor(SECOND);
        List.of(2, 4).forEach(nodeId -> cluster.getNode(nodeId).cutPower());
        cluster.runFor(SECOND);
        cluster.getNode(0).takeBackup();
        cluster.runFor(15 * SECOND);
        cluster.injectFault(NodeAction.KILL, 30 * SECOND, 1);
        cluster.runFor(4 * SECOND);
        Version lost = writer.putValue(KEY);
        Context token = writer.checked.getState().getContext();
        cluster.runFor(SECOND);
        cluster.injectFault(new Fault.ClockSkew(-20 * SECOND), 300 * SECOND, 0, 2, 4);
        cluster.injectFault(NodeAction.KILL, 40 * SECOND, 5);
        cluster.injectFault(NodeAction.KILL, 35 * SECOND, 3);
        cluster.injectFault(NodeAction.OLD_DISK, SECOND, 0);
        cluster.runFor(SECOND);
        List.of(2, 4).forEach(nodeId -> cluster.getNode(nodeId).startNode());
        cluster.runFor(45 * SECOND);
        var acceptance = cluster.startAcceptance(0);

        var answeredVersions = new HashSet<Version>();
        long endMicros = cluster.getCluster().getTrueTimeMicros() + 15 * SECOND;
        while (cluster.getCluster().getTrueTimeMicros() < endMicros) {
            if (cluster.sendGet(2, KEY, token, Request.ReadMode.LATEST) instanceof Reply.Value value) {
                answeredVersions.add(value.version());
            }
            cluster.runFor(5 * MILLISECOND);
        }

        assertThat(answeredVersions).containsExactly(lost);
        assertThat(acceptance).isCompleted();
    }
}
