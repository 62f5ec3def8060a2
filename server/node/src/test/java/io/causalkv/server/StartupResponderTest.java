package io.causalkv.server;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causalkv.client.model.Address;
import io.causalkv.client.transport.NodeConnection;
import io.causalkv.server.emulation.FreePorts;
import io.causalkv.server.security.ClientCredentials;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.net.InetSocketAddress;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StartupResponderTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void tellsClientsThatTheNodeIsStarting(boolean usesTls) throws IOException {
        var address = new Address("127.0.0.1", FreePorts.reservePort());
        var credentials =
                new ClientCredentials(usesTls ? SslContextBuilder.forClient().build() : null, "", "");

        try (var _ = new StartupResponder(new InetSocketAddress(address.host(), address.port()));
                NodeConnection connection = credentials.openConnection(address, TestCluster.TIMEOUT)) {
            assertThatThrownBy(connection.fetchState()::join).hasMessageContainingAll("RECOVERING", "starting");
        }
    }
}
