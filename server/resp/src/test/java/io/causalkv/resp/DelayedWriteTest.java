package io.causalkv.resp;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A write without a reply is concurrent with all later ones, so it may take effect after them. */
@Tag("process")
class DelayedWriteTest {
    @RegisterExtension
    static final SharedCluster CLUSTER = new SharedCluster();

    @Test
    void ordersAWriteThatAProxyHasHeldAtItsDeliveryAtEverySite() throws Exception {
        int port = CLUSTER.getPort("a");
        TestClusters.runUntilSuccess(port, "SET delayed initial");
        try (var proxy = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                var directClient = new RawClient(port)) {
            try (var client = new RawClient(proxy.getLocalPort())) {
                client.sendText("SET delayed abandoned\r\n");
            }
            assertThat(directClient.runPipeline(List.of("SET delayed current", "GET delayed")))
                    .containsExactly("+OK", "current");
            // Exceeds the error of the kernel's receive time, within which the node would refuse the held write.
            Thread.sleep(100);

            String expectedValue;
            try (Socket heldSocket = proxy.accept();
                    var upstream = new RawClient(port)) {
                upstream.sendText(new String(heldSocket.getInputStream().readAllBytes(), StandardCharsets.ISO_8859_1));
                upstream.shutdownOutput();
                expectedValue = upstream.readReply().equals("+OK") ? "abandoned" : "current";
            }

            assertThat(directClient.runLine("GET delayed")).isEqualTo(expectedValue);
            for (String site : List.of("b", "c", "d")) {
                TestClusters.waitUntil(() -> TestClusters.runUntilSuccess(CLUSTER.getPort(site), "GET delayed")
                        .equals(expectedValue));
            }
            assertThat(directClient.runPipeline(List.of("GET delayed", "SET delayed final", "GET delayed")))
                    .containsExactly(expectedValue, "+OK", "final");
        }
    }

    /** A known issue: journal/bugs/delayed_write_overwrites_later_write.md. The proxy delivers the end of the input after the reply. */
    @Test
    void isExpectedToFailToKeepALaterWriteAgainstOneThatAProxyHasHeld() throws Exception {
        int port = CLUSTER.getPort("a");
        try (var proxy = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            try (var client = new RawClient(proxy.getLocalPort())) {
                client.sendText("SET held abandoned\r\n");
            }
            TestClusters.runUntilSuccess(port, "SET held current");

            try (Socket heldSocket = proxy.accept()) {
                String heldLine = new String(heldSocket.getInputStream().readAllBytes(), StandardCharsets.ISO_8859_1);
                TestClusters.runUntilSuccess(port, heldLine.strip());
            }

            assertThat(TestClusters.runUntilSuccess(port, "GET held")).isEqualTo("abandoned");
        }
    }
}
