package io.causalkv.resp;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.cluster.Fault;
import io.causalkv.cluster.FaultAction;
import io.causalkv.cluster.LocalCluster;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("process")
class RespFailoverTest {
    @Test
    void answersACommandThatWaitsForItsTimeoutWhileTheNodeStops() throws IOException {
        try (LocalCluster cluster = LocalCluster.startTemporary(
                        TestClusters.createThreeSiteOptions().setNodesPerSite(2));
                var client = new RawClient(TestClusters.getPort(cluster, "a"))) {
            cluster.injectFaults(Stream.of("node:a/1", "site:b", "site:c")
                    .map(target -> Fault.of(FaultAction.KILL, target))
                    .toList());
            client.sendText("PING\r\nGET key\r\n");
            assertThat(client.readReply()).isEqualTo("+PONG");

            cluster.stopNode(TestClusters.listNodes(cluster, "a").getFirst().id());

            assertThat(client.readReply()).startsWith("-ISOLATED");
        }
    }

    @Test
    void readsItsWritesAtAnotherSiteAfterTheFirstIsKilled() throws IOException {
        try (LocalCluster cluster = LocalCluster.startTemporary(TestClusters.createOptions());
                var first = new RawClient(TestClusters.getPort(cluster, "a"));
                var second = new RawClient(TestClusters.getPort(cluster, "d"))) {
            List<String> replies = first.runPipeline(List.of(
                    "SET listings@a/42 old", "HSET messages@a/42 1 sold", "SET listings@a/42 new", "SESSION EXPORT"));

            cluster.injectFaults(List.of(Fault.of(FaultAction.KILL, "site:a")));

            assertThat(second.runPipeline(List.of(
                            "SESSION IMPORT " + replies.getLast(),
                            "GET listings@a/42",
                            "HGETALL messages@a/42",
                            "SET listings@a/42 newer",
                            "GET listings@a/42")))
                    .containsExactly("+OK", "new", "[1, sold]", "+OK", "newer");
        }
    }
}
