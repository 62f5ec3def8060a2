package io.causalkv.client.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causalkv.client.model.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class NodeConnectionTest {
    /** A node that requires TLS resets the connection if it closes it with a request still unread. */
    @Test
    void suggestsTlsIfTheNodeResetsTheConnectionWithoutAReply() throws IOException {
        try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                NodeConnection connection = openConnection(listener)) {
            var state = connection.fetchState();
            try (Socket socket = listener.accept()) {
                assertThat(socket.getInputStream().read()).isNotNegative();
                socket.setSoLinger(true, 0);
            }

            assertThatThrownBy(state::join).hasMessageContaining("may require TLS");
        }
    }

    private static NodeConnection openConnection(ServerSocket listener) {
        var address = new Address(listener.getInetAddress().getHostAddress(), listener.getLocalPort());
        return NodeConnection.openConnection(Endpoint.ofSeed(0, address), null, "", "", Duration.ofMinutes(1));
    }
}
