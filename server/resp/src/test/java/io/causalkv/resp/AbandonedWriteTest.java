package io.causalkv.resp;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.cluster.LocalCluster;
import org.junit.jupiter.api.Test;

/** A command that its client has abandoned at site a, and the client's next write at the distant site c. */
class AbandonedWriteTest {
    private static final String TOPOLOGY = """
            name: test
            sites: {a: {region: r}, b: {region: r}, c: {region: r}}
            default_keyspace: {replicas: 3}
            round_trip_ms:
              a: {b: 40, c: 400}
              b: {c: 400}
            """;

    @Test
    void losesToALaterWriteThatIsStillBeingReplicated() throws Exception {
        try (LocalCluster cluster = LocalCluster.startTemporary(TestClusters.createSmallOptions(TOPOLOGY))) {
            int port = TestClusters.getPort(cluster, "a");
            int distantPort = TestClusters.getPort(cluster, "c");
            TestClusters.runUntilSuccess(distantPort, "SET first 1");
            for (String key : new String[] {"order1", "order2", "order3"}) {
                TestClusters.runUntilSuccess(port, "SET " + key + " initial");
                String token;
                String laterToken;
                try (var client = new RawClient(port)) {
                    client.sendText(
                            "SESSION RUN \"\"" + " 3 SET preceding 1".repeat(3) + " 3 SET " + key + " abandoned\r\n");
                    client.shutdownOutput();
                    // The end of the input has reached the node once a later connection has its reply.
                    TestClusters.runUntilSuccess(port, "PING");
                    // Exceeds the difference between the nodes' clocks.
                    Thread.sleep(40);
                    laterToken = TestClusters.runUntilSuccess(
                            distantPort, "SESSION RESET", "SET " + key + " current", "SESSION EXPORT");
                    token = RawClient.getFirstElement(client.readReply());
                }

                assertThat(TestClusters.runUntilSuccess(
                                distantPort, "SESSION IMPORT " + token, "SESSION IMPORT " + laterToken, "GET " + key))
                        .isEqualTo("current");
            }
        }
    }
}
