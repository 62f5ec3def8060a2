package io.causalkv.server;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causalkv.client.model.Address;
import io.causalkv.client.transport.NodeConnection;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.server.emulation.FreePorts;
import io.causalkv.server.security.ClientCredentials;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("process")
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

    /** A client fails a write at once after a refusal that is not imminent, even if its probe of the starting node is only slow. */
    @Test
    void makesTheRefusalsOfASoleSurvivorImminent(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = TestCluster.startCluster(directory, config -> config);
                RawConnection connection = RawConnection.connectClient(cluster.getAddress(0), "")) {
            cluster.stopNode(1);
            cluster.stopNode(2);
            TestCluster.waitUntil("the refusal is lasting", () -> isWriteRefused(connection, false));

            Address address = cluster.getAddress(1);
            try (var _ = new StartupResponder(new InetSocketAddress(address.host(), address.port()))) {
                TestCluster.waitUntil("the refusal is imminent", () -> isWriteRefused(connection, true));
            }
            TestCluster.waitUntil("the refusal is lasting again", () -> isWriteRefused(connection, false));
        }
    }

    private static boolean isWriteRefused(RawConnection connection, boolean canWait) throws IOException {
        long timeMicros = ((Reply.NodeState) connection.exchangeMessages(new Request.Ping(1))).timeMicros();
        var write = new Request.Write(2, Key.of("test", "key"), new byte[1], new Version(timeMicros, 1), Context.EMPTY);
        return connection.exchangeMessages(write) instanceof Reply.Failure failure
                && failure.code() == ErrorCode.ISOLATED
                && failure.canWait() == canWait;
    }
}
