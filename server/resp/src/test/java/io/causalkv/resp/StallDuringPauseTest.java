package io.causalkv.resp;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.cluster.Fault;
import io.causalkv.cluster.FaultAction;
import io.causalkv.cluster.LocalCluster;
import io.causalkv.server.config.ServerLimits;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("process")
class StallDuringPauseTest {
    @Test
    void excludesAPauseOfTheNodeFromTheStallTimeout() throws Exception {
        try (LocalCluster cluster = LocalCluster.startTemporary(TestClusters.createThreeSiteOptions());
                var client = new RawClient(TestClusters.getPort(cluster, "c"))) {
            client.sendText("PING\r\nECHO a");
            assertThat(client.readReply()).isEqualTo("+PONG");
            cluster.injectFaults(List.of(Fault.of(FaultAction.PAUSE, "node:c/0")));
            Thread.sleep(ServerLimits.DEFAULT.stallTimeoutMillis());
            cluster.healAll();
            // Includes a stall check.
            Thread.sleep(1000);

            client.sendText("b\r\n");

            assertThat(client.readReply()).isEqualTo("ab");
        }
    }
}
