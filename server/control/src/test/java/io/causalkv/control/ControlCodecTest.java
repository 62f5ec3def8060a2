package io.causalkv.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Limits;
import io.causalkv.core.context.NodeSet;
import io.causalkv.topology.change.NodeProgress;
import io.causalkv.topology.change.NodeProgress.ReplicaProgress;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ControlCodecTest {
    @Test
    void keepsTheLackedOriginsAndGapStartsOfAReport() {
        var replica = new ReplicaProgress(
                true,
                false,
                9,
                false,
                false,
                Map.of(0, 7L, 1, 8L),
                NodeSet.of(0, Limits.MAX_NODE_ID),
                Map.of(0, 5L, Limits.MAX_NODE_ID, 6L));
        var report = new NodeReport(
                1,
                NodeReport.RaftRole.FOLLOWER,
                10,
                3,
                NodeSet.of(1),
                new NodeProgress(2, Map.of(4, replica), Map.of(3, 9L)));

        assertThat(ControlCodec.REPORT.decode(ControlCodec.REPORT.encode(report)))
                .isEqualTo(report);
    }
}
