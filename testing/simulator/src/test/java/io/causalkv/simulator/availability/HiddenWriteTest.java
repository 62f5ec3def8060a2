package io.causalkv.simulator.availability;

import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Key;
import io.causalkv.core.KeyRange;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.simulator.scenario.Fault.Direction;
import io.causalkv.simulator.scenario.Fault.LinkAction;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.scenario.Scope;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A session of the failed side of a partition writes to a shard whose survivors lack its limits. Other sessions go on reading. */
class HiddenWriteTest {
    private static final Key KEY = ScriptedCluster.getKeys(0).getFirst();
    private static final Key OTHER_KEY = ScriptedCluster.getKeys(0).getLast();

    private final ScriptedCluster cluster = ScriptedCluster.startCluster(
            ScriptedCluster.createMap(List.of(List.of(0, 1, 2, 3), List.of(2, 3, 4))), ProtocolConfig.DEFAULT);

    @BeforeEach
    void writeAboveCap() {
        ScriptedCluster.Session session = cluster.openSession(0);
        cluster.injectFault(LinkAction.dropMessages(Scope.ofNodes(2, 3, 4), Direction.BOTH), 8 * SECOND, 0, 1, 5);
        cluster.runFor(4 * SECOND);
        session.putValue(OTHER_KEY);
        cluster.runFor(3 * SECOND);
        session.getValue(OTHER_KEY);
        cluster.injectFault(NodeAction.KILL, 60 * SECOND, 0, 1, 5);
        cluster.runFor(4 * SECOND);
        session.moveToSite(3);
        session.putValue(KEY);
        cluster.runFor(6 * SECOND);
    }

    @Test
    void servesAScanOfThePartitionToANewSession() {
        var scan = new Request.Scan(0, new KeyRange(KEY, null), 10, Context.EMPTY, false);

        assertThat(cluster.sendRequest(3, scan)).isInstanceOf(Reply.Page.class);
    }

    @Test
    void servesLaterWritesToASessionThatHasReadTheKey() {
        ScriptedCluster.Session reader = cluster.openSession(3);
        reader.getValue(KEY);

        Version version = reader.putValue(OTHER_KEY);

        assertThat(reader.getValue(OTHER_KEY).version()).isEqualTo(version);
    }
}
