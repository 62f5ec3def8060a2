package io.causalkv.resp;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.cluster.Fault;
import io.causalkv.cluster.FaultAction;
import io.causalkv.cluster.LocalCluster;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("process")
class LostShardDeletionTest {
    @Test
    void deletesOnlyAStringThatWasWrittenSinceTheLoss() throws Exception {
        try (LocalCluster cluster = LocalCluster.startTemporary(TestClusters.createThreeSiteOptions())) {
            int port = TestClusters.getPort(cluster, "c");
            TestClusters.runUntilSuccess(port, "SET login alice");
            cluster.injectFaults(List.of(Fault.of(FaultAction.WIPE, "site:a"), Fault.of(FaultAction.WIPE, "site:b")));
            cluster.healAll();
            TestClusters.waitUntil(() -> {
                try (var client = new RawClient(port)) {
                    return client.runLine("GET login").contains("have started without their data");
                }
            });

            assertThat(TestClusters.runUntilSuccess(port, "SET login bob", "DEL login"))
                    .isEqualTo(":1");
            try (var client = new RawClient(port)) {
                assertThat(client.runLine("DEL login")).startsWith("-RECOVERING");
            }
        }
    }
}
